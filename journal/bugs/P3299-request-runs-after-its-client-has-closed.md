# P3299. A waiting request can run seconds after its client has closed

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

By reading: `HalfClosable::poll_end` probes a closed connection only after 2 s, and looks for the reset 2 s later.

## What was tried

No fix has been tried yet.

## Known issue

A host notices up to 4 s late that a client of HTTP/1.1 has closed, and may give the guest its request meanwhile, against `x-backlog`. So an overloaded guest works for
clients that have gone. A reset is noticed at once.
`testing/blackbox/known-bugs/run P3299` shows it.
