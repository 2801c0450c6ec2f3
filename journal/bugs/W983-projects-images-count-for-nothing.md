# W983. A project's images counted for nothing

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/projects-images-count-for-nothing

## How it showed

A project with a quota of 30 MiB built an image that added 60 MiB. Its usage said 11 KB, and it could go on building.

## Cause

Usage added up the objects under the project's images' names. A named image is only a fork of its build's hidden image, whose name
is in no project.

## Fix

An image lists its project's builds whose packs it reads, in the ignorable field `projects_builds`. Usage counts those packs once,
however many tags and images share them. The records are read as for a list of images, so only changed ones are read again.

Subtracting the operator's present images would have needed no field, but would have billed every project for `base` once that was
replaced.

## Test

`a_project_counts_once_for_what_its_images_add_and_an_import_does_not_change_that`

## Cost

A project's images now count, with their saved memory, so it may be over its quota after the upgrade. An image that an earlier
release built counts only for its own build, and not for steps that it took from the cache. A reading waits for an image that is
being replaced.
