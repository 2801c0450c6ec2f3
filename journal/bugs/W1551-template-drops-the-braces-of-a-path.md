# W1551. A template's path lost the braces of a variable that was not set

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** wrong/template-drops-the-braces-of-a-path

## How it showed

A copy to `/t/${slug}_page.txt` made `/t/$slug_page.txt`.

## Cause

The fix of W1395 wrote the variable back after the word had been read, when its braces were forgotten.

## Fix

The reader itself keeps the variable as it was written.

## Test

`a_variable_of_a_templates_path_that_is_not_set_stays_as_it_is_written`

## Cost

None.
