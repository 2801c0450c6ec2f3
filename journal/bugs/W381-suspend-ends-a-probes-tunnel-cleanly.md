# W381. A suspend can end a probe's tunnel as if its data had ended

**State:** open

**Found by:** the mix `access` of [the check from outside](../runs/outside-checks.md#4f9b157d).

## Known issue

If a probe is suspended while a slow client reads from a tunnel to it, the client is told that the data has ended, against `tunnels`.
It has not been seen with Linux machines.
`testing/blackbox/known-bugs/run W381` shows it.

## What has been tried

In one run 23 downloads ended cleanly with bytes missing, each after a suspend. Crashes, moves and the suspend of a quiet tunnel showed as breaks.
So did two suspends, a forced reboot and a delete of a Linux machine.
