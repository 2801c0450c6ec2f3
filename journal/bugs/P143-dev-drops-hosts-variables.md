# P143. `roost dev` dropped `ROOST_OUTBOUND_ALLOW`

**State:** fixed

## How it showed

Guests of a development fleet could not reach a private server, and nothing said why.

## Cause

`roost dev` removed every `ROOST_` variable from its children's environment.

## Fix

It removes none. What it must decide itself it gives as arguments, which outrank variables. It refuses `ROOST_TLS_CERT`, since its own calls are plain HTTP.

## Tests

`it_takes_its_flags_and_token_from_the_environment_and_passes_its_hosts_theirs`, whose predecessor demanded the opposite.
