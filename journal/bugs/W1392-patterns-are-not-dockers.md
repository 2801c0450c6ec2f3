# W1392. Some patterns matched other files than in Docker

**State:** fixed

**Found by:** [a comparison with all of Docker's reference and E2B's SDKs](../decisions/recipes.md).

## How it showed

`[!a]` was negated, an escape broke a class, and `a**/b` stopped at one directory. `!../a` brought back an ignored `a`. A named pipe was not copied.

## Cause

Patterns were rewritten for `glob`, which has a shell's rules.

## Fix

They are translated to regular expressions, by Go's rules. Pipes are sent.

## Test

`each_rule_of_a_dockerignore_leaves_out_what_it_does_in_docker`.

## Cost

A rule that meant `[!a]` as in a shell must say `[^a]`.
