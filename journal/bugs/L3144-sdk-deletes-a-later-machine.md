# L3144. An old object's `delete` destroyed a later machine of its name

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A clean-up that ran twice deleted the machine that had been given the name in between.

## Cause

`delete` learnt the machine's life as it began. `update`, `restore` and `reboot` never asked, and an unused object followed any new epoch.

## Fix

Every call names an epoch, and an object follows a new one only if the machine is the one that it was made for: see [the decision](../decisions/late-tries-and-lives.md).

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

An object of a deleted machine raises `NotFound` where it used to work on the later one.
