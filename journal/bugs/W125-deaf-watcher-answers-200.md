# W125. A recursive watcher that could not watch a directory went on answering that nothing had changed

**State:** fixed

**Found by:** a separate check of `90e4309c`.

## How it showed

A program made 9,000 directories under a watcher. That failed once with `data_loss`, and then told of no change in any new directory.

## Cause

The guest allows 8,192 watches. A failure to add one was treated as a gap in the changes, which is told once. After an overflow of the kernel's queue, the directories
that had been made meanwhile were never watched either.

## Fix

A watcher that cannot watch a directory gives the changes that it has, frees its watches, and fails at every later call with the reason. After an overflow it goes through its tree again.

## Tests

`a_watcher_that_cannot_follow_a_directory_fails_from_then_on` and `a_watcher_finds_the_directories_that_were_made_while_the_kernel_dropped_events`, in `roost-agent`.

## Cost

It needs a new image.
