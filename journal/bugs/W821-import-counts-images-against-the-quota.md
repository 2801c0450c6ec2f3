# W821. An imported machine's image counts against its project's quota

**State:** open

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/import-counts-images-against-the-quota

[Its test](../../testing/blackbox/known-bugs/W821-import-counts-images-against-the-quota.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

An imported machine's image counts against its project's quota.
`testing/blackbox/known-bugs/run W821` shows it.
