# W936. Parts of a recipe were dropped in silence

**State:** fixed

**Found by:** a comparison with Docker's reference and E2B's sources.

## How it showed

`ARG A=1 B=$A` left `B` empty. `# escape` counted after a comment. Flags of `ENV`, any value of `RUN --security`, and a `target` with no Dockerfile were accepted.

## Cause

The parser had not been compared with each line of Docker's reference.

## Fix

Each is read as in Docker, or refused. The log names the instructions that a machine has no use for.

## Test

`no_instruction_or_flag_of_dockers_reference_is_dropped_in_silence`, `a_directive_counts_only_before_the_first_comment` and `each_field_and_step_of_a_template_is_honoured_or_refused`.

## Cost

None.
