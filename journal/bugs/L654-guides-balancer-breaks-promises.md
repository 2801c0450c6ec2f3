# L654. The guide's HAProxy made broken uploads look whole, and had commands run twice

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** lost/failed-upload-through-haproxy-replaces-the-file

**Reproduction:** wrong/command-runs-twice-when-a-host-behind-haproxy-crashes

**Reproduction:** wrong/cut-answer-looks-complete-through-haproxy

**Reproduction:** security/client-forges-its-address-through-the-guides-haproxy

**Reproduction:** promised/grpc-fails-through-the-guides-haproxy

## How it showed

A failed upload replaced a good file, a command ran twice, and a cut answer looked complete. A client could also forge its address, and gRPC did not work.

## Cause

HAProxy turned clients' HTTP/2 into HTTP/1.1, and lost how each stream had ended. It passed clients' `X-Forwarded-*` on to hosts that trusted it.

## Fix

The guide's balancer [passes TCP on](../decisions/lingering.md#a-balancer-of-tcp). A leaving host ends each connection of HTTP/1 with its next response.

## Test

`haproxy_with_the_guides_settings_gives_hosts_each_clients_own_connection`,
`a_rolling_restart_behind_haproxy_with_the_guides_settings_fails_no_request`

## Cost

Behind HAProxy, guests see its address and not the client's.
