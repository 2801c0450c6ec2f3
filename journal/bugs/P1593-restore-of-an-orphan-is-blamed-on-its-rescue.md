# P1593. A restore of an orphan whose row lags takes the rescue for a later call

**State:** open

**Harm:** low

**Found by:** looking for the mistake of [P1590](P1590-rolling-restart-fails-a-restore.md) elsewhere. It has been shown only in the simulator.

## How it showed

An owner rebooted a machine, and died before it had told any peer. A restore's check took over a second, and a wake took the machine over meanwhile. The restore got 502, "a later call has overtaken this restore".

## Cause

For an orphan, `check_ahead` in `crates/core/node/src/machine/restorable.rs` allows one epoch more than the replica shows. If the replica lags, the takeover's own epoch is past that.

## What was tried

The check reads the log anyway, and can go by that epoch if the read ends within the restore's first second. That was built, and withdrawn because it had no test that failed without it.
It would be only a part of a fix: if that very read is slow, as in the test below, its answer may show a later call.

## Known issue

If a host dies just after it has begun a machine's epoch, a restore of that machine can get 502, "a later call has overtaken this restore", though none has. Its checkpoint must take over a second
to read back, and another call must take the machine over meanwhile. The restore has had no effect. `known_bug_a_restore_of_an_orphan_whose_row_lags_is_not_overtaken_by_its_rescue` shows it.
