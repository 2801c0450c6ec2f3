# P2103. A command waited for a stream that its client had given up

**State:** fixed

**Found by:** a separate test of the SDKs, before any release had them.

## How it showed

The host through which an SDK read much output went silent. The SDK waited 300 s for an acknowledgement's answer. With that cut short it attached through another host, and the command
then stood still for 38 s.

## Cause

The SDKs gave every call but a read the timeout of a save. And the agent kept output for the first stream until the owner had closed that.

## Fix

Brief calls get 20 s. A stream that is behind its own client's acknowledgement holds no output, and is ended.

## Test

`a_command_does_not_wait_for_a_stream_that_its_client_has_given_up`
