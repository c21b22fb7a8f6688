{{- if dig "serviceAccount" "create" false .Values.AsMap }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "spanfold.serviceAccountName" . | quote }}
  labels: {{- include "spanfold.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
automountServiceAccountToken: false
{{- end }}
