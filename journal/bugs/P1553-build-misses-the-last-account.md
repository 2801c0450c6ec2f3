# P1553. A build missed an account on a last line with no newline

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** promised/build-misses-the-last-account

## How it showed

`COPY --chown=app`, and `WORKDIR` after `USER app`, failed with "the image has no such account".

## Cause

Bash's `read` fails on such a line. A template's new account was also added to the end of it. P29 was the same mistake in init.

## Fix

The loops take that line too, and a new line is begun before an account is added.

## Test

`a_build_finds_an_account_on_a_last_line_that_has_no_newline`

## Cost

None.
