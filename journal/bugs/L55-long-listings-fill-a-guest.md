# L55. Long listings filled a guest with the agent's buffers, and its programs were killed

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** yes

## How it showed

In a machine of 256 MiB, a program held 100 MiB. A tree of 30,000 files was listed three times at once, as `files.list` of E2B's SDKs does
with a depth of 10, and the program was killed.

## Cause

The agent kept every entry of a listing in memory, and then all of its JSON beside them.

## Fix

Each entry is turned into JSON at once. That is kept compressed, in pieces of 16 KiB (`crates/guest/agent/src/files/packed.rs`), and each piece is
expanded only when the client is ready for it. The answer has the same bytes as before, and still states its length. The pieces move to the root disk
only if [the agent's memory](../decisions/agent-memory.md) has no room for them, since a full disk must still be listed.

## Tests

`a_long_listing_takes_a_fraction_of_its_length_and_arrives_whole` failed without the compression. The tester's script now holds.

## Cost

A listing of over 16 KiB, which is some 50 entries, is compressed and expanded. Under emulation, one of 10,000 entries took 1.0 to 1.2 s,
and 0.9 to 1.4 s before. It takes a new image.
