# Hosts in containers

## The problem

The container file had never been run, and there was nothing for Kubernetes.

## The test

The computer that it was first tried on has hybrid control groups, in which `crun` starts no container. So the image is only built there, and it runs under
Podman on the emulated computer, which also has KVM, AppArmor and an ordinary `/dev/fuse`. `roost doctor` in the container showed what a host needs:

| Podman's flags | |
| --- | --- |
| none | `userfaultfd` is refused, so not even a probe runs |
| `seccomp=unconfined`, with or without `unmask=ALL` | the guests' jail cannot be made |
| **that, and `apparmor=unconfined`** | a Linux guest runs |

Profiles that allow only those calls would be better than none. They have not been written.

## The chart

A rolling update of a DaemonSet waits for each new pod to be ready. But it replaces every old pod that is not ready at once. So a readiness probe on `settled`, or even on
`/healthz`, would turn one move or one outage of the bucket into a restart of the whole fleet. The chart has only a startup probe, which stays passed, and no Service.
That reasoning is from Kubernetes' documents. The chart has met no cluster.

The probe reads `/settled` on the admin port. `roost hosts` would have needed the token, and a name that fits the certificate.
