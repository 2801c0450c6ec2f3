# Cuts SSH's streams from either side. Both ends must have every byte or an error. See ssh.rs.
# shellcheck shell=bash disable=SC2016,SC2029,SC2032,SC2033
set -euo pipefail
trap 'echo "line $LINENO failed" >&2' ERR
same() { [[ $1 == "$2" ]] || ! echo "expected '$2', and got '$1'" >&2; }
inside() { "$ROOST" exec vole -- bash -c "$1"; }
await() { inside "until $1; do sleep 0.1; done"; }

"$ROOST" ssh-config >config
ssh() { command ssh -F config "$@"; }

# The first login replaces a server that names itself as the first release's did.
"$ROOST" exec vole -u root -- sh -c 'cd /.roost; rm guest-ssh; cat >guest-ssh; chmod +x guest-ssh' <<'END'
#!/usr/bin/python3
import socket
client = socket.socket(fileno=socket.recv_fds(socket.socket(fileno=0), 1, 2)[1][0])
client.setblocking(True)
client.sendall(b"HTTP/1.1 101 Switching Protocols\r\n\r\nSSH-2.0-russh_0.67.1\r\n")
client.recv(1)
END
ssh vole.roost true
# The agent of that release starts a spare with the machine's variables, which must not stay.
"$ROOST" exec vole -- python3 -c 'import socket, subprocess; ends = socket.socketpair()
subprocess.run(["/.roost/guest-ssh", "for-agent"], stdin=ends[0], stderr=subprocess.DEVNULL, timeout=60)'

# A terminal's job goes on after its reader has left.
ssh -tt vole.roost 'echo; until [ -e left ]; do sleep 0.1; done; echo; sleep 0.5; echo; touch finished' |
    { read -r; exec <&-; inside 'touch left' </dev/null; }
inside 'test -e finished'

# A reader leaves when the window is full, and the command then complains.
same "$({ ssh vole.roost 'yes; seq 100000 >&2; exit 7' 2>/dev/null || echo $? >status; } | { read -r; sleep 2; }; cat status)" 7

# Sessions that share a connection each get their status.
ssh -M -S shared -Nf vole.roost >/dev/null 2>&1
trap 'ssh -S shared -O exit vole.roost' EXIT
seq 24 | xargs -P 24 -I {} ssh -F config -S shared vole.roost head -c 500000 /dev/zero >/dev/null

# Input that is followed at once by a close is delivered. The control socket lets a client send such messages.
python3 - <<'END'
import socket, struct
(line := socket.socket(socket.AF_UNIX)).connect("shared")
heard, numbers = line.makefile("rb"), lambda *all: struct.pack(f">{len(all)}I", *all)
string = lambda it: numbers(len(it)) + it
receive = lambda: heard.read(int.from_bytes(heard.read(4), "big"))
send = lambda kind, body: line.sendall(string(bytes([0, kind]) + body))
expect = lambda kind: next(it[2:] for it in iter(receive, b"") if it[1] == kind)
HELLO, PROXY, OPEN, OPENED, DATA, EOF, CLOSE, REQUEST = 1, 0x1000000F, 90, 91, 94, 96, 97, 98
for message in numbers(HELLO, 4), numbers(PROXY, 0):
    line.sendall(string(message)), receive()
send(OPEN, string(b"session") + numbers(0, 1 << 20, 32768))
channel = expect(OPENED)[4:8]
send(REQUEST, channel + string(b"exec") + b"\0" + string(b"sleep 0.5; cat >notes; touch saved"))
for _ in range(10):
    send(DATA, channel + string(bytes(20000)))
send(EOF, channel), send(CLOSE, channel), expect(CLOSE)
END
await '[ -e saved ]'
same "$(inside 'wc -c <notes')" 200000

# A forwarded download is given up, and its server is told.
serve() {
    inside 'rm -f listening outcome'
    "$ROOST" exec vole --detach -- python3 -c "import socket
listener = socket.create_server(('127.0.0.1', $1)); open('listening', 'w'); client = listener.accept()[0]
try:
    while $2: open('busy$1', 'w')
    print('end', file=open('outcome', 'w'))
except OSError: print('error', file=open('outcome', 'w'))"
    await '[ -e listening ]'
}
serve 9000 'client.send(bytes(65536))'
ssh -S shared -O forward -L ./near:127.0.0.1:9000 vole.roost
python3 -c 'import socket, time; s = socket.socket(socket.AF_UNIX); s.connect("near"); s.recv(1); time.sleep(2)'
await '[ -s outcome ]'
same "$(inside 'cat outcome')" error

