# L3283. Polling a command's output can fail its `exec` in a move

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

One client polled `…/output` while another ran `exec`, and the machine moved. The `exec` got 502, with no output and no exit code.

## Cause

Every reader of the API attached by `Attach::at`, which `Commands::attach` took for the successor of the command's starter. So a poll that reached the new host first
ended the wait for the `exec`.

## Fix

`Attach::at` says where the reader's input is, which agents of every release take to mean that it is nobody's successor. Only `roost exec --attach` with `--offset` or `--replace` takes another's place.

## Test

`no_reader_of_the_api_takes_the_starters_place`.

## Cost

If the host of an `exec` dies and another reader carries on, a command that writes over 1 MiB waits up to 30 s for the first. A client avoids that by giving the same `reader` again, as the SDKs do.
