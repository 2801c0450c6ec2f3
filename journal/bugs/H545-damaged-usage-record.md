# H545. One damaged usage record keeps every project from reading its usage

**State:** open

**Found by:** a separate test of projects.

**Reproduction:** stuck/damaged-usage-record-stops-every-projects-creates

## Known issue

While any host's record under `usage/` is damaged, `GET /v1/usage` gets 503 for every project. Put back the object that the error
names, or delete it and lose the times that it held.
`testing/blackbox/known-bugs/run H545` shows it.

## What has been tried

It also stopped the creates of every project with `max_stored_mib`. Quotas now do without such a record. A reading cannot, since nothing
else says whose times the record held, and a bill would then be too low with no sign of it.
