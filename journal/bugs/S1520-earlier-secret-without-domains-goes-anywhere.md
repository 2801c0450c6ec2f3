# S1520. A secret that an earlier release stored without `domains` can be read back

**State:** open

**Found by:** fixing [S1374](S1374-secret-without-domains-is-read-back.md), of which it is the rest.

## How it showed

Any token of the project can set a rule that sends such a secret to a server of its own.

## Cause

Its record says neither who gave its value nor where it has been sent. The same holds for one that is made while a host of 4f9b157d is in the fleet.

## Why it stays

Programs that use these secrets must go on working. One may make a sandbox for a domain that no present rule names, with a token that is newer than the secret.
That call is the same as a thief's. So binding the secret to its next rule, or to the rules that exist at the upgrade, would refuse good programs. Neither was built.

## Known issue

Whoever may set a project's egress rules can learn a secret that was made without `domains` before the last host was upgraded, against `secret-values`.
`GET /v1/secrets` shows its `domains` as null. Give it some with `PATCH`, which needs no value.
`known_bug_an_earlier_builds_secret_without_domains_is_kept_from_other_tokens` shows it.
