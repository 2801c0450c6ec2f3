# The image that you built from packaging/Containerfile, with its tag or digest.
image: ""
imagePullSecrets: []

# s3://BUCKET[/PREFIX]
bucket: ""
# A machine's address is <name>.<domain>.
domain: ""
# A Secret with ROOST_TOKEN and ROOST_CLUSTER_KEY, and with the bucket's keys unless a role gives those.
secret: roost
# A Secret of the type kubernetes.io/tls, for *.<domain>. Without one, hosts serve plain HTTP,
# and `env` must have ROOST_ENCRYPTED_ELSEWHERE: true.
tlsSecret: ""
# Give it a role for the bucket, as with IRSA or EKS Pod Identity.
serviceAccountName: default
# Any other variables of a host, such as AWS_REGION, ROOST_ZONE or ROOST_LINGER_S.
env: {}

# Ports of each node's own address. A host is not root, so they must be above 1023.
ports:
  clients: 8443
  peers: 7946
  admin: 9090

# The folder on each node for the cache. It lets a restarted host wake its machines warm.
cachePath: /var/cache/roost
# The group that may open /dev/kvm on the nodes, from `stat -c %g /dev/kvm`.
kvmGroup: null
# How long a host that is stopped has to save its machines.
terminationGracePeriodSeconds: 600

nodeSelector: {}
tolerations: []
priorityClassName: ""
# Guests' memory counts as the container's.
resources: {}
