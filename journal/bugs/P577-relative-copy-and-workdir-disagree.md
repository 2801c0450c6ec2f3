# P577. A relative copy and a relative working directory disagreed

**State:** fixed

**Found by:** a separate test of the fixes to templates.

**Reproduction:** promised/relative-copy-and-workdir-disagree

## How it showed

After a copy to `app/` and `set_workdir("app")`, a step did not find the file.

## Cause

The fix of W574 took a copy's destination from the user's home, and left the working directory to start from `/`.

## Fix

Both start from the home, as a template's commands do. The guest says where that is, and the cache keeps the answer with the step. Dockerfiles are as they were.

## Test

`templates_get_the_settings_and_files_that_they_were_written_for`.

## Cost

A template whose first working directory is relative, and which counts on its being under `/`, must give it a leading slash.
