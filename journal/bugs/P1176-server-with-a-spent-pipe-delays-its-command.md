# P1176. A server whose input is a spent pipe delays its command's end by 10 s

**State:** open

**Found by:** a separate test of the fix of W810 and W815.

## How it shows

`echo password | server &` takes 10 s to end, if the server holds the output and does not ignore SIGINT. On `4f9b157d` it ended at once.
The fix of W815 brought this, and it is what [W1092](W1092-mcp-kills-a-server-that-looks-like-a-filter.md) has left.

## Cause

`unread_by_filter` in `crates/guest/agent/src/commands/drain.rs` knows a job in the background only by its ignoring SIGINT, which any handler undoes.
So it takes the server for a filter, and waits for its output.

## Why it stays

A filter that is slow to begin looks the same by that rule, and a shorter wait would drop its output (W815). No other rule has been tried.

## Known issue

A command takes 10 s longer to end if it leaves a server whose input is a pipe that has ended, as in `echo password | sudo -S server &`. Redirect the server's output and errors to avoid that.
`testing/blackbox/known-bugs/run P1176` shows it.
