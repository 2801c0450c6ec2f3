# W26. After a suspend, `roost exec` advised an attachment that ended a slow pipe's input early

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

A machine was suspended between two lines of a pipe. `exec` said that `--attach` carries on. That gave the command the
end of its input, and exited with 0.

## Cause

The advice was withheld only if input was waiting to be sent at that very moment.

## Fix

It is withheld too if some input has been sent, and the rest has yet to come from anything but a terminal. If none has
been sent, the advice says that the attachment must be given all of it.

## Test

`linux::interruptions::no_attachment_is_advised_in_the_middle_of_a_slow_pipe`

## Cost

A program that holds the pipe open to talk to a command gets no advice after a suspend.
