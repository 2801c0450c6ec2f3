# W39. `roost exec` took an idle sleep for a suspend, and failed in a rolling restart

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** yes

## How it showed

The host that `exec` was using, which did not own the machine, got a SIGTERM or a SIGKILL. The machine had an idle timeout of 3 s and `pause` off.
`exec` said that it had been suspended, and lost the rest of its input.

## Cause

After a break in the same epoch, `exec` watched the status for 10 s so as not to undo a suspend. That is no activity, so the machine fell asleep,
and the status did not say why a machine slept.

## Fix

The answer to a status call has the header `Roost-Suspended`, from the owner. It is true from the moment that a client's suspend begins, so
[P20](P20-exec-undoes-a-slow-suspend.md) stays fixed. If it is false, `exec` attaches again at once. If it is absent, `exec` waits as before.
A wake now clears the owner's note of a suspend, which used to last for the whole epoch.

## Test

`linux::interruptions::exec_does_not_take_an_idle_sleep_for_a_suspend` fails if `exec` ignores the header, and if a wake leaves the note.
The script that showed the bug now holds, with either signal.

## Cost

The API has one more header. Below format 3 it is absent for a running machine, so `exec` attaches again only once the machine sleeps or 10 s have passed.
