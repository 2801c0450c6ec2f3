# Links and large guests in the simulator

## The problem

The bugs of uploads (L26, L45, H35, P45, H1) were all found by hand, on real processes, and each fix was tested by a script of over a minute. No seed had met one. A simulated write weighed a constant, no host had a link, guests had 8 MiB,
and their pages compressed to almost nothing.

## The options

| Option | Verdict |
| --- | --- |
| Multiply each write's size, and keep guests small | The product counts pages and bytes itself, so its steps and budgets would never be reached. |
| One queue for the whole bucket | A host's own uploads could not be told from its neighbours', and a peer could not relay for it. |
| A link for each host, and pages of real noise | Chosen. It costs real hashing, so a seed has at most 160 MiB of noise. |

The first plan had one kind of queue, in order of arrival. But the scripts had met three: `roost bucket --max-mib-s` lets calls take turns, one proxy kept all calls in order, and another let small ones pass. In order, a lease waits behind the packs,
so the tests of flushes would have been tests of leases too. The simulator has all three. Answers are not held up.

With that, all eight scripts failed as scenarios in the way that they did on real processes, in 1 to 3 s each, and their controls passed.

## What the oracle had to learn

- **A disk can hold a write back part of the way through, and be flushed meanwhile.** The guest then marks its version as partial, and either content of those pages is lawful until it has finished.
- **A capture that a later disk has passed need never be the saved state.** A control showed that on the old code already: a suspend that had given way was acknowledged.
- **`flush-minute`.** Before each entry of a machine's log, and at the end, its oldest unflushed write must be at most 60 s old. Only a fault of its own host or of the bucket excuses that, or a link below the floor. A link is below it if it has less
  than 2 MiB/s, or less than a quarter of the most that it carried in any 2 s of the 6 s before it narrowed. Partitions and hung guests excuse nothing.
- **What counts as data that moves.** It was a commit of several packs. A step is often one entry, so an entry of 1 MiB counts too. Over a narrow link any upload of over 16 KiB by the same host does, since a save may wait for its turn behind those.

## Results

One seed in ten below a million has large guests, which makes 100 of CI's fixed seeds. `--large` gives them to every seed, and fresh seeds have them only so. Such a seed has at most three hosts, and takes no longer than an ordinary one: about 0.27 s in the dev profile.

| Build | Large seeds | Late flushes | Healthy hosts that lost a lease |
| --- | ---: | ---: | ---: |
| Before uploads took turns, with a floor of 1 MiB/s | 40 | 3 | 1 |
| With turns | 3,500 | 0 | 17 |
| With relays too | 3,000 | 0 | 2 |
| After the two changes below | 3,000 more | 0 | 0 |

Neither of those two was the product's. In one, no peer was allowed to relay and the link had 256 KiB/s, which is now excused. In the other the link woke a caller twice for one answer, and on a starved host each wake took 1.5 s.
