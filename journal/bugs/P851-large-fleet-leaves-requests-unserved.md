# P851. A large fleet at peak left requests unserved after a long outage or a wipe

**State:** open

**Found by:** [runs on 400 hosts](../runs/faults-at-peak.md) and [of a Linux fleet](../runs/linux-fleet.md).

## Known issue

On earlier builds, some requests went unserved on 400 hosts after a long outage of the bucket and after the loss of every host, and popular
Linux machines did not catch up after a failover. A simulated fleet of 40 sometimes collapses after a wipe. These runs have not been repeated, and no test shows it.
