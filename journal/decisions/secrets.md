# Secrets

## The problem

An agent's API key had to go into `envs`, where the guest read it, and it lay in the bucket in the clear. The key that protects it now must be
one that can be rotated and lost, and a request may gain no call to the bucket.

Unless a figure is given, the options that lost were weighed on paper.

## The key

| option | what is wrong with it |
| --- | --- |
| a new variable for hosts | Every fleet would need it before secrets work, and `envs` would stay in the clear by default. |
| derive it from the cluster key | A rotation would have to rewrite every sleeping machine's record. |
| **random data keys in the bucket, wrapped under the cluster keys** | Old values keep their data key. A backup needs the cluster key of its day to give its `envs` back. |

A host that starts wraps the keys under exactly the cluster keys that it has, so the three passes that operators already make are the rotation.
Each variable is encrypted by itself, so that the node, which has no key, can merge a fork's with its parent's.

## A secret on its way to a request

| option | what is wrong with it |
| --- | --- |
| copy the value into the machine's record | A change would have to find every machine and fork. |
| a row in the replica | Every host would hold every secret. |
| remember it for a few seconds | An agent calls its model less often than that, so nearly every call would read the bucket. |
| **remember it, and tell every host of a change** | A change makes one small call to each host. One that misses it is up to 90 s behind. A rule's first use on a host, and the first after 10 idle minutes, read the bucket once. |

## Trust

| option | what is wrong with it |
| --- | --- |
| put the authority into images | Stored machines and images lack it, and every guest would trust it. |
| a new call to init | A machine keeps its old init for ever. |
| run a script in the guest | It depends on the image's shell and tools. |
| **edit the files through the agent's `/files`** | A dozen calls, once. The guest's saved state notes that it has been done, so a wake makes none. |

Node and `certifi` ignore the system's bundle. They get variables, in the header that already carries a sandbox's `envs` to every agent.

The host makes its handshake with the server first, and offers the guest only the protocol that the server chose. So nothing translates
between HTTP/1.1 and HTTP/2, and a bad certificate looks to the guest like a failed handshake. The interception runs between two pipes, so that the
bytes that leave pass the same check of the lease as any others.

Answers are not searched for the secret. A server that echoes it can also compress or encode it, so a search would promise more than it keeps.

## Editing heads, and passing the rest

At first a hyper server was joined to a hyper client. Each has its own limits, windows and ideas of an ending, and five bugs came of
that ([W704](../bugs/W704-interception-rewrote-all-of-http.md)). The measurements below are of that design.

| Option | Verdict |
| --- | --- |
| Mend each of hyper's settings | It has none for trailers or for `GOAWAY`, and the next difference would be the next bug. |
| Join h2's streams in pairs | There are still two sets of windows. No stream may block another, so the host would need a buffer for each, and it must translate each way of ending. |
| **Edit requests' heads, and pass all other bytes and frames** | Windows, resets and endings are between the guest and the server. The host holds one head at a time. |

In HTTP/1 a head and the framing of chunks leave in their strict spelling, so the server cannot find a request where the host saw
none. Answers are followed only to place a refusal, and to see a 101. An answer that cannot be followed still passes.

In HTTP/2 the guest's header blocks are decoded, and written without compression, which costs some hundreds of bytes a request.
Frames are read by hand, since h2 offers its codec only as an unstable feature, and that drops frames which it does not know.
HPACK is `httlib-hpack`'s. It decodes one header at a time, so the size can be bounded, but it panics at a cut block, which is contained.
`loona-hpack` builds its Huffman table anew for each string, and cannot be stopped within a block.

## Measured

`scripts/bench-egress` times three forks of one machine in turn: one with no rules, one with 51 allowed domains, and one with those and a header.
These are medians and quartiles in ms, from one run just before `3a939215`. The guests were emulated, the build was the `dev` profile's, and its
three cores were shared with compilers, so differences within the quartiles mean nothing.

| | rounds | no rules | `allow` | `allow` and a header |
| --- | --- | --- | --- | --- |
| a hot wake | 150 | 20.7 (18.5 to 24.4) | 20.8 (18.1 to 24.6) | 20.8 (18.7 to 23.7) |
| a warm wake | 40 | 296 (255 to 322) | 293 (275 to 332) | 299 (252 to 331) |
| a look-up, a handshake and a request | 7 of 20 | 72 (70 to 87) | 88 (65 to 96) | 91 (86 to 103) |
| a request on a kept connection | 7 of 200 | 5.4 (4.2 to 5.6) | 4.3 (4.1 to 6.1) | 4.5 (4.1 to 4.9) |
| a download of 16 MiB | 7 | 1,495 (1,226 to 1,635) | 1,571 (1,228 to 1,687) | 1,355 (1,209 to 1,549) |

So a header adds about 1% to a wake's median, which is within the noise. The hot wakes and the 1,547 requests with the secret wrote no row.
Meanwhile the bucket had 7 reads of the class in which a secret is read, which fits the refresh every 30 s.

Installing the authority held a running guest's next command up by 0.22 s, once. Node's `fetch` and `https`, npm, pip, `requests`, `httpx`,
wget and `openssl s_client -x509_strict` were tried once with Debian's packages, and needed no set-up. A secret of 16 KiB took 3 ms to create
on a local bucket, and `roost secret ls` of 1,000 such took 0.14 s.

## What was wrong at first

Deleting a project deleted its secrets, and told no host. A new project of the same name could then use one that a host still remembered
([W270](../bugs/W270-namesake-project-uses-a-remembered-secret.md)).
