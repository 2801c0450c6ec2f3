# The audit log's clients, and the admin port

## The problem

A separate test ran hundreds of commands behind the guide's balancer. None was in the audit log, no line had a client's address, and
the balancer served `/metrics` to anybody.

## The client's address

The guide's balancer passes TCP on, so it cannot add a header. The PROXY protocol is what HAProxy, nginx and Amazon's balancer all speak. The crate `ppp` parses it.

| Option | |
| --- | --- |
| Take the header if it is there | A fleet could change over without a thought. But behind a balancer that does not send it yet, any client could send its own. The specification forbids such a guess |
| **Demand it of named addresses, and read it of no others** | Each host changes together with its line in the balancer |

The header is read in exact lengths, so no buffer stands between the socket and TLS. It is read in the connection's own task, under its usual limits.

## Commands and file calls

The host that a client reaches writes the line, since only that host knows the token and the address. It writes when the request is dropped, if the ingress has
let it in. To write after the answer would have let a client start a command, hang up, and leave no line. A terminal's keystrokes and a watcher's polls are left out.

A command's text and a file's name are not logged. They often hold secrets, and the host reads no body on its way to the agent.

## The admin port

It has a small server of its own. The main listener's code is generic, and a second copy would have added to a binary that is near its limit.
The dashboard's plots read `/metrics`, so they fall back to a path that takes the operator's token.

Both flags are off by default, because only the operator knows a private address, or the balancers'. Neither was timed.
