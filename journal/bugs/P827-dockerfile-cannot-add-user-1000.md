# P827. `RUN useradd -u 1000` failed in a Dockerfile

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** promised/dockerfile-cannot-add-user-1000

## How it showed

The number was taken, on an image whose only account was root.

## Cause

Init added the account `user` when the guest for the first step booted.

## Fix

A Dockerfile's pulled image [gets the account later](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user).

## Test

`steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should` and `a_step_that_counts_on_the_account_gets_it_and_one_that_makes_its_own_does_not`.

## Cost

Such a build has one more hidden step, and downloads its image even if a plain pull has done so.
