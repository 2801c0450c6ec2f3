# P765. The dashboard did not warn a project that the bucket was away

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

The list of machines gave no warning for 27 s, and other pages said that the host was not answering.

## Cause

Only the operator's page asked for the host's health, and any slow reading was blamed on the host.

## Fix

Every page reads `/healthz`, which now names the bucket when that is the cause. So a project is warned when the host's lease runs out. A slow reading is blamed on the host only if its health cannot be read either.

## Test

`a_project_is_shown_only_what_is_its_own_and_is_warned_of_an_outage`

## Cost

A project's page makes one more call each second.
