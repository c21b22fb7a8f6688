# One budget covers the core and worker groups, because the two copies of an object can be in different ones.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "spanfold.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "spanfold.labels" . | nindent 6 }}
      spanfold-role-worker: "true"
{{- range list "collector" "query" }}
---
# An evicted pod of this group leaves no data behind, so the budget protects only capacity.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- include "spanfold.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {{- include "spanfold.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ . }}
{{- end }}
