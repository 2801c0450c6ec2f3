# W1820. A misspelt filter listed every machine

**State:** fixed

**Found by:** a separate test, on `51536816`.

**Attacked:** yes

It broke `roost webhook ls` (P1931).

## How it showed

`GET /v1/machines?labels=job=42` answered 200 with every machine, and a clean-up deletes what it is given. So did a blank `label`.
A call that takes no body ignored one, so `{"name": "before"}` made a checkpoint with no name, and `{"dry_run": true}` did not stop a delete.

## Cause

Each handler read the parameters that it knew, and nothing looked at the rest.

## Fix

`api/undeclared.rs` checks each call of `/v1` against the OpenAPI document, which is made from the handlers' own declarations. The check runs where a caller
is admitted, which is a handler's only way to the node. It comes after 401 and 403, so no stranger's body is read.

`deny_unknown_fields` on each query's type would not do. Several calls read one query into two types, and most read none.

A blank `state` or `host` still means any, since the API has always been written `?state=&host=`. No call that changes something takes a blank.
E2B's API stays lenient, because its SDKs send what newer servers know.

## Tests

`bad_input::every_call_names_a_parameter_or_a_field_that_it_does_not_know_and_does_nothing` tries every operation of the document.
`every_object_in_every_body_refuses_unknown_fields` covers the objects inside bodies.

## Cost

A client that adds a parameter of its own, such as one to defeat a cache, is refused. A new parameter is refused by hosts that are older than it.
