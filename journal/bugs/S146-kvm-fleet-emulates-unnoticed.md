# S146. A KVM fleet could emulate its guests, and nobody was told

**State:** fixed

## How it showed

By reading. An image that was made without KVM gave emulated machines, even on a host with `--accel kvm`. And `--accel auto` kept the result of one trial of 2 s for life, which a busy host could fail.

## Cause

Memory is resumed as it was saved, and an image's snapshot counted as memory. The trial went by the clock.

## Fix

On a host with KVM a new machine boots rather than resume an emulated snapshot, which costs it only time. The trial goes by its own CPU time, a shortage is no verdict, and a failure is tried again after a minute.

A machine's own emulated memory is still resumed, since to boot it would lose its processes. That is shown in its status, the log, a metric and an alert.

To have a host without KVM refuse Linux guests whenever a peer has KVM was rejected: the first KVM host to join an emulating fleet would stop all the others. `--accel kvm` is that refusal, and the guide now sets it.

## Tests

`a_new_machine_runs_under_kvm_though_its_image_was_made_under_emulation`. No test makes the trial slow.
