# W933. A `.dockerignore` in some encodings left nothing out

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

In UTF-16 with no byte order mark, or with only carriage returns, its rules matched nothing. With the mark it was refused, as was such a Dockerfile.

## Cause

It was read as UTF-8, which allows zero bytes.

## Fix

One reader takes both files. It reads UTF-16 that has the mark, and names any other encoding as the cause.

## Test

`a_file_is_read_the_same_however_it_was_saved_or_its_encoding_is_named`.

## Cost

None.
