# S11a. A guest with `outbound` could reach some clouds' platform and metadata addresses

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

By reading. Azure's platform address, 168.63.129.16, is in public space, so any guest with
`outbound` could reach it. The metadata services at 100.100.100.200 and 192.0.0.192 are in private
ranges, which `--outbound-allow` can open.

## Cause

The addresses that are always refused had only the link-local range for metadata services.

## Fix

The three are always refused (`crates/vm/qemu/src/net/policy.rs`).

## Tests

`no_clouds_metadata_service_is_in_range_whatever_the_operator_adds` asks the policy alone, and sends
nothing. Without the fix it found the three in range.

## Cost

None. A guest's name look-ups still work on Azure, because the host makes them.

## Attempts to break it

A separate reading found no way round. `NEVER` is checked when a SYN comes and again before the host
connects, `--outbound-allow` cannot override it, and a guest has no other way out than TCP over IPv4
and the host's own name server. Nothing was sent to these addresses.
