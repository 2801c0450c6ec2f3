# P904. `roost fork` did not name the forks that it made after their parent went back

**State:** fixed

**Found by:** a reading of the code.

## How it showed

It failed with "what the call has made is of a later one", and gave no way to tell which machines or which checkpoint that was.

## Cause

The answer was dropped.

## Fix

The message names them.

## Test

`a_doubtful_save_names_the_forks_or_the_checkpoint_that_it_has_made`

## Cost

None.
