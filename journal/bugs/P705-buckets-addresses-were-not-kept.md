# P705. Each connection waited for a look-up of the bucket's name

**State:** fixed

**Found by:** a separate test of outside specifications

**Reproduction:** promised/silent-name-server-delays-a-failover

**Reproduction:** promised/guests-connections-wait-for-the-buckets-name

**Reproduction:** promised/distant-bucket-with-eight-addresses-is-unreachable

## How it showed

With a silent name server, a failover took over 5 s and guests could not connect. A store 150 ms away with eight addresses was never reached.

## Cause

The store's client and the guests' policy each looked the name up for every connection. The client also divided its 900 ms among the addresses.

## Fix

The process keeps the last good answer for both, and asks again on a thread of its own, at most once a second. Attempts at the addresses
overlap. Guests are refused every address that an answer has had in the last hour.

## Tests

`a_name_keeps_its_addresses_while_look_ups_hang_or_fail_and_follows_a_change` and
`the_one_address_that_answers_is_found_behind_those_that_refuse_or_are_silent`.

## Cost

If a look-up takes over 50 ms, the connection that began it goes by the answer before.
