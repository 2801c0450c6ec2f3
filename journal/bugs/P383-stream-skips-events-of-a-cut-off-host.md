# P383. An event stream can skip the events of a host that was cut off

**State:** open

**Found by:** the mix `projects-moves` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## Known issue

In a partition, an open stream may bring a `gap` for a host that is only cut off, and never bring some of its events, though
they are promised for when it is back. List your machines again after a gap.
It has no test that always shows it.

## What has been tried

Two hosts of five were cut from the others for 14 s, and kept the bucket. One had started 5 s before. The stream had a gap for each after 3 to 4 s.
Two events of the cut's first second never came, though the webhook got them, and the stream brought that host's later ones.
A staged cut of one host of three showed it in none of 9 tries, and one of two hosts of five in 0 of 3.
