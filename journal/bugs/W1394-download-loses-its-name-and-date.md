# W1394. `ADD` of a URL gave the file another name and date

**State:** fixed

**Found by:** [a comparison with all of Docker's reference and E2B's SDKs](../decisions/recipes.md).

## How it showed

`ADD http://host/a%20b /` made `/a%20b`, with the date of the build.

## Cause

The path was not decoded, and `Last-Modified` was not read.

## Fix

Both are now used. A URL with no path is refused if its destination ends in a slash.

## Test

`a_download_is_named_for_the_end_of_its_urls_path` and `a_download_has_the_date_that_its_server_gives`.

## Cost

None.
