# S1521. A host went on using a secret after its change had been confirmed

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md) (K14).

## How it showed

Calls to a machine's owner were held up. A new value for its secret got 200 through another host, and the guest's next request had the old one.

## Cause

The news went once to each host that gossip took for alive, and the answers were ignored. A host also kept what it had read through the loss of its lease.

## Fix

An update or a delete is confirmed only when every host that has a lease has heard of it. The leases are listed after the write, and each host is told until it
answers or its lease has ended. At the deadline the call gets 502. A host with a new lease reads each secret again.
A delete that finds no secret tells the hosts too, since it may be the repeat of one that got 502.

A create is announced as before. A host that misses that news refuses a rule of the same name until its next read, and sends nothing that it should not.

| option | why not |
| --- | --- |
| Read the secret for each request. | Guests' requests would wait for the bucket, and fail in an outage that their host rides out. |
| Wait until the copies are too old to be used. | That takes 90 s, and a call has 10. |

## Tests

e2e `linux::headers::a_change_of_a_secret_is_not_confirmed_while_a_host_that_uses_it_cannot_be_told` and
`linux::headers::a_host_that_has_lost_its_lease_does_not_use_a_secret_that_was_replaced_meanwhile`, and `testing/sim/tests/sim/secrets.rs`.

## Cost

Each update and delete lists the leases. It gets 502 for as long as a host has a lease and cannot be reached from the host that was called, though the change is kept.
A delete of a secret that does not exist then gets 503.
