# P42. A guest could not resolve a name whose answer was over 512 bytes

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

## How it showed

A name had 40 addresses. The host resolved it, and a guest with `outbound` got "Temporary failure in name resolution" every time.

## Cause

A resolver repeats a truncated look-up over TCP, and the host relayed only UDP to its name server.

## Fix

A connection to the guest's name server is relayed to the host's, under the same gate and limits as any other (`crates/vm/qemu/src/net/egress.rs`).

## Test

`a_look_up_over_tcp_reaches_the_name_server_and_no_other_port_of_the_host` failed without the fix.

## Cost

A guest with `outbound` can reach port 53 of the host's name server over TCP, as it could over UDP.
