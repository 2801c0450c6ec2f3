# Machine tokens

## The problem

A token must work on any host the moment it is made, before gossip has brought it. Checking it may not call
the bucket for each request, and junk may not call it at all. It must stay revoked after every host is wiped.
It must outlive a rotation of the cluster key, or rotation is an outage for every tenant.

## Options

Only the last was built. The others were weighed on paper.

| option | new token, lagging host | a lost row means | after a rotation |
| --- | --- | --- | --- |
| signed with the cluster key; revocations are rows | works | a revoked token works again | every token dies, or the old key is kept and can still mint |
| random; its hash is a row | 401, or a look in the bucket that any junk can cause | a good token is refused | unharmed |
| random, with a tag; its hash is a row | one look in the bucket | one look in the bucket | unharmed |

The first was the plan. It fails open: the replica forgets a deletion after five minutes and drops a retired
host's rows, so revocations would have needed rules of their own. And a stolen key would mint tokens that
no list shows.

## The choice

The fleet keeps a list of the tokens that stand. Each is a log in the bucket and a row in the replica, as a
volume is, so rebuilding, audits and dead authors needed almost no new code. The id is a hash of the whole
token. The token carries its own names and expiry, so a row is the same size for one machine or a thousand.

The tag is made with the cluster key, and grants nothing. It only says that a token missing from the replica is
worth a look in the bucket. Requests with one token share that look, and a dead token is remembered. In the
test, 50 requests at once to a host that gossip could not reach made one look.

After a rotation an old token's tag no longer checks, and its row alone carries it. So while a row is
missing, such a token gets 401 where a newer one would get a look. That can happen for some seconds after a large fleet
is wiped, because each host reads only its own part of the bucket. So since format 3 the tag is [made with the fleet's identity](../bugs/W18-good-token-refused-after-a-new-key.md).

## What is derived from a token

A derived credential names the tokens behind it, and a host checks those against its replica.

| choice | what lost, and why |
| --- | --- |
| A machine token names its maker in its claims. | To revoke each one with its maker takes thousands of writes, and a crash would leave some standing. That is still done, but only to tidy the list. |
| The maker's id goes at the end of the list of machines. | Hosts of the last release would refuse a new variant. |
| Leases say who reads the new access tokens, links and upload URLs, and hosts hand out the old kinds until all do. | Without that, E2B's clients would get 401 all through an upgrade. A new format would have closed the way back. |
| A signed URL is tried with each of its project's tokens. | The SDKs make the URL, so it cannot carry an id. |
| A tenant's link is proved with a data key. | The key that tags machine tokens is no secret. To keep the operator's old keys would let a stolen token forge links for good. |

## What an earlier release has derived

Machine tokens, access tokens and upload URLs from 4f9b157d name no source, and neither do the last two during an upgrade.

| option | why it lost |
| --- | --- |
| End them all when the last host is upgraded. | Every running program would get 401 at once. |
| Keep them while any old token of the project stands. | To revoke one leaked token would not end what it had fetched. |
| Set a flag at each revocation. | Every host would have to hear of it, and no row can carry it in this format. |
| List the project's old tokens once, in its record, and end them all with the first of those. | This was built first. It [ended later tokens' credentials](../bugs/P1110-upgrade-ends-a-standing-keys-sandboxes.md) and [missed expiries](../bugs/S1111-old-tokens-outlive-a-key-that-expires.md). An old host [erased](../bugs/S1112-old-hosts-create-undoes-a-revocation.md) the list, or [suspended](../bugs/S1113-old-host-revives-revoked-access-tokens.md) it. |
| End them at once, even beside an old host. | Until the upgrade was over, a program could get no token for an older sandbox that every host accepts. |
| **End each with the first token to end that could have derived it.** | |

A token could have derived a credential if it stood beside an old host, and had not ended before the credential could exist. An access token is
no older than its machine. An upload URL shows its date. A machine token is later than the last list that lacked it.

`sources/<project>` lists those tokens, and has the date up to which credentials are refused. No old host touches that object. The date only rises,
and only while no old host runs. A new host notes a token's end there before it writes the tombstone, for an expiry too. A credential that is later
than the list shows that an old host has been back, so the list is then made again. Hosts check their copies against the replica, and renew them
every 20 s while they are in use. The operator's access tokens for a project's sandboxes name an empty source, so that they are not taken for these.

These cases cannot be told apart:

- The access tokens that two tokens have fetched for one sandbox are the same bytes. If one token is revoked during the upgrade, the other's program must
  `connect` again after it. Once that access token has ended, new hosts hand out the new kind even beside an old host, and each refuses what the other hands out.
- An old host dates no end. A token that it revokes or collects counts as ended when it was last listed, and is missed if it never was. What it derived
  after that lasts until another old token ends, and ends at once if there is none.
- Two hosts' dates can differ by about a second. A sandbox that is made so close to a token's end may be put on the wrong side of it.

## Measured

Eight hosts of a development build (`roost dev --hosts 8`), on a shared 32-core machine at a load average near 100.

| what | result |
| --- | --- |
| a request to an awake machine at its owner, median of 10,000 each, interleaved | 121 µs with the operator's token, 126 µs with a machine token |
| from a revocation's answer until all eight hosts refuse, 40 times | median 7 ms, worst 20 ms |
| a token for one short name, when tokens were in base64 | 88 characters |

In one run of `secrets::the_cluster_key_is_rotated_under_load_and_no_request_fails`, three hosts were each restarted
three times while 12 machines were asked, with a token from before the rotation. All 4,352 requests were answered at
the first attempt, and no counter went back.

## What went wrong, and what is left

- The first build passed every test of scope and could revoke nothing. The parser of keys knew only machines and
  volumes, so a token's log read as empty. Its test had the same two kinds. It now takes every kind.
- Expiry first went by each host's wall clock, so one that jumped ahead deleted its share of the tokens for good.
  It now goes by the bucket's: see [clocks.md](clocks.md).
- An expired or revoked token leaves two small objects for ever, as any deleted name does. Without the grave, a write
  that landed late could bring the token back.
- A token first named only names, and so opened whatever machine took one next. We had thought that tying it to one
  machine would need the birth in every row, and would not let a token be made before its machine. Neither was so: see
  [strangers.md](strangers.md).
- A repeated create makes a second token. Answering with the first would mean keeping its secret.

## What is left of that in format 7

No host of `4f9b157d` runs beside format 7's build, so nothing hands out a credential that names no source. That removed the check of every member's lease from
E2B's create and connect. Access tokens, links and upload URLs of the old kind are refused, since their holders can fetch new ones with one call.

Machine tokens are kept in configuration, and must go on working. These were weighed for them:

| option | why not |
| --- | --- |
| Delete `sources/`, and accept each that is on record. | A token whose maker has expired is still on record, and would work again. |
| Revoke them all whenever any key of the project ends. | To rotate a key that was made after the upgrade would end them. |
| Move the list into the project's record. | `51536816` drops fields that it does not know, and reads `sources/` itself. |
| **List the keys once, and never change the list.** | |

A token stands while every listed key does, which the replica shows, so a host keeps its copy for good. Only a key that ends before the list is made is noted.
