# P831. A link got 403 once its page had a service worker

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** promised/link-is-refused-once-its-page-has-a-service-worker

## How it showed

Once the page had registered a worker that passes requests on, each click on its link from another site got 403.

## Cause

A visit that has passed a worker has `Sec-Fetch-Dest: empty`, and only `document` counted as a visit.

## Fix

Such a GET counts if its mode is `navigate`. One for a frame looks the same, so the answer gets `Content-Security-Policy: frame-ancestors 'self'`.

## Test

`a_link_opens_a_page_that_has_a_service_worker_and_no_other_page_can_frame_that`

## Cost

Another machine's frame of such a page is not shown, but its GET reaches the guest, as a visit would.
