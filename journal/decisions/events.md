# Events

## The problem

A project could learn what had become of its machines only by listing them again and again. At the target a fleet has 20,000 wakes
and sleeps a second, and none of them may cost a gossip row or a further call to the bucket.

## The options

These were argued, and only the last was built.

| option | why not |
| --- | --- |
| watch the replica | a sleep writes no row, and two changes may arrive as one |
| put events in machines' logs | a wake writes no entry, old entries are collected, and a reader would have to read every log |
| each host writes its events to the bucket in batches | with one batch a second, 600 hosts pay some $8,000 a month, and each reader fetches 600 objects a second. A crash still loses the last batch |
| one host collects them | there is no leader |
| **each host keeps its own in memory, and readers ask all hosts** | chosen. Events do not outlive a crash of their host |

## How it works

- **An event is recorded where its change becomes true:** after the entry has landed, in the log writer. `woke` and `slept` follow
  the state that the API shows, and are decided under its lock, so they alternate.
- **A stream holds one question open at each host,** for up to 5 s. Those calls bypass the failure detector, which suspects a host that is
  slow to answer. An idle stream in a fleet of 600 makes 120 calls a second, and a host's readers may make 4,000 together.
- **A stream resumes from a time.** A cursor for each of 600 hosts would not fit a header. Each host's times never go back, and it says
  with each answer up to when it has given all. The least of those is safe whatever hosts' clocks differ by.
- **Each host posts its own events to webhooks.** It reads a project's webhooks once a minute while it keeps events of that project,
  and at once when it is told of a change. The events wait in its log meanwhile, so a lost message only delays them.
- **A host that exits leaves what it has not delivered in the bucket,** as one object. To send it to a peer would lose it in a fleet of one
  host, or when all stop together. Each host lists those objects when it starts, and about three, drawn by chance, do so every 5 s.
  At first only the lowest id looked, after it had seen a host go. That spared a steady fleet the calls, but missed objects in three ways. The object was first deleted once its events were queued, and
  [its heir's crash lost them](../bugs/L659-left-events-are-lost.md). Now it names its heir, and stays until they have been delivered.

## Counting what a webhook never gets

A host whose webhook is behind writes a *tally* into that webhook's record: how many events wait there, and how many it has given up. A reader
takes the tally of a host that has gone for lost events. A webhook that keeps up costs no write. These options were argued:

| option | why not |
| --- | --- |
| store the waiting events themselves | one object would be megabytes at each change, and many small ones are all read by each host that looks |
| one object for each host and webhook | nothing would contend, but something would have to add up and delete those of past processes |
| **tallies in the webhook's record** | chosen. One write replaces a tally and closes old ones, and a delete takes all with it. Hosts contend, so each waits half a second between writes for each host there is |

That choice overlooked the last release, which drops fields that it does not know. So each project's tallies now have
[a record of their own](../bugs/W1128-old-host-erased-given-up.md).

## What it costs a wake

`scripts/wakes 64-mib` ran three times for 40 s, with `ce1565ae` and its parent side by side on eight cores each. Events were recorded, and
nobody followed them. A run has some 6,000 wakes of probes.

| ms | p50 | p99 | CPU for each wake |
| --- | --- | --- | --- |
| before | 2.09, 2.16, 2.15 | 4.62, 4.57, 4.55 | 11.0, 11.4, 11.3 |
| after | 2.06, 2.12, 2.09 | 4.63, 4.60, 4.61 | 11.0, 11.2, 11.0 |

## What it cannot do

A crash between a commit and the handing on of its event loses that event. For a create or a sleep, the next owner's `failed_over`
follows. For a delete nothing does, and only a stream's `gap` and [a webhook's](../bugs/W1510-crash-left-a-webhooks-figures-unchanged.md) say so. No count can have an event that came after its host's last write.
