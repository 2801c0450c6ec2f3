# W1393. A copy did something else where Docker refuses it

**State:** fixed

**Found by:** [a comparison with all of Docker's reference and E2B's SDKs](../decisions/recipes.md).

## How it showed

A directory replaced a file. `--link` followed links, and took any value. The first of two `--chown`s was dropped.
`--from` with the name of a later stage pulled an image of that name. `# syntax` and `# check` left no word in the log.

## Cause

These cases had not been compared with the reference.

## Fix

Each is refused with its reason. The log names the two directives.

## Test

`a_copy_does_not_put_a_directory_over_a_file_or_follow_a_link_that_it_must_not`, `no_directive_or_built_in_argument_is_dropped_in_silence`
and `no_instruction_or_flag_of_dockers_reference_is_dropped_in_silence`.

## Cost

None.
