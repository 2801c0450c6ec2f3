# P2180. A busy machine that is moved can come straight back

**State:** open

**Found by:** separate tests, on real processes.

## Cause

The release names an heir, but only routers go by that. A request that is already in the old owner's mailbox, or that a stale row sends there, makes that host claim the machine again. A host that is draining or leaving claims nothing.

## Known issue

`POST /v1/machines/{name}/move` of a machine with steady requests often gets 502, and a move by pressure often fails too. The machine stays on its host, in a new epoch, and loses nothing.
`known_bug_a_busy_machine_that_the_operator_moves_does_not_come_straight_back` shows it.
