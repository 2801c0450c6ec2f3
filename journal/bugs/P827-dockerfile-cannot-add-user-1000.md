# P827. `RUN useradd -u 1000` fails in a Dockerfile

**State:** open

**Found by:** a separate test of images.

**Reproduction:** promised/dockerfile-cannot-add-user-1000

[Its test](../../testing/blackbox/known-bugs/P827-dockerfile-cannot-add-user-1000.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

`RUN useradd -u 1000` fails in a Dockerfile.
`testing/blackbox/known-bugs/run P827` shows it.
