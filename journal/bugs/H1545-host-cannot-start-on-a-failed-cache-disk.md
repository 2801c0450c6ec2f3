# H1545. A host whose cache disk has failed exits at a reload, and cannot start again

**State:** open

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/reload-with-a-failed-cache-disk-ends-the-host

## How it showed

The cache's disk became read-only, and the host served on. At the next restart in place it exited with 1, as it did at every later start.

## Cause

A running cache does without its file, but opening one fails if no file can be made.

## Known issue

A host whose cache disk takes no file serves on, but exits with 1 at a restart in place and at every later start. Replace the disk first, or give it another `--cache`. `testing/blackbox/known-bugs/run H1545` shows it.
