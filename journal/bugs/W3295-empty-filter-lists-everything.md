# W3295. An empty `project` or `host` lists every machine

**State:** fixed

**Found by:** a separate review of `a353ee4d`.

## Cause

The list's filter leaves out any empty value but a label's and `outdated`, for clients that send a form's blank fields.

## Fix

A blank `host` or `project` gets 400. A blank `state` or `search` still means none, since neither says whose machines are meant.

## Test

`a_list_by_a_blank_host_or_project_is_refused`

## Cost

A client that sends `?host=` to mean any host has to leave the parameter out.
