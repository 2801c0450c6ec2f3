# W52. With `Connection: close`, an upload that was accepted early was dropped after 85 s

**State:** fixed

**Found by:** a tester of the clients, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

The client sent 2 MB with no error and got 202. Its guest read slowly, and got 1.1 MB. That broke `streams`. Python's `urllib` always sends that header.

## Cause

The connection counted as idle, and was told to finish. Once its last response has ended, hyper then closes at once. A SIGTERM of the client's host did the same at any time.

## Fix

A connection in HTTP/1 is told to finish only once nobody needs more of a request's body.

## Tests

`an_upload_that_was_accepted_with_its_connections_last_answer_is_not_closed_on` sends the SIGTERM, and failed without the fix.

## Cost

A leaving host waits for such an upload as it does for a response, and for no longer.

## The host still exited with the last bytes

**Found by:** that test, which failed once with 847,143 of 1,000,000 bytes.

The connection ended once the host had read all of the body, and the host then exited with its end still on the way to the owner. A leaving host now also waits for the
tasks that keep such uploads going, within the same limit. `only_an_upload_that_may_go_on_is_kept_after_its_response` checks that they are counted.

A tester then found that such an upload had only the last 10 s of an exit, and not the 45 s that other requests have. It now has those too.
`a_leaving_host_waits_as_long_for_an_accepted_upload_as_for_a_request`, in `roost-host`, fails without that.
