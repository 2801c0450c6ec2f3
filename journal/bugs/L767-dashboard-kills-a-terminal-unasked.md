# L767. The dashboard ended a terminal's command without asking

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

A click on Fleet killed what ran in the terminal.

## Cause

Leaving a machine's page ends its shell, and nothing asked first.

## Fix

The page asks before a link, signing out or closing the tab ends a terminal.

## Test

`the_files_and_the_terminal_follow_their_machine_and_lose_nothing_unasked`

## Cost

None.
