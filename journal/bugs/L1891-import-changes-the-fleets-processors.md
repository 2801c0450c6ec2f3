# L1891. A fleet that an import founded did not know which hosts could resume its memory

**State:** fixed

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
