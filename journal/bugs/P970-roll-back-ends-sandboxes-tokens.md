# P970. A host that is rolled back refuses projects' newer sandbox tokens and links

**State:** fixed

**Found by:** a separate test of upgrades.

**Reproduction:** promised/roll-back-ends-sandboxes-tokens

## How it showed

A host that is rolled back after every host was upgraded answers 401 to the links, and to the tokens of projects' sandboxes, that tenants have got since.
Call `connect` again, or make the link again.

## Cause

Those credentials name their source, which 4f9b157d cannot read. They are handed out once every host reads them, and the format stays 6.

## What has been tried

These were weighed against the code of 4f9b157d. None was built.

| option | why it fails |
| --- | --- |
| Hide the source in a token of the old kind. | The old host makes the token again from the machine's name and life, and compares every byte. It checks signed URLs in the same way. |
| Hand out the old kind until the project's first revocation. | The old host accepts that for ever, so a roll back would give a revoked token its root access again. |
| Put each access token on record, as a machine token. | The old host would let it call the API, and would still refuse the URLs that it signs. |
| Give a link two secrets, one for each release. | It would mend only links. |

So no access token both works on the old host and stays revoked there. The roll back has to be refused, and that takes a new format.

## Fix

`4f9b157d` no longer runs beside this build: a fleet that has such hosts is upgraded by stopping them. The only build to which a host can be rolled back is
`51536816`, which reads these credentials. It costs such a fleet one stop.

## Tests

`credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both`
