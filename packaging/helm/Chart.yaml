apiVersion: v2
name: roost
description: One Roost host on each chosen node. This chart has not been run on a cluster.
type: application
version: 0.1.0
kubeVersion: ">=1.30.0-0"
