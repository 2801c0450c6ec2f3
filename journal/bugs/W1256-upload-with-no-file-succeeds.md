# W1256. An upload whose form had no field named `file` got 200

**State:** fixed

**Found by:** a separate test of the clients.

## How it showed

An upload with another name for its field got 200 and an empty list, and wrote nothing.

## Cause

The agent skips other fields, and did not check that any was left.

## Fix

It answers 400 (`upload` in `crates/guest/agent/src/files/transfer.rs`).

## Test

`linux::commands::an_upload_whose_form_has_no_file_is_refused`

## Cost

A machine with an older agent keeps the bug.
