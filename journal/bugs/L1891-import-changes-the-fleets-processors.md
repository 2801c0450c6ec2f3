# L1891. A fleet that an import founded did not know which hosts could resume its memory

**State:** partly fixed

**Harm:** low

**Found by:** a separate reading of [the fleet's processor](../decisions/fleet-processor.md). No release had it. It was not run under KVM.

## Cause

Hosts tell each other only the processor that they boot with. An import into an empty prefix founded a fleet that named its processors afresh, and the imported memory was saved on
others: the hosts' own, in every export of `51536816`. So no host seemed to suit such a machine better than another. On mixed hardware it could go to one of the wrong kind, which
would set its memory aside and boot it. The imported images' snapshots went out of use too.

## Fix

An export's notes have the fleet's list of processors, and a fleet that an import founds begins with that list, or with none if the export has none.

## Test

`a_fleet_that_an_import_founds_has_the_processors_on_which_its_memory_was_saved`.

## Cost

A fleet that is restored from an older export names no processor until a host has `--cpu-model fleet`, as after an upgrade. An import into a fleet that exists changes nothing of its list.

## Why the rest stays

To add the export's processors to that list would not help. A host boots with the first that it can run, and tells of no other. At the end of the list they would change nothing,
and at its head they would leave the fleet's own sleepers without a host that is known to suit them.
A host has to tell of every processor that it can run, which needs a trial of each under KVM and a new field in gossip. That has not been built.

## Known issue

After an import into a fleet that has named other processors, no host is known to suit the imported memory. On mixed hardware such a machine may go to one that cannot resume it,
which boots it and keeps the memory as a checkpoint. Import into an empty prefix where you can.
`known_bug_a_failover_goes_to_a_host_that_can_resume_a_processor_with_which_none_boots` shows it.
