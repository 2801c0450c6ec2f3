# W815. `roost exec` drops what a script's filter prints after the script has exited

**State:** open

**Found by:** a separate test of public reports.

**Reproduction:** reported/exec-drops-a-scripts-last-lines

[Its test](../../testing/blackbox/known-bugs/W815-exec-drops-a-scripts-last-lines.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`roost exec` drops what a script's filter prints after the script has exited.
`testing/blackbox/known-bugs/run W815` shows it.
