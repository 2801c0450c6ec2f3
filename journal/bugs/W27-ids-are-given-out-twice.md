# W27. After a crash, a lost command's or watcher's id named another

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

A detached command got the process id 106, and its host crashed. The next command got 106 too, and `--attach 106`
printed that one's output. A signal goes by the same id. Two watchers likewise both got the id 12.

## Cause

Both ids were counted in the guest's memory, which had gone back.

## Fix

A watcher's id is a random UUID. Whenever init is given a new seed, as at every wake, it has process ids go on from a
random one of the kernel's 4,194,304. E2B's protocol names a command by its process id alone, so a lost id still names
each running command with a chance of one in that many.

## Test

`linux::interruptions::a_machine_that_has_gone_back_gives_out_other_ids`

## Cost

Process ids have up to seven digits, and do not rise across a sleep. Init reads one file and writes one at each wake,
which was not timed. It needs a new image.
