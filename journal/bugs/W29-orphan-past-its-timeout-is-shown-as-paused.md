# W29. A sandbox whose host had died was shown as paused, and then destroyed at its timeout

**State:** fixed

**Found by:** a tester of the fix for W6b, on `a3ad8b9a`.

**Attacked:** yes

## How it showed

A sandbox had a timeout that kills. The only host lost power and started again, and the timeout passed before the old lease had been ended.
For 20 s E2B's API showed the sandbox as paused, though nobody had paused it. It was then taken over and destroyed, as its timeout demanded.
A client whose pause has got 502 could take that state to mean that the pause had worked.

## Cause

`counts_as_running` is false for an orphan whose timeout has passed, whatever that timeout does, and E2B's only other state is paused.

## Fix

Info and lists call a sandbox running for as long as it has a timeout that kills and nobody has suspended it. A pause removes that
timeout, so a paused sandbox is never among these. `is_running` is as it was: it has the orphan taken over, and then says that it is gone.

## Test

`a_sandbox_that_its_timeout_is_about_to_kill_is_not_called_paused` failed without the fix. The script that showed the bug now holds.

## Cost

An orphan that nobody calls is shown as running, with an `endAt` in the past, until it is taken over. That takes about 20 s.
