# W820. A GET that a suspend cut was sent again, and woke the machine

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/earlier-get-undoes-a-pause

## How it showed

A long poll from before an acknowledged pause was repeated, as after a move, and so woke the sandbox. A request that was waiting
for a port to open did the same.

## Cause

Nothing told a request why its guest had gone. [P653](P653-hang-up-holds-up-neighbours.md) hid that for a Linux guest, if its host
noticed the closed connection in time.

## Fix

A client's suspend is noted on the guest's gate before that closes. A request that was let in earlier is then not tried again. It gets 502
if it may have reached the guest, and otherwise 503.

## Test

`a_request_that_is_cut_off_may_be_sent_again_after_a_move_but_not_after_a_suspend` and
`a_request_that_waits_for_a_port_does_not_undo_a_later_suspend`

## Cost

Such a request fails, where it used to be served.
