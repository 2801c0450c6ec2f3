# S534. A token for a free name opened a project's machine

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** security/token-for-a-free-name-opens-a-projects-machine

## How it showed

A project made a machine under a name that someone's token had. That token read its disk and deleted it.

## Cause

Every machine took the mark that tokens for its free name had reserved.

## Fix

A project's machine takes the mark only if such a token has forked it.

## Test

`a_token_for_a_free_name_opens_a_projects_machine_only_if_it_has_made_that_itself`

## Cost

None was found.
