# W819. A Dockerfile's substitution that replaced a slash gave rubbish

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/dockerfile-garbles-a-replaced-slash

## How it showed

`${BRANCH//\//-}` put `/-` between all characters. Brackets and an escaped star were misread too.

## Cause

A pattern was cut out and read only after its escapes and variables had been expanded.

## Fix

The lexer parts the pattern from its replacement, and a pattern keeps its escapes.

## Test

`quotes_escapes_and_variables_are_read_as_in_docker`.

## Cost

None.
