# Required: an image built from the repository's Dockerfile, with its tag or digest.
image: ""
imagePullSecrets: []

# Existing secrets. The first holds ca.crt, tls.crt and tls.key; the second holds auth.yaml.
tlsSecret: spanfold-tls
authSecret: spanfold-auth

# One StatefulSet each. The 3 core pods have all roles; the other groups add capacity.
# Drain a node before you lower its group's replicas.
groups:
  core:
    storage: 100Gi
    resources: {requests: {cpu: "1", memory: 4Gi}}
  collector:
    replicas: 0
    storage: 20Gi
    resources: {requests: {cpu: "1", memory: 2Gi}}
  worker:
    replicas: 0
    storage: 100Gi
    resources: {requests: {cpu: "1", memory: 4Gi}}

storageClassName: ""
nodeSelector: {}
tolerations: []
# DoNotSchedule requires the label topology.kubernetes.io/zone on the Kubernetes nodes.
whenZoneSpreadUnsatisfiable: ScheduleAnyway

# Added to every node, for example ["--window=30s"]. Change the sample ratio, lateness, hold, exports or raw budgets
# of a running cluster with "spanfold settings set".
extraArgs: []
envFrom: []
extraVolumes: []
extraVolumeMounts: []
podAnnotations: {}
