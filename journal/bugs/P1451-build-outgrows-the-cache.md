# P1451. A host that makes an image goes past `--cache-mib`

**State:** open

**Found by:** reading, in a check of [the documents' contradictions](../decisions/contradictions.md) (CT14).

## Cause

A build works in `builds` under `--cache`, and its files are not counted in the cache's size.

## What was considered

The promise was reworded, and then restored. A build could take its room from the cache, and be refused if that is too small. That is untried.

## Known issue

While a host makes an image, it needs up to four times the image's unpacked size besides `--cache-mib`, against `only-cache`.
`testing/blackbox/known-bugs/run P1451` shows it.
