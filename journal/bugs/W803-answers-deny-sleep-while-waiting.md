# W803. The answers to five calls said that `sleep_while_waiting` was off while it was on

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/answers-deny-sleep-while-waiting

## How it showed

The answers to `wake`, `flush`, `suspend`, `restore` and `reboot` left the setting out.

## Cause

No row has it, and only a status and some updates brought the profile.

## Fix

An owner's answer has the profile unless it has a detail of its own.

## Test

`every_answer_that_shows_the_machine_says_that_it_sleeps_while_it_waits`

## Cost

Those answers are larger between hosts, by the machine's labels, variables and rules.
