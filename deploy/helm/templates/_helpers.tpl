{{- define "spanfold.labels" -}}
app.kubernetes.io/name: spanfold
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The DNS suffix of every pod. */}}
{{- define "spanfold.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "spanfold.serviceAccountName" -}}
{{- $account := default dict .Values.serviceAccount -}}
{{ $account.name | default (empty $account.create | not | ternary .Release.Name "default") }}
{{- end }}
