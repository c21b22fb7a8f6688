apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "spanfold.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {{- include "spanfold.labels" . | nindent 4 }}
  ports:
    - {name: monitor, port: 9485}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-otlp
  labels: {{- include "spanfold.labels" . | nindent 4 }}
spec:
  selector: {{- include "spanfold.labels" . | nindent 4 }}
    spanfold-role-collector: "true"
  ports:
    - {name: otlp-grpc, port: 4317}
    - {name: otlp-http, port: 4318}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
  labels: {{- include "spanfold.labels" . | nindent 4 }}
spec:
  selector: {{- include "spanfold.labels" . | nindent 4 }}
    spanfold-role-query: "true"
    {{- if dig "query" "exclusive" false .Values.groups }}
    {{- if not .Values.groups.query.replicas }}
    {{- fail "groups.query.exclusive is true, but groups.query.replicas is 0" }}
    {{- end }}
    app.kubernetes.io/component: query
    {{- end }}
  ports:
    - {name: api, port: 9480}
