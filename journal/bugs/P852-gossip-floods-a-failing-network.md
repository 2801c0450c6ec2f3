# P852. Hosts on a failing network gossiped 18 MB/s

**State:** open

**Found by:** [a run on many computers](../decisions/gossip-floods.md).

## Known issue

Hosts on a failing network once gossiped 18 MB/s. The cause is not known, and no test shows it.
