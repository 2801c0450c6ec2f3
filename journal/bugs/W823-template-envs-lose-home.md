# W823. `$HOME` is empty in a template's `set_envs`

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/template-envs-lose-home

[Its test](../../testing/blackbox/known-bugs/W823-template-envs-lose-home.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`$HOME` is empty in a template's `set_envs`.
`testing/blackbox/known-bugs/run W823` shows it.
