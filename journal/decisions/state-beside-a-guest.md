# What a host knows for a guest

## The problem

A guest's memory goes through sleeps, moves, restarts in place, checkpoints and forks. Whatever its host keeps beside it, and the guest relies on, has to go along or be made again.
The addresses of allowed names did neither ([W1760](../bugs/W1760-allowed-address-is-forgotten-in-a-sleep.md)).

## The options for addresses

| Option | Outcome |
| --- | --- |
| Look the name up again, as before | A name with varying answers gives another address. |
| Save them with a date of expiry | A guest's monotonic clock stands still in a sleep, so its cache would outlast them after any long one. |
| Have the guest drop its cache at a wake | Each runtime has a cache of its own, which nothing outside can clear. |
| Save only what the present rules allow | Rules that are set during a sleep would then treat the guest differently from one that was awake. |
| **Save them all, and age them by the guest's clock** | They allow nothing by themselves, so a change of the rules needs no clean-up. An image's own snapshot has none. |

## The rest, by reading

| State | What becomes of it |
| --- | --- |
| Open connections, and the next port | Saved. The guest's are reset at its wake. |
| The service and the calls on it, the fleet's certificate, whether init parks, the mailbox, the hardware, the working set | Saved in the device state. |
| That it has to stay awake, has yet to sync or has not parked; its timeout and alarms | Saved in the record. |
| The time, randomness and its name | Given anew at each wake. |
| A connection's clearance and interception | They end with the connection, which only a pause keeps, in the same process. |
| Uploads that it has closed | They outlive it on its last host, whose exit now waits for them ([P1432](../bugs/P1432-host-restart-cuts-a-closed-upload.md)). |
| Its rates' debts, and its lowered priority | Forgiven by a new process. That gains it one burst for each sleep. |
| The console and the list of refusals | They stay on the host, as the guides say. The guest does not rely on them. |
| When a client last wanted it, and the pause between its crashes | They begin again on a new owner. So a move gives a guest that keeps itself awake its project's cap once more, and loses it nothing. |
