# Keeping strangers out

## A token outlived its machine

Generated names came from 14,514 pairs of words, and a token named only a name. After 200 sandboxes had been killed, another
customer's 98th opened to an old token. Generated names now end in 60 random bits. But chosen names are reused too, so
a token must also say which machine of that name it is for.

| option | what is wrong with it |
| --- | --- |
| revoke a machine's tokens when it is deleted | revocation spreads by gossip, so a lagging host lets the token in; E2B's access tokens are on no record |
| put the birth in every row, and check at the first host | the same lag, and every row grows |
| list the tokens in the machine's record | making a token becomes a commit on each machine, and cannot come before the machine |
| the token carries the machine's first epoch, and the owner compares it | making a token reads each name's log |

Only the last was built. Epochs go on rising when a name is reused, and the record already kept the first one for repeated
creates. The first host passes it on with the request or the call, and the owner compares two numbers before it wakes anything.
A host that would take over an orphan compares them before it claims.

A grave keeps the epoch of the entry before it, so the first epoch of a free name's next machine is known in advance. A token
for a free name is for that machine and no later one. That keeps what such tokens were used for, a fork under a second name, and
the birth itself is refused once that machine has come and gone. Refusing free names would have ended those forks.

When neither the owner nor the bucket can be reached, the operator is shown a machine's status from the replica. A token's
holder gets 503, because a row does not say which machine of the name it is.

## A guest answered at the API's origin

E2B's SDKs send calls for a sandbox's agent to the API's URL, with the sandbox in a header. Roost obeyed that header on any path
and port. A list of the API's paths to exclude would have to be kept in step with the API, and would have to agree with every
cache about paths such as `/x/../dashboard/main.js`. The SDKs need four paths and one port, so only those are taken.

## A guest was passed tokens

Dropping `Authorization` and `X-API-Key` would break applications that have logins of their own. So a header is dropped for
holding a token, whatever its name. A token that Roost made is known by its shape and not by its tag, since the tag does not
survive a change of the cluster key. So an application cannot be sent another Roost fleet's tokens in a header either.

## Idle connections locked a host

Near its limit a host asked the oldest connection to finish. HTTP/2 does that with a ping, and waits for the answer, which a
stranger need not send. Sockets that lingered or had become WebSockets were not counted at all, and the peer port took
1,024 handshakes whatever the limit on descriptors was.

A time limit on finishing would only set the rate that an attacker needs. Now a socket counts until it is closed, and at the limit
the oldest that has never shown a good token is closed before the next is taken in. The first draft still asked the oldest
connection that had not been asked before. Strangers who ignored the request could make that the newest honest one, so a connection that has
shown no token is not asked in its first 10 s.

A load balancer's connection that has carried only public traffic counts as a stranger's, and may be cut in such a flood.
