# W821. An imported machine's image counted against its project's quota

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/import-counts-images-against-the-quota

## How it showed

A fresh machine of `base` was exported, deleted and imported. Its project was then billed for the whole image, and could create
nothing.

## Cause

An import puts the image's packs into the machine's own log, and usage told them apart only by their log.

## Fix

The import gives such copies tags that begin with 24 fixed bits, and usage leaves those out. A tag goes with its pack into
checkpoints, forks and later backups, which a field of the machine would not. The operator's part of a project's image is marked
in the same way.

## Test

`a_project_counts_once_for_what_its_images_add_and_an_import_does_not_change_that`

## Cost

One commit in 16 million has such tags by chance, and its side packs are not counted. What an earlier release imported has no such
tags.
