# W3022. A move or an exit whose last save had failed reported success

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

One read of the page map was damaged during the last save of a move. The machine lost its memory and its latest writes. The move got 200, an exiting host returned 0, and
`unbroken_since_epoch` said that nothing was lost. By reading, a reboot, a restore or a delete also succeeded if the guest crashed in its last sync, or its volume failed.

## Cause

The release looked at its last commit only to see whether the machine had been taken. The log writer wrote a release whatever had failed before it.

## Fix

All these calls begin with `Owner::end_run`, whose result is saved or lost. After a loss the machine goes back on its owner, and the call gets 502. A drain or an exit then
moves it with the loss in its record, and the exit fails. The log writer refuses a release after a failed commit.
That was not enough: a client that repeats a 502 got 200 for its second try, and so saw only success. The first repeat within a minute now gets 409. [The decision](../decisions/ending-a-run.md) has more.

## Test

`a_move_a_reboot_or_a_delete_whose_last_save_fails_says_that_the_machine_went_back`, `the_repeat_of_a_move_that_lost_state_is_told_so_and_the_next_one_is_made`,
`a_host_whose_last_save_fails_exits_with_a_failure` and
`a_reboot_whose_guest_crashes_in_its_last_sync_says_that_the_machine_went_back`.
