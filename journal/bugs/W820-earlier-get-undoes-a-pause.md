# W820. A GET that a suspend cuts is sent again, and wakes the machine

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/earlier-get-undoes-a-pause

[Its test](../../testing/blackbox/known-bugs/W820-earlier-get-undoes-a-pause.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A GET that a suspend cuts is sent again, and wakes the machine.
`testing/blackbox/known-bugs/run W820` shows it.
