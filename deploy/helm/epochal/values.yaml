# docs/kubernetes.md says how to install, grow and upgrade a cluster.

image:
  # Where you pushed the image that tools/release/build made. Required.
  repository: ""
  # The chart's appVersion, unless given.
  tag: ""
  pullSecrets: []

# Epochal's three zones, and the value of `zoneLabel` on the machines of each. Required. Never change them afterwards.
zones:
  a: ""
  b: ""
  c: ""
zoneLabel: topology.kubernetes.io/zone

# Adds a Job, which runs once and has nodes with empty volumes start a new cluster. It is off, since a release that is installed
# anew after its volumes were lost must not pass for the old one. There is no gain to measure. See journal/operations/founding-once.md.
found: false
# With `found`: the new cluster begins above this epoch, such as the one that `epochal salvage` has printed.
afterEpoch: 0
# The zone (a, b or c) whose seed is down, for one start of another seed without it. That can lose writes: see docs/kubernetes.md.
# So it is off until a zone stays down and a seed must start. The time saved was not measured. See
# journal/replication/coordinator-recovery.md.
withoutSeed: ""

security:
  # A Secret with the files of one host's folder from `epochal secrets`. Required, unless `insecure` is true.
  secretName: ""
  # No TLS and no keys: whoever reaches a pod can read, change and delete everything.
  # So it is off, but for a network where everybody is trusted. It saves 4% to 5% of the CPU. See
  # journal/operations/closed-by-default.md.
  insecure: false
  # With `insecure`, the names by which clients may come beside those under `.svc`, such as an ingress's.
  allowedHosts: []

# Each pool is a StatefulSet in each zone, and takes from `defaults` what it does not say.
pools:
  # The coordinator has one member in each zone, so this pool, and no other, has that role and exactly one node.
  seed:
    roles: [coordinator, gateway, documents, terms]
    nodesPerZone: 1
  data:
    roles: [gateway, documents, terms]
    nodesPerZone: 0

defaults:
  # What a node keeps to besides the page cache. Give all pools the same.
  memory: 8G
  # The page cache counts against a container's limit on memory, so there is none. Request `memory` and the node's share of the data.
  resources:
    requests: {cpu: "4", memory: 16Gi}
  storage: 100Gi
  # One that honours a sync, and has `volumeBindingMode: WaitForFirstConsumer`. The cluster's default, unless given.
  storageClassName: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

clusterDomain: cluster.local
