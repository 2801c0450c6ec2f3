# H737. Each login on an old agent left its server running

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/ssh-on-an-old-agent-leaks-its-server

## How it showed

After about 256 logins the machine took no command.

## Cause

OpenSSH's `SIGHUP` killed the proxy before it had passed on the goodbye, and an agent keeps a command's input open.

## Fix

The proxy survives the signal, and ends the input. For a client that is killed, a server that runs as a command sends keepalives.

## Test

`the_linux_data_of_format_5_opens_whole`

## Cost

On such a machine, a client that is stopped for over a minute loses its connection.
