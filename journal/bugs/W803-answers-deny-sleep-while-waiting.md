# W803. The answers to five calls say that `sleep_while_waiting` is off while it is on

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/answers-deny-sleep-while-waiting

[Its test](../../testing/blackbox/known-bugs/W803-answers-deny-sleep-while-waiting.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

The answers to five calls say that `sleep_while_waiting` is off while it is on.
`testing/blackbox/known-bugs/run W803` shows it.
