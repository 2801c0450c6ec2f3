# P506. Lists of secrets, or of machines by label, took gigabytes

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** promised/lists-of-secrets-take-gigabytes

## How it showed

A project had 1,000 secrets with 4,000 keys of metadata each. Thirty lists at once took 3 GB. Twenty lists of machines with as many labels took 2 GB.

## Cause

A call was charged only for its request. A list kept whole records, in which each short key takes some 100 bytes.

## Fix

A list of secrets keeps only what it shows, and skips the metadata unless it shows that. The cache of secrets keeps none. A page by label ends at 64,000 labels.
A project has eight lists made at once on a host, and more wait for their turn.

## Tests

`costly_recipes_and_lists_take_little_memory_and_stop_no_other_projects_machine` and
`a_list_by_label_has_short_pages_if_its_machines_have_thousands_of_labels`.

## Cost

A project's list that finds no turn within 10 s gets 503.
