# W29. A sandbox whose host had died was shown as paused, and then destroyed at its timeout

**State:** open

**Found by:** a tester of the fix for W6b, on `a3ad8b9a`.

## How it showed

A sandbox had a timeout that kills. The only host lost power and started again, and the timeout passed before the old lease had been ended.
For 20 s E2B's API showed the sandbox as paused, though nobody had paused it. It was then taken over and destroyed, as its timeout demanded.
A client whose pause has got 502 could take that state to mean that the pause had worked.

## Cause

`counts_as_running` is false for an orphan whose timeout has passed, whatever that timeout does, and E2B's only other state is paused.

## Fix

None was tried. A sandbox that still has a timeout that kills could count as running until it is gone.

## Test

`testing/blackbox/known-bugs/W29-orphan-past-its-timeout-is-shown-as-paused.py` is expected to fail.
