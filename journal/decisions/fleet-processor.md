# A fleet names its processor

## The problem

With no `--cpu-model`, a guest got `-cpu host`, and its memory was tied to a hash of `/proc/cpuinfo`. New microcode or a new kernel adds flags there, and every sleeping machine then
booted. [The flag](platforms.md#a-named-processor) prevented that, but was off by default, for three reasons: hosts that chose for themselves would differ, a model that all can run hides
instructions and defences, and a fleet of two vendors needs two.

## What QEMU's documents say

`qemu-cpu-models(7)` calls migration with host passthrough unsafe, since the processor is not stable across hosts, and offers named models for it. It also describes libvirt's "host model":
a named model that is close to the host's processor, with features added to match. That is what Roost now does, through `query-cpu-definitions` and `query-cpu-model-expansion`.

## The options

| Question | Option | Outcome |
| --- | --- | --- |
| Which model | The newest that QEMU says can run | One missing feature, such as TSX, rules out a whole generation, and plain models lack flags such as `md-clear`. |
| | **The closest, with each difference spelt out** | Guests get what they had, less the features that updates are known to take away. The name may have some hundreds of bytes, and is in each device state. |
| A host that cannot run it | Runs only probes | Mixed fleets work today, and an update that takes a feature away would stop every host. |
| | Names one for itself, unrecorded | It would name another after each update, and peers would no longer know that it can resume its sleepers. |
| | **Adds one to a list in `fleet.json`** | Each kind has one model, by a conditional write. |
| An existing fleet | Names one as it reaches format 7 | Its sleepers would still resume, as memory keeps its own processor. But every image's snapshot would go out of use at once, and in a mixed fleet a failover could pick a host that cannot resume them. |
| | **Stays as it is until a host has `--cpu-model fleet`** | An upgrade changes nothing for its guests, and `roost doctor` warns. |

`--cpu-model MODEL` still decides for its own host, which still runs only probes if it cannot give that. `--cpu-model host` is the old default.

## What it does not prevent

- An update that takes away a feature of the model. A guest may be using it, so its memory cannot be resumed, and is kept as a checkpoint.
- A new minor version of QEMU, or another clock rate.
- Guests do not see a defence that later microcode adds, until the hosts are given a model with it and the machines boot.

## What was tested

`linux::kvm::a_new_fleet_names_its_processor_and_a_host_that_cannot_run_that_adds_its_own` ran on the emulated computer, where a changed `/proc/cpuinfo` stands in for new microcode.
Naming a model broke the first guest with two processors there: QEMU adds `cmp-legacy` for those, and `enforce` then refuses a host that lacks it. So only
the trial of a model, and guests with one processor, now have `enforce`.

No real processor has been named. If KVM refuses the full description, the host tries the model with no added features, and then warns and gives guests its own processor.
