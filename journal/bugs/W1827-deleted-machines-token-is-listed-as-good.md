# W1827. A deleted machine's token was listed as good for a new machine of that name

**State:** fixed

**Found by:** a separate test of the dashboard.

## Cause

A token is good for one life of each name, but only the token's own text said which. Its record had the names alone, so neither the API nor the dashboard could know.

## Fix

The record has the lives too, in an ignorable tagged field. `GET /v1/tokens/{id}` compares each with its machine's log, and answers with `deleted_machines`. The dashboard reads that again every 5 s.

`machines` keeps every name, because a token without that field is taken for a project's ([W763](W763-dashboard-misnames-a-tokens-scope.md)).

## Tests

`tokens::a_token_shows_which_of_its_machines_have_been_deleted_whoever_has_their_names_now` and
`a_project_is_shown_only_what_is_its_own_and_is_warned_of_an_outage`.

## Cost

To show a token reads the log of each of its machines. A token that an earlier build made has no lives in its record, and is shown as before until it expires.
