# W857. In the dashboard, a second Enter on Suspend wakes the machine again

**State:** open

**Found by:** a separate test of the fixes.

**Reproduction:** wrong/dashboard-second-enter-undoes-suspend

[Its test](../../testing/blackbox/known-bugs/W857-dashboard-second-enter-undoes-suspend.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

In the dashboard, a second Enter on Suspend wakes the machine again.
`testing/blackbox/known-bugs/run W857` shows it.
