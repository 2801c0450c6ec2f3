# W763. The dashboard showed a machine's token as its project's

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

A token that a project had made for one machine was listed as good for the whole project.

## Cause

A list of tokens leaves out their machines, and the page took that to mean that there were none.

## Fix

The page reads each token that it shows, once.

## Test

`a_project_is_shown_only_what_is_its_own_and_is_warned_of_an_outage`

## Cost

Up to 15 reads of the bucket for each page of tokens.
