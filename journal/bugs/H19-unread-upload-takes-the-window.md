# H19. In HTTP/2, one unread upload stopped every other body on its connection

**State:** fixed

**Found by:** a tester of the clients, on `6a99c521`.

**Attacked:** yes

## How it showed

While one guest left two uploads unread, a write of 4 KiB to another machine on the same connection waited 26 s, and a
create got 503. E2B's Python SDK puts all its sandboxes on one connection.

## Cause

The connection's window was hyper's default of 1 MiB, and so was each stream's. A body that is not read keeps its part of
both.

## Fix

A stream's window is 256 KiB, and the connection's is the largest that HTTP/2 allows, which all 1,024 streams together
cannot use up. What bounds memory is the charge for unread frames ([S1](S01-clients-fill-memory.md)). With streams of
1 MiB, one connection whose guests were merely slow could have passed the host's 640 MiB and been cut.

A connection that was cut off used to read on until its task's turn ended, which the small window made harmless. Its reads
now fail at once.

## Tests

`unread_bodies_on_all_other_streams_do_not_hold_up_the_last` and `a_connection_that_has_been_cut_off_reads_no_more` each
failed without its part of the fix. The tester's two calls now take under 0.1 s.

S1's four reproductions grew a host by 346, 179, 324 and 88 MiB. Clients with no token also sent bodies to a frozen public
machine for 14 s, on 16 connections at a time. The host began with 35 MiB, and served another machine afterwards.

| bodies | the host's peak, in MiB |
| --- | --- |
| full windows on 1,000 streams | 845 |
| the same, each reset once it was sent | 251 |
| frames of one byte | 437 |
| the same, on one connection at a time | 471 |
| frames of one byte, each in a buffer of its own | 680 |

## Cost

One upload in HTTP/2 moves at most 256 KiB in a round trip, where it was 1 MiB: by arithmetic, 5 MB/s at 50 ms. Several
uploads on a connection now have that much each. A few connections can fill the 640 MiB, where it took some hundreds, and
they are then the ones that are cut.

## Padding let a stranger fill a host's memory

**Found by:** a tester of the fix for H19

A client with no token sent frames of one byte and 255 of padding to a frozen public machine. On one connection the host grew
to 2 GiB in 4 s, where the attack stopped, and the connection was never cut. Before the fix above, the small window had ended
that connection with the host at 51 MiB.

The meter takes a `WINDOW_UPDATE` to mean that the oldest frames have been read. But hyper opens the window for padding at once,
so each frame's padding paid off the charge for an unread one. An update now pays for padding first, and only the rest for
data. That costs nothing. `padding_opens_the_window_but_frees_no_unread_frame` failed without it. The same
attack is now cut off, with the host at 649 MiB.
