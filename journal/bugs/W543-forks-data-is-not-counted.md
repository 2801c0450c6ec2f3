# W543. What only forks kept counted for little or nothing

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** wrong/forks-data-counts-for-nothing

**Reproduction:** wrong/forks-of-a-deleted-parent-count-too-little

## How it showed

A project kept 240 MiB, and its usage said 40.

## Cause

Inherited bytes counted only if no machine had the parent's name, and then only those of the largest fork.

## Fix

Parents and forks list the packs that they may share, and each counts once.

## Test

`what_forks_keep_counts_once_and_no_move_or_crash_changes_a_figure`

## Cost

None was found.
