# P827. `RUN useradd -u 1000` failed in a Dockerfile

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** promised/dockerfile-cannot-add-user-1000

## How it showed

The number was taken, on an image whose only account was root.

## Cause

Init added the account `user` when the guest for the first step booted.

## Fix

The account [gives way](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user) to a program that asks for its number or its name.

## Test

`user_gives_its_number_to_a_step_that_asks_for_it_and_keeps_its_home`, `user_gives_its_name_to_a_step_that_makes_such_an_account` and `the_account_gives_up_what_is_claimed_and_no_more`.

## Cost

Each `RUN` of a Dockerfile starts one more process, for which its opens in `/etc` wait. An image of the fleet's that an earlier release made must be made again to get the fix.
