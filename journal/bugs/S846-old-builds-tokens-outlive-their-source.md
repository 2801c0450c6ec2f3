# S846. Tokens that were derived before the upgrade outlive the token that made them

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** security/old-builds-tokens-outlive-their-source

[Its test](../../testing/blackbox/known-bugs/S846-old-builds-tokens-outlive-their-source.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

Tokens that were derived before the upgrade outlive the token that made them.
`testing/blackbox/known-bugs/run S846` shows it.
