# W733. A broken SSH connection looked like the end of the data

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/ssh-break-looks-like-the-end

## How it showed

After a drain, `cat > new && mv new data` installed half a file, and a forwarded connection ended in good order.

## Cause

The server just exited, which closed its pipes and sockets.

## Fix

A pipe is closed only at the client's own end of the data. After a break the session gets `SIGHUP`, and the pipe stays open for readers that
survive. The signal alone would let a reader under `nohup` see an end, and it waits for two seconds so that `nohup` can start. A socket in
place of the pipe could carry an error, but could not be opened as `/dev/stdin`. A forwarded TCP socket has a linger of zero until it has
ended well.

A machine of `4f9b157d` keeps its agent. `roost ssh-proxy` knows its server by the name in its first line, and replaces that program.

## Test

`wherever_an_ssh_stream_is_cut_both_ends_have_every_byte_or_an_error`

## Cost

A job that has its input open, and is not under `nohup`, no longer survives a break. One that survives keeps its server, which counts among
the 256. A forwarded Unix socket has no reset, so its server still sees an end.
