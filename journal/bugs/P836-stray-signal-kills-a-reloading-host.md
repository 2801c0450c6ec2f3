# P836. SIGHUP could kill a host during a restart in place

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** promised/stray-signal-kills-a-reloading-host

## How it showed

For some milliseconds, SIGHUP, SIGUSR1 or a second SIGUSR2 ended the host with its kept guests.

## Cause

`exec` gives a caught signal its default action.

## Fix

The host ignores the three just before `exec`, until the next binary catches them. To block them would not do, since an earlier build would never unblock them.

## Test

`no_stray_signal_kills_a_host_between_two_binaries`

## Cost

None.
