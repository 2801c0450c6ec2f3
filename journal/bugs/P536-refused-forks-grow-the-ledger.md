# P536. Refused forks grew a project's record, and nothing bounded its tokens

**State:** fixed

**Found by:** a review of the design.

**Reproduction:** promised/refused-forks-grow-a-projects-record

## How it showed

Fifty forks by count got 404, and took the record from 222 bytes to 1.8 MB. A project could also make any number of tokens, each a row on every host.

## Cause

A reservation became an account whatever its call's outcome, and a call checked far fewer accounts than it could add.

## Fix

A refused call leaves no account, and a call checks more doubted accounts than it adds. A project may have 10,000 tokens.

## Test

`refused_forks_leave_nothing_in_their_projects_record`,
`a_project_makes_no_more_tokens_than_its_limit`

## Cost

None was found.
