# P1029. HTTP/2 broke at a domain that has headers if a header table had an unusual size

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/small-header-table-hangs-with-a-secret

## How it showed

Requests hung if the server's table was under 4,096 bytes, and the connection was reset if it was over 128 KiB.

## Cause

The host reads and writes header blocks, but heeded no settings. It dropped the guest's update of the table's size, and passed on an offer of more than it keeps. Its own refusals ignored the guest's table and window likewise.

## Fix

When the guest gives a size, the server's next block gives 0. The server's offer is capped. A refusal confirms the guest's table if it is the first block to follow that setting, and has no body if the window is too small.

## Test

`the_server_is_given_a_size_of_table_when_the_guest_gives_one_even_in_a_refused_request`, `a_servers_settings_pass_unless_they_invite_heads_that_the_host_cannot_check`, `the_hosts_own_answer_keeps_to_the_guests_table_and_window`

## Cost

A guest may have 1,000 unacknowledged `SETTINGS` frames on such a connection.
