# W126. E2B's SDKs gave wrong advice for some of the agent's errors

**State:** fixed

**Found by:** a separate check of `90e4309c`.

## How it showed

The SDKs choose an exception, and add advice, by an error's code or status. Each error of the agent was checked against the sources of both.

| What happened | What the SDKs made of it | Now |
| --- | --- | --- |
| The disk was full at `make_dir`, `rename` or `send_stdin` | A rate limit: "try again later" | A plain error that says so. An upload still gets `NotEnoughSpace`. |
| The limit on watches was reached | A rate limit, and "No space left on device" | A plain error that names the limit |
| An upload's metadata was too long | `NotEnoughSpace` | `InvalidArgument` |
| An upload met a shortage of memory | `NotEnoughSpace` | A rate limit |
| A command could not start for want of memory or processes | `InvalidArgument` | A rate limit |
| `make_dir` met a link that leads nowhere | `False`: the directory is there already | `InvalidArgument` |
| A command exited just as it was killed | A plain error | `False`, as for any that has ended |
| A file of the agent's own was missing at a command's start | `NotFound` | A plain error |
| A request's stream was cut short | "Sandbox is probably not running anymore" | `InvalidArgument` |
| A loop of links, or gzip that ends early | A plain error | `InvalidArgument` |

## Cause

The codes were chosen for what they mean in Connect, and `resource_exhausted` stood for both a full disk and a limit that time lifts.

## Fix

A full disk has a code of its own in the agent, with the status 507. `resource_exhausted` has 429. Failures of the agent's own files never get a code that a client would take to be about its own.

## Tests

`the_kernels_errors_get_the_codes_that_the_sdks_give_right_advice_for` and `a_mistake_in_a_call_is_not_blamed_on_the_disk_or_taken_for_success`, in `roost-agent`.

## Cost

It needs a new image.
