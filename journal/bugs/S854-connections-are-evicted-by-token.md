# S854. A project with very many tokens can have the operator's connections closed

**State:** open

**Found by:** reading the code.

## Known issue

At its limit on connections, a host closes those of the token that holds the most. So a project that spreads its own over very many tokens can have the
operator's closed. No test shows it.
