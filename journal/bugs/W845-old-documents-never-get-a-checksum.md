# W845. `fsck` misses damage to a secret or a project that has not been written since the upgrade

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** wrong/old-documents-never-get-a-checksum

[Its test](../../testing/blackbox/known-bugs/W845-old-documents-never-get-a-checksum.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`fsck` misses damage to a secret or a project that has not been written since the upgrade.
`testing/blackbox/known-bugs/run W845` shows it.
