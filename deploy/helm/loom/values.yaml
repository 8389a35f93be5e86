image:
  # Required: the application's image, as deploy/Dockerfile builds it.
  repository: ""
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Required: the name of a Secret with the files that `loom keys` makes. `ca.key` is never mounted, and is better left out.
keysSecret: ""
# Further files of that Secret, which its `issuers.toml` names.
extraKeyFiles: []

# How many nodes. A cluster needs 2 x `tolerate` + 1.
replicas: 5

# The cluster's id, which the founding prints. Until it is set, the nodes serve only operators. Set it with --set-string.
cluster: ""

founding:
  # Whether a job founds the cluster while `cluster` is empty. Turn it off to have `loom restore` found it.
  job: true
  # How many machines may be lost at once. It is fixed by the founding.
  tolerate: 2
  # Without `token.secret` among the keys: the name of a Secret whose `token` is an operator's.
  tokenSecret: ""

# Each node's cores, which it also requests. There is no CPU limit, since a throttled node is a slow one.
cores: 2
# Each node's request and limit. See "Sizing" in docs/operations.md.
memory: 8Gi

storage:
  size: 50Gi
  # Empty for the default class. Every reply waits for a flush, so choose a fast one.
  className: ""

# The longest that a node drains before it stops. With more than five nodes, allow for copying all its data.
drainSeconds: 120
# The longest that a node may take to read its disk, before it is restarted.
startSeconds: 1800

spread:
  # One node to a machine. Turn it off only to try the chart: each pod then poses as a machine.
  machines: true
  # As many nodes in one zone as in another. Turn it off if the machines have no `topology.kubernetes.io/zone`.
  zones: true
  # Before Kubernetes 1.35: whether something of yours, such as an admission webhook, copies that label from each machine to
  # its pods. Without it the nodes learn no zone, and the chart refuses more than 2 x `tolerate` + 1 of them.
  podsHaveZoneLabel: false

# The address for clients. A load balancer that hides their addresses belongs in `proxies`.
service:
  type: ClusterIP
  port: 7700
  annotations: {}

# Load balancers and ingress controllers that connect from addresses of their own. Unless they are named here, all their
# clients share one address's limits. See "Behind a proxy" in docs/operations.md.
proxies:
  # Their addresses or ranges, as in ["10.0.1.0/24"]. Whatever runs there can claim any client's address.
  addresses: []
  # Whether they send the PROXY protocol. Set this before you turn it on at the load balancer.
  protocol: false
  # Or, if they end TLS, the header to which they add the client's address, such as X-Forwarded-For.
  header: ""

# Lets only the nodes reach the peer port. Turn it off if you have a policy of your own, since policies only add up.
networkPolicy: true

clusterDomain: cluster.local

# More settings for every node, as in `LOOM_RESIDENT_MIB: 4096`. `node --help` lists them.
settings: {}

podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
