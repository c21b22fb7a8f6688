# Required: an image built from the repository's Dockerfile, with its tag or digest.
image: ""
imagePullSecrets: []

# Existing secrets. The first holds ca.crt, tls.crt and tls.key; the second holds auth.yaml.
tlsSecret: spanfold-tls
authSecret: spanfold-auth

# It has no permissions in Kubernetes. Annotate it for a cloud role, and add --s3-credential-chain to extraArgs.
serviceAccount:
  create: true
  # Defaults to the release's name, or without create to "default".
  name: ""
  annotations: {}

# One StatefulSet each. The 3 core pods have all roles; the other groups add capacity.
# Drain a worker before you lower its group's replicas.
# The memory limit defaults to the request, and a node keeps its heap below 90% of it.
# A group may have its own nodeSelector and tolerations, and further extraArgs.
groups:
  core:
    storage: 100Gi
    resources: {requests: {cpu: "1", memory: 4Gi}}
  collector:
    replicas: 0
    storage: 20Gi
    resources: {requests: {cpu: "1", memory: 2Gi}}
    # It replaces replicas, and needs Kubernetes' metrics API.
    autoscaling: {enabled: false, minReplicas: 3, maxReplicas: 30, targetCPUPercent: 50}
  worker:
    replicas: 0
    storage: 100Gi
    resources: {requests: {cpu: "1", memory: 4Gi}}
  query:
    replicas: 0
    # The API service then uses only these pods. Set it once they run.
    exclusive: false
    storage: 5Gi
    resources: {requests: {cpu: "1", memory: 4Gi}}

# The longest time for which a deleted core or worker pod keeps running while another one is down.
restartLockTimeoutSeconds: 3600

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
