# P770. After a reboot, the dashboard's terminal did not always connect at the first try

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

Open a terminal, press Reboot, and press "Connect again" as soon as the reboot is answered.

## Cause

The page asked for a shell that the reboot had ended. On a busy host the boot also outlasted the call, which got 503, "did not wake in
time". That was seen with three busy loops on the host's one core.

## Fix

The page finds its shell by a tag, and starts a new one if that is gone. It repeats a call that gets 503 for up to two minutes.

## Test

`the_files_and_the_terminal_follow_their_machine_and_lose_nothing_unasked`

## Cost

A machine that cannot wake at all is reported only after those two minutes.
