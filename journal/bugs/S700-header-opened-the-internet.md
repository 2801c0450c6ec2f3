# S700. Giving a machine a header let it reach the whole internet

**State:** fixed

**Found by:** a separate test of stated limits

**Reproduction:** security/adding-a-header-opens-the-internet

## How it showed

After `roost egress set --header`, a machine that had an allow list, or no network, reached every site.

## Cause

The command line turned `outbound` on for any rule, and the API replaces the rules whole. `roost create` and `roost update` did the same.

## Fix

Only `--allow` and `--deny` turn `outbound` on. With `--header` alone the command reads the machine's lists and sends them back, and it
fails if the machine has no network.

## Tests

`a_header_that_is_given_alone_lets_a_machine_reach_nothing_more`.

## Cost

One more call. A change of the lists that another client makes between the two calls is overwritten.
