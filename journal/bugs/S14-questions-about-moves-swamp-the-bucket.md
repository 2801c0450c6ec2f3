# S14. A machine token swamped the bucket with `Roost-Moved-From`

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** yes

## How it showed

900 connections repeated `GET /v1/machines/m` with `Roost-Moved-From: 0`, against a bucket of 300 calls a second. A neighbour's
volume writes took 2.9 s, and not 0.03 s. Restores that named a wrong epoch did the same.

## Cause

Each such call lists and reads the machine's log, and spent no budget. Each restore listed the bucket before it was refused.

## Fix

The read spends a budget of the machine's own, of 32 at once and then 2 a second on each host, and then the host's budget for lookups.
The host's alone would allow 100 a second, of several bucket calls each, and one tenant could use it all up. Past either budget the call
gets 503 `overloaded`, with no `Roost-Moved-To`. The command line repeats that, and fails the save if it is never answered.

The fix for [L38](L38-damaged-checkpoint-is-restored.md) reads nothing for a restore that names another epoch.

## Tests

`a_flood_of_questions_about_one_machines_moves_has_a_budget_and_spares_another_machines` had all 300 of its calls answered without the fix.

## Cost

If more than 32 saves of one machine are repeated across a move at once, the rest wait their turn. One whose machine is flooded by
a holder of its own token may fail, though the machine had only moved.

## A token of many machines

**Found by:** a tester of this fix.

A token of 60 machines had 60 budgets, and a neighbour's writes took 2 s again. And a question about a machine that had moved 200 times cost as little as any other, though it read 400 entries.

The machines of a token now share one budget, and a question costs as much as the epochs that it reaches back, up to the whole burst. `the_machines_of_one_token_share_that_budget` failed without the first.
The price is that the limit of 32 repeated saves at once is now for the whole token.

The same tester slowed a neighbour with the token of one deleted machine, on a bucket of 300 calls a second. Those calls keep to the host's budget of 100 lookups a second, which is
what `floods` promises, and that is about all that such a bucket takes. The budget is unchanged.

## One token spent another's budget

**Found by:** a tester of the last correction.

A token's budget went by the name of its first machine. So it could use up that of a later machine of that name, or of another token that began with it. A budget now belongs to a token's whole set of machines, and the operator has its own for each machine.
`a_token_spends_no_budget_of_another_that_names_the_same_machine` failed without that.
