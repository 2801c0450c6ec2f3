# L19a. SIGHUP killed a host

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A terminal that closed, or a hook that "reloads" a server, ended the host at once, and its machines
went back to saved state.

## Cause

The host caught only SIGTERM and SIGINT.

## Fix

It also catches SIGHUP, SIGUSR1 and SIGUSR2, which the hooks of certificates and logs send, and logs
that it ignores them. To leave as on SIGTERM would have turned a reload into a drain of the whole
fleet. Its guests and its crash monitor have process groups of their own, so a terminal's signal
does not reach them.

## Tests

`watching::a_host_outlives_the_signals_of_a_closed_terminal_or_a_reload`. Without the fix the host
stopped answering. The reproduction on real processes now holds.

## Cost

A host that was started from a terminal runs on when that closes.

## Attempts to break it

Made separately from the fix, on real processes. A host's controlling terminal was closed, so that
it got SIGHUP and could no longer write its log. It kept its guest, suspended and woke it, and
exited with 0 on SIGTERM. By reading, `roost dev` stops its hosts in good order on SIGHUP.
