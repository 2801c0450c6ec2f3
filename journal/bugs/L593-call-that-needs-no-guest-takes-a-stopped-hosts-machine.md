# L593. A call that needed no guest took a stopped host's machine

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** lost/listing-checkpoints-takes-a-stopped-hosts-machine

## How it showed

A host was stopped for 7 s, and a client listed a machine's checkpoints. The machine lost its memory. A change of its settings, service or timeout did the same, and so
did dropping a checkpoint, a fork of one, and E2B's check of a machine's health.

## Cause

Every command claimed an orphan.

## Fix

A command that needs no guest claims nothing from a host that [may return](../decisions/absent-hosts.md). The list is read from the bucket, and a change waits. Only the change of a timeout that is running
still claims, since its refusal could cost the whole machine.

## Test

`no_call_that_needs_no_guest_takes_a_stopped_hosts_machine` and `no_call_on_its_checkpoint_its_volume_or_its_name_takes_a_stopped_hosts_machine` failed without the fix.

## Cost

If a host is frozen or loses power, those changes wait or get 503 for up to about 23 s, unless something asks for the guest. A list of checkpoints asks the owner twice.
