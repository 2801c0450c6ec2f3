# W858. In the dashboard, a second Enter on Checkpoint makes a second one

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** wrong/dashboard-second-enter-makes-a-second-checkpoint

[Its test](../../testing/blackbox/known-bugs/W858-dashboard-second-enter-makes-a-second-checkpoint.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

In the dashboard, a second Enter on Checkpoint makes a second one.
`testing/blackbox/known-bugs/run W858` shows it.
