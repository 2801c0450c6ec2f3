# S3533. Requests that wait in a host's queue reach the guest after their token is revoked

**State:** open

**Found by:** a separate test of `3b5dbbb0`. Of 70 POSTs, about 5 had been answered at the revocation, and about 20 reached the guest.

## Cause

A request's access is checked when it arrives, and `machine/gate/turn.rs` does not check it again when its turn comes. The host ends such requests up to 1 s after the revocation, and the queue moves on meanwhile.

## What was tried

No fix has been tried yet. A second check at the turn could refuse the request before it has had any effect.

## Known issue

Requests that are waiting for a busy guest when their token is revoked can still reach that guest for up to 1 s, even on the host that answered the revocation. New requests are refused there at once.
`testing/blackbox/known-bugs/run S3533` shows it.
