# Leaving slowly enough for a load balancer

## The problem

After SIGTERM, `/healthz` gave 503 at once, and the port closed 0.72 s later. A balancer checks every few seconds and wants
several failures, so it went on sending clients to a closed port.

## The options

| Option | Why not, or what it costs |
| --- | --- |
| Serve as usual for the time, and only then hand over | The fewest machines would move. But a supervisor that kills the host sooner, as Docker does after 10 s, would cost every running guest its memory. Not built. |
| **Hand over at once, and forward for the time** | Sleeping machines are without an owner for that much longer, so more of them are asked for and wake elsewhere. The lingering host lends them the rest of their pages. |

The default is 0. No one time suits both HAProxy, which notices in 2 s with the guide's settings, and Amazon's default of a minute.

The test behind HAProxy reads its settings from the guide, so the two cannot drift apart. Those settings also retry a refused
connection on another host, which hides most of the problem. So a second test shows directly that a lingering host still answers.

## Names

`<port>-<name>` is a DNS label only if the name has 57 characters or fewer. Generated names have at most 28, which a test now holds.
To refuse a longer chosen one would break programs that never use a port's address, so the machine carries a `warning` instead.

## A balancer of TCP

The guide first had HAProxy read HTTP, which [broke five promises](../bugs/L654-guides-balancer-breaks-promises.md).

| Option | Outcome |
| --- | --- |
| Offer clients only HTTP/1.1 | It mends broken uploads, cut answers and repeated commands. gRPC cannot work. |
| HTTP/2 to the hosts too | HAProxy 2.6 still tells a client that a request was not processed when its host hangs up. |
| **`mode tcp`** | All five hold, whatever HAProxy's version. Guests see the balancer's address. |
| The same, with the PROXY protocol | Guests would see clients' addresses. It is a new feature, and was not built. |

A client's connection now ends at one host, so the balancer can no longer move it. A host that closed it on exit could cross with
a POST. So a leaving host says `Connection: close` in each response, and busy clients have gone elsewhere before it stops. HTTP/2 has GOAWAY for that.

## A host that is lost

A balancer of TCP [kept clients with a host that had lost power](../bugs/H996-client-stays-with-a-vanished-host.md).

| Option | Outcome |
| --- | --- |
| Keepalives towards the hosts | TCP sends none while a request is unacknowledged, so a busy client would still wait for 15 minutes. Not built. |
| The same, with `tcp-ut` | Linux also counts the time in which the receiver has no room, so it would cut an upload that a guest is slow to read. It misses a frozen host. Not built. |
| `on-marked-down shutdown-sessions` alone | It cures the hang, but cuts the requests of every host that gives 503, such as one that is leaving. |
| **The same, with a 503 as `L7OKC`** | Only a host that does not answer is marked down. HAProxy cannot tell a refused check from a silent one, so a lingering host now keeps its port open while it waits for its clients. |