# The connection breaks under uploads. None of them sees an end, and a job under nohup goes on.
mkfifo input{0..10}
upload() { { echo half >&0; ssh -S shared "${@:2}"; } <>"input$1" >/dev/null 2>&1 & }
serve 9001 'client.recv(9)'
upload 1 -W 127.0.0.1:9001 vole.roost
upload 2 vole.roost 'nohup sleep 777 >/dev/null 2>&1 & cat >new2 && touch installed'
upload 3 vole.roost 'timeout 999 sh -c "cat >new3 && touch installed"; true'
upload 4 vole.roost 'nohup sh -c "tee new4 >/dev/null && touch installed"'
upload 5 vole.roost 'cat | sudo su user -c "cat >new5 && touch installed"'
upload 6 vole.roost 'cat | nohup sh -c "tee new6 >/dev/null && touch installed"'
upload 7 vole.roost 'nohup sh -c "(touch new7; until [ -e go ]; do sleep 0.2; done) | wc >/dev/null; touch whole"; true'
inside 'echo "touch \$1; until [ -e go ]; do sleep 0.2; done; echo all" >dump'
upload 8 vole.roost 'nohup sh -c "sudo sh dump new8 | sort >whole8"; true'
upload 9 vole.roost 'nohup sh -c "timeout 999 sh dump new9 | sort >whole9"; true'
upload 0 vole.roost 'nohup sudo sh dump new0 | nohup sort >whole0'
upload 10 vole.roost 'exec &>/dev/null; trap "touch trapped; exit" HUP; x=$(touch new10; sleep 999)'
await '[ -e new10 -a -e new0 -a -s new5 -a -s new6 -a -e new7 -a -e new8 -a -e new9 ]'
# Unix sockets are forwarded both ways, to a program that only reads.
cat >sender.py <<'END'
import socket
(far := socket.socket(socket.AF_UNIX)).bind("far"), far.listen()
(near := socket.socket(socket.AF_UNIX)).connect("near-unix"), near.send(b"half")
(back := far.accept()[0]).send(b"half"), back.recv(1)
END
"$ROOST" exec vole --detach -- python3 -c 'import socket
(listener := socket.socket(socket.AF_UNIX)).bind("/tmp/in"), listener.listen(), open("listening-unix", "w")
ends = listener.accept()[0], socket.socket(socket.AF_UNIX)
ends[1].connect("/tmp/out"), [it.recv(9) for it in ends], open("busy-unix", "w")
def outcome(end):
    try: return end.recv(9)
    except ConnectionResetError: return "error"
print(*map(outcome, ends), file=open("outcome-unix", "w"))'
await '[ -e listening-unix ]'
ssh -S shared -O forward -L ./near-unix:/tmp/in -R "/tmp/out:./far" vole.roost
python3 sender.py >/dev/null 2>&1 &
await '[ -e busy-unix -a -e busy9001 -a -s new2 -a -s new3 -a -s new4 ] && pgrep -fx "sleep 777"'
trap - EXIT
kill -9 "$(ssh -S shared -O check vole.roost 2>&1 | tr -dc 0-9)"
await '[ -s outcome ] && ! pgrep -x cat'
same "$(inside 'cat outcome; pgrep -cfx "sleep 777"; pkill -x tee; test ! -e installed || echo installed')" $'error\n1'
inside 'touch go'
await '[ -e whole -a -e trapped -a -s whole0 -a -s whole8 -a -s whole9 -a -s outcome-unix ]'
same "$(inside 'cat outcome-unix')" 'error error'

# Only the spare server is left, and it has none of the machine's variables.
await '[ $(pgrep -cx guest-ssh) = 1 ]'
same "$(inside 'sudo cat /proc/$(pgrep -x guest-ssh)/environ | wc -c')" 0
