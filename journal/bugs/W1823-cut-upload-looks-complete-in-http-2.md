# W1823. In HTTP/2, an upload that was cut after its 2xx looked complete

**State:** fixed

**Found by:** reading, as the rest of W46.

**Attacked:** yes

With accepted and refused uploads on one connection to a Linux guest.

## How it showed

A guest answered 202 and went on reading. If a suspend or the guest's close then cut the upload, the client's stream was reset with `NO_ERROR`. That tells
a client that the server needs no more, and that the response stands.

## Cause

The crate h2 chooses that reason whenever a body is dropped after its response has ended. hyper keeps nothing with which to name another.

## What was considered

Only the last was built.

| Option | Why not |
| --- | --- |
| Hold back the end of the response until the upload has ended. | It needs nothing of hyper, but a client that reads the whole answer before it sends the rest would hang. `an_upload_in_http_2_that_is_accepted_early_reaches_its_guest_whole` is such a client. To give up after a silence brings the bug back. |
| Reset the connection, as in HTTP/1. | It breaks the other streams, which behind a proxy are other tenants'. |
| Write a reset of our own. | hyper does not say which stream a request has. |
| Change the reason in hyper's own frame. | This was chosen. |

## Fix

The ingress says when it gives a 2xx to a request whose body has not ended. From then on, `NO_ERROR` becomes `INTERNAL_ERROR` in the resets of the streams that the
connection had begun (`crates/server/listener/src/cut_uploads.rs`). gRPC and Connect are left out, since a server may end such a call while its client could still send.

## Tests

`an_accepted_upload_that_is_cut_is_reset_with_an_error_and_a_refused_one_is_not`, and with an emulated Linux guest
`an_accepted_upload_may_pause_and_whatever_cuts_it_short_resets_both_sides`.

## Cost

The listener has one more reliance on hyper's output. An upload that was already under way on that connection, and is refused later, gets its whole refusal and then the error too.
A client that lets go of a stream once its response has ended sees no reset of any kind.
