"""What scripts/schemathesis checks besides the OpenAPI document."""

import re

import schemathesis


@schemathesis.check
def patch_is_unprocessable_only_if_it_shrinks_the_disk(ctx, response, case):
    """The fleet has only probes, which boot in any memory."""
    if case.operation.label != "PATCH /v1/machines/{name}" or response.status_code != 422:
        return
    size = re.search(r"can only grow, and this one has (\d+) MiB", response.text)
    asked = case.body.get("disk_mib") if isinstance(case.body, dict) else None
    assert size and asked is not None and asked < int(size[1]), f"422 for {case.body}"
