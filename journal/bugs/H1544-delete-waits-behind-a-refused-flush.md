# H1544. A machine whose flush a full bucket refuses cannot be deleted

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** stuck/full-bucket-cannot-delete-the-machine-that-filled-it

**Attacked:** yes

On real processes beside `51536816`, with the commit landing before the tombstone, after it, and never.

## Cause

The refused flush is an entry of the machine's log, and its outcome decides where the tombstone goes. A full store answers 500, which does not say that the write has had no effect.
So `Log::create` repeats it for ever, and the delete waits. `4f9b157d` does the same.

## Fix

A delete waits 2 s for an entry that has been sent, and then aims its tombstone at the same position (`crates/core/fence/src/log/resign.rs`). The save's caller gets 502, since its entry may still land.

- If the entry is found there, the tombstone is made again from its record, and follows it.
- If the tombstone lands, it is confirmed like a takeover. The entry may have landed first, and a taker may have collected it since. Without that step the model loses an acknowledged delete.

Earlier builds read such a tombstone rightly. It can only have come too late for a taker's fence entry, which is never deleted, and they list the log again after any tombstone.
The model's collector took any tombstone in the bucket for final, and so deleted a living machine's packs. The real one reads only the log's confirmed end and each generation's last entry, and the model's now does the same.

| option | why not |
| --- | --- |
| Let the entry into the full store. | Every machine may have one waiting. |
| Race the entry at once. | Every save that a delete met would get 502, and every such delete would take two more listings. |

## Tests

In the model, `a_delete_overtakes_a_commit`, `a_delete_overtakes_slowly` and `the_overtakers_confirm`.
In the simulator, `a_machine_whose_save_a_full_store_refuses_can_be_deleted` and `a_delete_that_races_a_commit_in_doubt_ends_the_machine_whichever_lands_first`.

## Cost

A delete that meets no slow entry costs no more than before.
The commit of a reboot, a recovery or a move is still awaited, which is [H1780](H1780-delete-waits-behind-a-refused-reboot.md).
