# P576. An inherited start command ran with the wrong settings

**State:** fixed

**Found by:** a separate test of the fixes to templates.

**Reproduction:** promised/derived-template-with-a-workdir-fails

## How it showed

A template that set a working directory failed to build on one whose start command was `python3 app.py`.

## Cause

The fix of W575 inherited only the text of the command and of its check.

## Fix

A template keeps its start command's user, directory and variables on its root disk. The guest has those while the command is started and checked, and then gets the image's own.

## Test

`templates_get_the_settings_and_files_that_they_were_written_for`.

## Cost

A few more commands in such a build. A source that an earlier release built has stored none, so its own settings are taken.
