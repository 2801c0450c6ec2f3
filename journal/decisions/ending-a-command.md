# How a command ends

MCP's timeouts and cancels left processes running ([W809](../bugs/W809-mcp-cancelled-command-runs-on.md), [W810](../bugs/W810-mcp-timed-out-command-runs-on.md)), and a command's last lines were dropped
([W815](../bugs/W815-exec-drops-a-scripts-last-lines.md)). Nothing here was timed.

## Who keeps a timeout

| Option | Outcome |
| --- | --- |
| The process that serves the call | It may be killed, or lose its host. It still keeps a second timer, since a guest's clock stands still in a move. |
| `timeout` around the command | It signals one group, cannot kill what runs as root, and is not in every image. |
| The agent, which kills the cgroup | Chosen. |
| A second command, as root | Chosen for older agents. It doubles the commands, and a machine that is full may not start it. |

E2B's `kill` still signals one group, since programs may count on a daemon's outliving it.

## How a legacy cancel finds its call

It names only the call's id, which every client counts from 1, and may come to any host.

| Option | Outcome |
| --- | --- |
| A table in each host | Behind a load balancer most cancels would miss. |
| A mark in the bucket | Every running call would poll for it. |
| A call to every host | Chosen. Older hosts refuse it without harm, so the format stays. A host that cannot be reached misses it, and the timeout still holds. |

A token and an id alone would let one assistant kill another's command. So `initialize` gives a random session id, which no host keeps.
Clients that send none count as one session for each token.

## Events or JSON

The first plan was JSON for every answer, with blank lines as keepalives. By its source, the official client fails one call if a stream of events breaks, but its whole
session if a JSON body does. It also takes no event of over 1 MiB. So `run`, which is long and small, has events, and the other tools have JSON.

## Output after the exit

OpenSSH waits until the pipe is closed, so `server &` hangs. Roost has promised that it does not. A longer fixed wait would slow every such command, and still cut a slow filter.

So the agent looks at what is left. A process whose input is a pipe with no writer is about to end. That alone would take `python3 - <<END &` for a filter, but bash
has a job in the background ignore SIGINT, and not a process substitution. It remains a guess, so the wait is bounded, and a pipe that is still held is reported.

The guess proved wrong for a server that handles SIGINT, or that no shell has started. So it may cost time, but must never lead to a kill
([W1092](../bugs/W1092-mcp-kills-a-server-that-looks-like-a-filter.md)).

It also dropped the output of a filter in a script that ran as `./job.sh & wait` ([W1251](../bugs/W1251-waited-script-loses-its-filters-output.md)).

No rule that looks at what is left can be exact. `echo x | program &` and `bash -c 'exec > >(program); echo x' & wait` each leave `program` with the same input,
output and signals, and with no parent. The first should end at once, and the second should be waited for.

| Sign of a job | Outcome |
| --- | --- |
| Nothing is left unread | So it is for `sort`, before it prints. |
| It is blocked in a sleep, or on a socket | So are `sleep 3; tac`, and a filter that asks a server. |
| It ignores SIGINT | A filter inherits that. It now only keeps progress from prolonging the wait, or `cat list \| work &` would hold its command for hours. |
| It listens on a TCP port | Chosen. Everything else that reads a spent pipe is waited for ([P1176](../bugs/P1176-server-with-a-spent-pipe-delays-its-command.md)). |
