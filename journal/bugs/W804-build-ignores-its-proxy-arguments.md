# W804. A build ignores `--build-arg http_proxy` unless the Dockerfile declares it

**State:** open

**Found by:** a separate test of images.

**Reproduction:** wrong/build-ignores-its-proxy-arguments

[Its test](../../testing/blackbox/known-bugs/W804-build-ignores-its-proxy-arguments.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

A build ignores `--build-arg http_proxy` unless the Dockerfile declares it.
`testing/blackbox/known-bugs/run W804` shows it.
