# S1821. A host's setting made `roost proxy` open a port

**State:** fixed

**Found by:** a separate test, on `51536816`.

**Attacked:** yes

It dropped the limits in renamed variables (S1930).

## How it showed

An operator who had loaded a host's file of settings had `ROOST_LISTEN=0.0.0.0:443`. `roost proxy NAME PORT` then listened there, in place of using
standard input and output, and let clients with no token into a private machine. Likewise a `ROOST_FORCE` for `rm` forced every `reboot`, and a
`ROOST_PUBLIC` for `create` opened each machine that `update` touched.

## Cause

Every flag of every command read `ROOST_<FLAG>`, and a test required that.

## Fix

A flag that says what one call is to do reads `ROOST_<COMMAND>_<FLAG>` if another command has it too. To give it no variable would have broken `one-binary`. Those that only one command reads are kept, and so are
the settings that name a fleet. A variable that no command reads any more is [refused](S1930-renamed-variable-drops-a-limit.md), since it may have been a limit such as `ROOST_DENY`.

## Tests

`no_flag_for_one_call_reads_a_variable_that_a_host_or_another_command_reads` walks the whole tree of commands. It replaces
`every_flag_can_be_set_in_the_environment`, and still requires a variable of every flag.

## Cost

A script that set such a variable must rename it, or give the flag. The changelog lists them.
