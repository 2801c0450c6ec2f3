# H7b. A host with `--accel kvm` and no KVM took Linux machines that never booted

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

The host was healthy, logged nothing, and got its share of new Linux machines. Each wake was refused.

## Cause

`--accel kvm` was believed without a look at `/dev/kvm`.

## Fix

The driver opens `/dev/kvm` and asks for its version when it starts. If that fails the host says why and runs only probes,
like one that lacks QEMU. `roost image` stops with the same reason. A KVM that answers and then boots no kernel is still
found only by `--accel auto`.

## Tests

`linux::trouble::a_host_that_is_told_to_use_kvm_and_has_none_says_so_and_is_given_no_linux_machine`. Without the fix the
host was given the machine.

## Cost

None.
