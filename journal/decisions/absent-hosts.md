# Absent hosts

## The problem

A host whose lease has ended may only have been stopped or cut off. Only the rescue knew that, and it learnt of an end only between its rounds. Everything else took the host
to be gone. So the format rose over it (L591), an alarm or a list of checkpoints took its machine (L592, L593), a late rescue did too (L117), and streams forgot its events (P383).

## The decision

`crates/core/node/src/absences.rs` says whether a host is live, may return, has resigned or is gone. It goes by when gossip told of the end, by what the lease says,
and by whether the host's port refuses a connection. The host that is about to claim a machine asks it, so the rule holds by whatever way a command came.
`Command::needs_guest` names every command, so a new one cannot be added without that choice.

Events outlast the 20 s. A host is *unaccounted for* until its port refuses a connection, a new lease is seen at its address, or its events would have expired. One that
handed its machines over is so for a minute, in which its next lease would be found.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| A change that needs no guest | Claim at once, as before | A new label costs a guest its memory. |
| | Always wait for 20 s | Every crash would refuse such calls for 22 s. |
| | Wait unless the port refuses a connection | Chosen. Only a frozen host or a silent computer costs time. |
| | Write the record without a claim | Not built. The second claim would have to merge another host's entries, and earlier builds would not. |
| A new timeout | Wait like any change | Tried for timeouts that were over 40 s away. A client that extended 100 s every 50 s lost its machine to one refusal. So it claims if a timeout is running. |
| An alarm | Claim if gossip says that the machine sleeps | Rejected. That report is seconds old, and a wake writes nothing, so a guest that had just woken would be lost. |
| | Claim only if the host is gone | Chosen. A wake that is late is made up for. |
| A long rescue | End a round when another host dies | Not built. Alarms and released machines fall due without a death. |
| | Short rounds that each start from the top | Not built. Machines that keep failing would take every round. |
| | Short rounds that remember whose turn it has been | Chosen (P594). |

## A refusal does not show an exit

The first design went by a refused connection alone, and took a firewall that rejects for a corner case. It is the default of firewalld, and it cost guests and events
([L1040](../bugs/L1040-rejecting-firewall-costs-unasked-guests.md)). Wherever a refusal is named above, the lease must now also say `is_last`.

| Option | Outcome |
| --- | --- |
| Tell an ICMP error from a reset | Rejected. `reject with tcp reset` sends just what a closed port does. |
| Have witnesses say that *they* ended the lease | Rejected. An earlier build's witness would not say so, and silence has to be the safe answer. |
| Have the host or its crash monitor say that it has exited | Chosen. Only they can know. |
| Have a crash monitor say so in a lease that has ended already | Tried, for a host that is stopped and then killed. An ended lease would no longer be final, and every host would have to keep reading it. |

A process that dies together with its crash monitor, as a container does, now counts as a lost computer. So does one of an earlier build.
