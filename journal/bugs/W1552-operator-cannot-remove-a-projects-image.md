# W1552. `roost image rm` did not take the listed name of a project's image

**State:** fixed

**Found by:** a separate test of the command line.

**Reproduction:** wrong/operator-cannot-remove-a-projects-image

## How it showed

`roost image rm acme__app` and `roost image logs acme__app` found no image, or took the operator's template of that title.

## Cause

Every argument was read as a title, and a title with underscores stands for a name that is made from its hash.

## Fix

An argument that is a name means that name, as in the API and in `roost restore`.

## Test

`the_operator_removes_a_projects_image_by_the_name_that_is_listed`

## Cost

A template whose title has the form of a project's name must be given as it is listed, or with its tag: `acme__app:default`.
