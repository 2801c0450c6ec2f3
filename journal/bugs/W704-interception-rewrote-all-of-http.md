# W704. A download from a domain that has headers was cut short, and looked whole

**State:** fixed

**Found by:** a separate test of projects, one of outside specifications and one of public reports

**Reproduction:** wrong/download-with-a-secret-is-cut-short

**Reproduction:** promised/answer-is-dropped-where-a-secret-is-set

**Reproduction:** wrong/trailers-vanish-where-a-secret-is-set

**Reproduction:** reported/secret-fails-requests-at-a-goaway

**Reproduction:** stuck/unread-answers-block-a-connection-with-a-secret

## How it showed

An answer that ends with its connection lost 15% of 1 MB, or was reset half way, and curl exited with 0. Trailers vanished. A guest got no
answer after a half-close, or one with 120 headers. In HTTP/2 a `GOAWAY` failed requests, and three unread answers blocked all others.

## Cause

To set one header, the host served all of HTTP to the guest, and asked the server anew. It also dropped the errors of doing so.

## Fix

It edits only requests' heads. All else passes as bytes or frames, and a `close_notify`, a bare close and a reset each pass as what they are.
[The decision](../decisions/secrets.md#editing-heads-and-passing-the-rest) has the options.

## Tests

These run exchanges with and without the host in between, and compare them:
`in_http_1_both_sides_see_the_same_bytes_and_ends_but_for_the_header`,
`in_http_2_both_sides_see_the_same_frames_and_ends_but_for_the_header` and `answers_end_in_the_same_way_with_headers_as_without`.
Those beside the first two try to get a request past the checks.

## Cost

HTTP/2 requests' headers leave uncompressed. In HTTP/1 the host's own refusal ends the connection.
