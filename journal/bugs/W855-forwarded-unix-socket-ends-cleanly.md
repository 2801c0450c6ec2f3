# W855. A Unix socket that SSH forwards sees a break as the end of the data

**State:** open

**Found by:** the work on SSH's endings.

## Known issue

A forwarded TCP connection is reset when SSH breaks, but a Unix socket is closed in good order. No test shows it.
