# H1371. The command line's reads waited on a stopped host, though it knew of others

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

The first of three hosts in `ROOST_URL` got SIGSTOP. `roost ls` had not ended after 50 s. Its only bound was a timeout of 600 s.

## Cause

The probe of H21 only opened a connection, which a stopped process's kernel accepts.

## Fix

While a GET waits for its answer, the probe asks for `/healthz`, and any answer counts.

Other calls still wait. A stopped host may carry one out when it continues, so giving it up would let it take effect after its user had gone on.

## Test

`vanished_hosts::a_read_turns_to_another_host_if_only_the_first_ones_kernel_answers`

## Cost

A read is sent again if its host has answered nothing for 17 s.
