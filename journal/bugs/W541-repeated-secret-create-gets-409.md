# W541. The repeat of a secret's create got 409 once the secret had changed

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** wrong/repeated-secret-create-gets-409

## How it showed

A create with an `Idempotency-Key` was repeated after an update, and got 409.

## Cause

A repeat was known by the secret's present value.

## Fix

The record keeps the hash of the request, encrypted.

## Test

`a_repeated_create_gets_its_first_answer_though_the_secret_has_changed`

## Cost

None was found.
