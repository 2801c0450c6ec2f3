# S701. A secret could be read by widening its domains

**State:** fixed

**Found by:** a separate test of stated limits

**Reproduction:** security/widened-secret-is-read-back

## How it showed

Someone who had never been told a secret added a server that echoes headers to its `domains`, and a guest printed it.

## Cause

An update took any `domains`.

## Fix

An update without a value may only narrow them. That is checked against the record which the write replaces.

## Tests

`a_secrets_domains_are_widened_only_together_with_its_value`.

## Cost

A program that adds a domain must send the value too.
