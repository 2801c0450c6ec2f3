# W3295. An empty `project` or `host` lists every machine

**State:** open

**Found by:** a separate review of `a353ee4d`.

## Cause

The list's filter leaves out any empty value but a label's and `outdated`, for clients that send a form's blank fields.

## What was tried

No fix has been tried yet.

## Known issue

`GET /v1/machines?project=` lists every machine that the token can see, where 400 is due, and so does `?host=`. Check your variables before you delete what a list gives.
`testing/blackbox/known-bugs/run W3295` shows it.
