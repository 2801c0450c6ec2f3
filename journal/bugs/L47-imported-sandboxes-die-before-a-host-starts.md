# L47. Sandboxes that were imported before any host ran were destroyed as the first one started

**State:** fixed

**Found by:** a tester of the operator's tools.

**Attacked:** yes

## How it showed

A sandbox that is killed at its timeout was exported with 25 s left, and imported into an empty prefix. A host started 28 s later,
took it over and deleted it. With the default of 300 s, a restore that took five minutes lost every such sandbox.

## Cause

The import made the time left into a date, and that date passed while nobody could use the sandbox or extend it.

## Fix

The timeout stands still until the first takeover, whose claim moves it on by the time since the import. That needs the import's date.
A receipt names its machine's first owner, which an import lacks, and no client is ever shown an import's receipt. So the import writes
`_imported.` and its date there, and the first claim puts its own host's name in place of that. No encoding changes. An import of an
export of such a machine goes by the same date.

An export still does not say that a machine is to keep running, which would take a new encoding of its catalog. The guide promises what
a crash would have left of its state, in a new machine, and now says that this is asleep until it is called.

## Tests

`an_imported_sandboxs_time_begins_to_run_when_a_host_first_takes_it` and
`a_sandbox_that_no_host_has_taken_since_its_import_is_exported_with_its_time_left` failed without the fix.

## Cost

Until a host has taken it, a sandbox's `endAt` is still the earlier date. A host of an earlier build goes by that date, and leaves the
mark, so that a later move may give the sandbox more time, once. No host should be given a name of the mark's form.
