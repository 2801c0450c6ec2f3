# W1391. Variables in names and in sources came out wrong

**State:** fixed

**Found by:** [a comparison with all of Docker's reference and E2B's SDKs](../decisions/recipes.md).

## How it showed

`ENV ${APP}_HOME=/a` set a variable with braces in its name. After a bare `ARG A`, `COPY ${A-src} /` copied the whole context.
`${B:+x}` in a source took any `B` for set. A here-document kept the backslash of an escaped backtick.

## Cause

Names were read as plain text, and the parser took an argument with no value for an empty one.

## Fix

Names are words like any other, and such an argument is unset. A name or a source that hangs on the image's variables is refused.

## Test

`no_instruction_or_flag_of_dockers_reference_is_dropped_in_silence`.

## Cost

None.
