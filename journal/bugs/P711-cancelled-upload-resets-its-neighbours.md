# P711. A cancelled upload in HTTP/2 reset the requests beside it

**State:** fixed

**Found by:** a separate test of the fix of W704.

**Reproduction:** promised/cancelled-upload-resets-its-neighbours

## How it showed

Node gave up an upload to a domain that has headers, and every other request on that connection failed.

## Cause

Such a client ends the body short of its `Content-Length`. That is an error of one stream, and the host reset the connection.

## Fix

The frame that makes a body too short or too long still never reaches the server, which gets a reset of that stream and a ping instead.
The guest gets its reset in place of the ping's answer, so that none of the stream's frames follows it. A request that states a length
and has no body gets 400.

## Test

`in_http_2_a_wrong_length_ends_only_its_own_stream`

## Cost

The server gets one ping for each such stream.
