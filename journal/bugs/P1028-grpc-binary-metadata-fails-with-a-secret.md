# P1028. gRPC's binary metadata got 400 at a domain that has headers

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/grpc-binary-metadata-fails-with-a-secret

## How it showed

Between two ends with gRPC's C core, every call with a `-bin` key ended as `INTERNAL`.

## Cause

The host passed on the server's setting 0xfe03, so the guest sent raw bytes in a header, which the host refuses.

## Fix

The host sets it to 0, so the guest sends base64. To pass the raw bytes would let line endings into headers.

## Test

`a_servers_settings_pass_unless_they_invite_heads_that_the_host_cannot_check`

## Cost

Such values are a third longer on the wire.
