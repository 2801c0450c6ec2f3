# W935. A Dockerfile ignored the `SHELL` and the `ONBUILD` of its image

**State:** fixed

**Found by:** a comparison with Docker's reference and E2B's sources.

## How it showed

Steps ran in another shell than under Docker, and an image lacked what its triggers would have made.

## Cause

OCI's settings have neither, and only those were read.

## Fix

An image keeps its `SHELL`. A `FROM` of one that has `ONBUILD` fails, and says so.

## Test

`an_images_env_workdir_and_user_are_taken_and_an_unknown_user_is_refused` and `a_dockerfile_gets_the_shell_of_its_image_and_refuses_its_triggers`.

## Cost

An image that an earlier release pulled has lost both.
