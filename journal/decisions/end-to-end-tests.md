# Seeing the bucket from the end-to-end tests

## The problem

The end-to-end tests must pass on `roost bucket` and on SeaweedFS. Several of them are about the
bucket itself: a stale owner's commit is refused, a warm wake reads nothing, a sleep is one write,
a machine is written but its host dies before telling anyone.

The first of these is the hardest to stage. A host that is stopped with SIGSTOP and then continued
may see that its lease has lapsed, and send no commit at all. Such a test passes without ever
touching the fence.

## Options

These were weighed, not built; there are no numbers.

- **Read `/_stats`.** Only `roost bucket` has it. Its totals mix lease renewals with everything
  else, so "no call" cannot be told from "a few calls". It cannot delay one write.
- **Hooks in the host, in test builds.** They can stop a host anywhere, but the binary under test
  is then not the one that ships.
- **Stop the host at a random moment, many times.** Sooner or later a commit is in flight. It is
  slow, and a pass does not show that it ever happened.
- **A proxy between the hosts and the store.** It passes each signed request on unchanged, so it
  works before any S3 server.

## The choice

The proxy: `crates/server/cli/tests/e2e/harness/tap.rs`. It records each call's key, and it can hold a
write before or after the store has seen it.

The fence's test is then exact. It holds the owner's commit, freezes the owner, lets another host
rescue the machine, and releases the commit. The store's own answer must be 412.

The price is one more hop on each bucket call. No end-to-end test measures speed, so that is fine.

## Waiting

Tests wait on conditions, for up to 90 s, so that they hold on a busy machine. A limit is tighter
or looser only where the system promises a time: 10 s for a rescue, 60 s for a flush, 5 minutes for
space to return. Where no fault is injected, a refusal usually fails the test: it is not retried.

## What they found

- A fork that raced with its parent's deletion got a 503, with no fault anywhere: the parent's share
  had closed before the fork pinned it. The fork now begins again, and ends in a machine or a 404.
- A host that had just been continued said 200 on `/healthz` while it refused calls as too old.
  `/healthz` now says 503 for that moment.
- In 2 runs of 6, a client with an oversized body saw a broken pipe and not the 413. The host had
  closed the socket with bytes unread, which resets it. It now discards what is still coming for up
  to 5 s (`crates/server/host/src/linger.rs`). A test that sends 32 MiB before it reads failed without
  that, and passed 20 times of 20 with it.
- One mistake was the tests' own. `kill` returns before a process's threads have stopped, so a
  "frozen" host could still serve a call. That is the likely cause of one 502 seen on a very busy
  machine, though it was not proved. The tests now wait until every thread has stopped.
