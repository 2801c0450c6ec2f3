# P52. File calls could not follow a user's link in `/volume` or `/tmp`

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

## How it showed

After `ln -s v1 /volume/current`, the SDKs and `roost cp` could not read, list or write through the link, though the user's shell could.

## Cause

In a sticky directory that is open to all, the guest's kernel follows a link at the end of a path only for its owner, or if the directory has the
same owner. The agent is root.

## Fix

Where the kernel refuses, the agent applies the same rule for the call's user (`crates/guest/agent/src/files/links.rs`). The kernel's setting
stays on, and another account's link is refused as before.

## What the first fix missed

A tester found that a command could not start in such a link, and that an upload to a link inside it got 403. Both now follow it by the same rule.

## Tests

`working::file_calls_follow_their_users_links_in_a_sticky_directory_and_nobody_elses` failed without the fix. It now has those two cases too,
for its own link and for another's. The tester's script for them failed before, and now holds.

## Cost

A few more calls of `stat` for each file call. It takes a new image.
