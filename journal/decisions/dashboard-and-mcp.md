# The dashboard's terminal, and MCP

Both are clients of the public API and of the agent's protocol, with their user's token. Neither has a check of rights of its own, so neither can get one wrong.

## The terminal

xterm.js is the kept library for this. It is published only on npm, and `cargo install --git` must work with no Node.js and no network beyond the crates.
That left a minified copy in the repository, which nobody could review, or a script from another origin in a page that holds the operator's token.
So `screen.js` is written by hand. It has about 220 lines, and knows what terminfo's `xterm-256color` draws with. It has no mouse, and does not
resize a terminal that is open. `seq 200000` took 5 s in it, with an emulated guest on a busy computer. `roost ssh` is the tool for long work.

## Double clicks

A button was already disabled while its call ran. But a probe wakes in less time than a double click takes, and by the second click the row has been
redrawn with Suspend under the pointer. The page now drops any second click on a button, by the browser's own count.

## MCP

The tools are written once, against a `Transport`. `roost mcp` gives them a connection to a host. A host gives them a pipe in memory to its own dispatcher,
which costs a second parse of each request, and saves a socket, a certificate and a second copy of every check.

A `roost mcp` that only passed messages on to `/mcp` would be shorter. It was not built, because the HTTP transport wants headers that depend on the protocol's
version and on each message, so the bridge would have had to understand them anyway.

Answers were all event streams, for their keep-alives. [Now only that of `run` is](ending-a-command.md#events-or-json).

Each tool was timed 40 times on `/mcp`, in turn with the call that it makes, on one kept connection. That was a development build
of `4f9b157d` with an emulated guest, on a busy computer. A tool adds 0.3 to 3 ms.

| median ms (range) | the call | the tool |
| --- | --- | --- |
| list two machines | 0.3 (0.2 to 2.6) | 0.6 (0.6 to 8.0) |
| read 4 KiB | 3.5 (2.6 to 15) | 5.0 (3.1 to 11) |
| write 4 KiB | 15.4 (11 to 85) | 17.5 (11 to 50) |
| run `true` in a login shell | 67.5 (52 to 119) | 70.3 (52 to 122) |
