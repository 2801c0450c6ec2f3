# S1312. An upload that its guest had closed went on past a new rule

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** security/closed-upload-goes-on-past-a-new-rule

## How it showed

A guest sent 100 kB to a server that was not reading, and closed. The server was forbidden, and 4 s later it read all of it.

## Cause

Once a guest had ended its data, closing the host's socket left the rest to the host's kernel. That happened when a rule cut the connection, when the server ended its own data, and when the guest's process ended. An orphan never looked at the rules either.

## Fix

Every such socket with unsent data becomes an orphan, and an orphan is judged twice a second. It goes by `Gate::lasting_rules`.
Those are read from the bucket once the machine has left the host. See [S1431](S1431-deleted-machines-upload-goes-on-past-a-rule.md) for when they cannot be read.

| option | why not |
| --- | --- |
| Put the zero linger back when a rule cuts the connection. | That is one of four ways out. |
| Reset an orphan when its machine leaves the host. | A sandbox that is killed or moved just after an upload would lose its tail. |

## Test

`the_rest_of_an_ended_upload_arrives_unless_it_is_forbidden_meanwhile`

## Cost

A machine that has moved and left a stalled upload behind costs up to two reads of its log a second. Its former host learns of a change only while it reaches the bucket.
Uploads that used to be left to the kernel now count among the host's 256 orphans, and are reset if the host's process ends.
