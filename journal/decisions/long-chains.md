# Collecting a long chain of deleted forks

A tombstone names only its parent, so a chain was collected one ancestor at a time, and [outlasted `collected`](../bugs/P36-long-chain-of-forks-is-collected-late.md).
We had argued that no system could do better. That was wrong: each pin's key names both a parent and its fork, so one listing gives a thousand links.

| Option | Outcome |
| --- | --- |
| One ancestor at a time | 12 a second on a bucket of 10 to 20 ms. A chain of 500 missed the five minutes at 250 ms a call. |
| Name far ancestors in each record | Not built. It changes the format, and does nothing for chains that exist. |
| Judge by the listing alone | Not built. A listing is of no one instant, so it can miss a living fork's pin. |
| List all pins to learn the chain, and then read 256 ancestors at once | Chosen. In the simulator 3,300 take under 10 s at 14 ms a call, and under 85 s at 250 ms. |

The listing is only a hint. Each ancestor is judged by its own tombstone and by the pins that are listed after that was read. The new rule is that a deleted fork's
pin counts as it is about to be written. The model has its removal as `UnpinAhead`, in `a_chain_is_collected_at_once` (61,036 states). Narrowing many pins at once is
checked only in the simulator.

The listing begins after some 16 ancestors, goes on beside the old walk, and is dropped if the chain ends first. So a short chain in a large fleet does not wait for it.
