# P1319. A client that offers only P-521 is reset at a domain that has headers

**State:** open

**Harm:** low

**Found by:** a separate test of the clients.

## Known issue

At a domain that has headers, a TLS client must offer X25519, P-256 or P-384, as the usual ones do. One that offers only P-521 is reset, and `roost egress refusals` says why.
`known_bug_a_guest_may_offer_only_p_521` shows it.

## Cause

The host's TLS uses `ring`, which lacks that curve.

## What has been tried

No refusal was counted for a failed handshake with the guest. One is now, which `a_handshake_that_the_host_refuses_is_counted` checks.
The curve itself needs a second library of cryptography, which has not been tried.
