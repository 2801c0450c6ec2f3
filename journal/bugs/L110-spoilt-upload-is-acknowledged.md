# L110. An upload that was spoilt on its way was acknowledged

**State:** fixed

**Found by:** a check from outside, with a proxy that flipped one bit.

## How it showed

A volume write got 204. After its host was killed and wiped, the read got 502, and `roost fsck` called the page lost.

## Cause

Uploads had neither a signed body nor a checksum. Roost checks all that it reads, but by then the write has been acknowledged. TLS covers the wire, and not a plain endpoint, a
gateway that ends TLS, or a gateway's bad memory.

## Fix

[Every upload has a checksum](../decisions/upload-checksums.md), and one that the store rejects is sent again.

## Tests

`a_volume_write_whose_upload_is_spoilt_on_its_way_is_not_lost`, and `an_upload_that_is_spoilt_on_its_way_is_refused_and_leaves_nothing`, which also runs on SeaweedFS.
