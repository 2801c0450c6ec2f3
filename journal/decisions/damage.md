# Telling that a log has lost its end, and deleting one that cannot be read

## The problem

A bucket was copied key by key while its volumes were being written. `roost fsck` passed the copy, and hosts served
every volume as zeros. An entry is deleted 2 s after a later one drops it, so the entries that the copier had listed
were gone when it came to read them, and the later ones were not in its listing. Only the seals were copied. A log that
ends with the seal that attached it is exactly what a volume looks like before its first write.

## Options

The costs are counted from the design. None was measured.

| option | cost | why not, or why |
| --- | --- | --- |
| Use only what the bucket already shows: missing packs, and a machine's count of its volume's writes | none | Done, but it is not enough. A volume whose machine never sleeps leaves neither sign. |
| Keep each log's last position in an object that is overwritten | a second write for each sleep, and a read for each takeover | It would double the largest item of the bill. |
| Keep the last positions of all of a host's logs in one object | a write every 2 s for each host, and a read for each takeover | It needs a life cycle of its own, and puts a read on the path of a rescue. |
| Empty *progress marks* among the log's side packs | one write when a generation's first entry is dropped, and one at entries 16, 32, 64 and so on | Chosen. Nothing waits for the write, and a reader finds the marks in the listing that it makes anyway. |

A mark stays until its generation is sealed, so it outlives any copying. What remains unseen is a log that ends after its
last mark with all its packs present. That is a state that really was committed, and nothing in the bucket contradicts it.

A log that is missing altogether looked like a creation that had been cut short: a marker with no entry. A marker now gets
a body once its birth has landed, at the cost of a read and a write in the background for each creation.

## Deleting what cannot be read

An unreadable entry may or may not be a seal, so a paused writer could go on at either of two positions. The first gets a
*filler*, which is itself unreadable, and the second gets the grave. The log therefore stays damaged until the grave lands,
and the delete can be cut short anywhere. A grave at the first position would have let collection begin while the second
was still open. The damaged entry is tagged so that collection keeps its key, and is replaced by a filler once no fork reads it.

The lost entry may have named any host as the owner, so every host with a lease is asked first. The shares are made again
from the pins, each keeping all that the log held when it was made. The epoch jumps by a bound on the entries that were lost.

The model does not cover these writes, and the simulator does not damage the bucket. Its oracle does run `fsck` on
every seed, which guards against false alarms.

## What was guessed wrong

- A read of the last bytes of an empty object was expected to get 416. `roost bucket` answers 200, and the S3 client turns
  that into an error which looks like an outage. Both are handled now.
- The first test left the original host running. The copy's host found it through the copied lease, and passed requests on
  to it. Nothing prevents that yet, and the guide warns of it.
