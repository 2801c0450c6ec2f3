# Format 8, and no more hosts of format 6

`a353ee4d` is a release with format 7, and several fixes store or send what it would misread. The policy is that two neighbouring releases run side by side.

Keeping format 6 as well would have meant three formats in the codec, whose one gate knows only the oldest and the newest. It would also have kept a wrong answer: an owner of format 6
checks no epoch, so an `exec` could run after its machine had gone back. So the oldest format is now 7, and its gates went. The tests that showed those gates shut went with them.

The fixtures of format 7 were written by the code of `a353ee4d`, before anything changed. The gate builds both earlier releases: it upgrades a fleet of format 7 under load, and still opens
the data of format 6, with its agents.

A fleet of `51536816` now has to pass through `a353ee4d`, or stop for the upgrade.
