# W820. A GET that a suspend cuts can be sent again, and wake the machine

**State:** partly fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/earlier-get-undoes-a-pause

A long poll from before an acknowledged pause was repeated, as after a move, and so woke the sandbox. A suspend of a Linux guest closes its
connections before it ends the requests' permits, and since [P653](P653-hang-up-holds-up-neighbours.md) such a close is a final 502. The reproduction
then held in three runs of three. Nothing tells the request that it was a suspend, though.

## Known issue

By reading, a GET that a suspend cuts is still repeated if its guest is a probe, or if its host is too busy to notice the close before the guest
has been saved. It has no test that always shows it.
