# H500. A project's volume with a long name ended every host

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** stuck/long-volume-name-in-a-project-kills-every-host

## How it showed

The project `acme` made a volume whose name had 60 characters. Every host aborted, and did so again at each start, since the volume was in the bucket.
A list of volumes with the cursor `my_vol` ended the host that was asked.

## Cause

The replica's index kept its bounds in 64 bytes. A name that is qualified with its project may have 125.

## Fix

The bounds take their size from `Name::MAX_CHARS`. Nothing stored has changed, so a bucket that has such a name opens.

## Tests

`the_longest_names_pass_through_gossip_forks_restarts_and_backups` and `every_list_takes_or_refuses_any_cursor`. `scripts/schemathesis` now also has the
tokens of a machine and of a project with the longest names, and then restarts the hosts.

## Cost

Each block of the index takes 62 bytes more, which is about half a byte for each row.
