# Uses the machine vole with OpenSSH's tools, in an empty directory. $ROOST is the binary. See ssh.rs.
# shellcheck shell=bash disable=SC2016,SC2029,SC2032,SC2033
set -euo pipefail
trap 'echo "line $LINENO failed" >&2' ERR
same() { [[ $1 == "$2" ]] || ! echo "expected '$2', and got '$1'" >&2; }

# A user's own settings may have no newline at their end.
printf 'Host other\n    Port 2222' >config
"$ROOST" ssh-config >>config
ssh() { command ssh -F config "$@"; }

# Commands.
same "$("$ROOST" ssh vole -- 'echo $USER $PWD $E2B_SANDBOX_ID')" "user /home/user vole"
same "$("$ROOST" ssh root@vole id -u)" 0
same "$("$ROOST" ssh vole 'echo out; echo error >&2; exit 7' 2>errors || echo $?) $(cat errors)" $'out\n7 error'
same "$(ssh vole.roost 'kill -9 $$' || echo $?)" 255
[[ $(ssh nobody-at-all@vole.roost true 2>&1 || true) == *"no such user"* ]]
# An endless command is ended when its reader has gone, though its input is still open.
mkfifo input
same "$(ssh vole.roost 'yes; echo $? >status' <>input | head -n 1) $(ssh vole.roost cat status)" "y 141"
same "$(ssh -tt vole.roost yes <>input | head -n 1)" $'y\r'
# The spare server may be killed. Its end is awaited, since it would take a connection with it until then.
"$ROOST" exec vole -u root -- sh -c 'until pkill -x guest-ssh; do sleep 0.1; done; while pgrep -x -r R guest-ssh; do :; done'
head -c 12M /dev/urandom >large
ssh vole.roost cat <large >echoed
cmp large echoed

# A terminal, whose last output is not lost, and which a job in the background does not keep open.
same "$(ssh -tt vole.roost 'nohup sleep 600 >/dev/tty & test -t 0 && seq 20000' | tail -n 1)" $'20000\r'
[[ $(echo 'echo "is $0"; exit' | ssh -tt vole.roost) == *"is -bash"* ]]

# Files.
mkdir -p tree/empty
cp large "tree/a b"
touch -d 2001-02-03 tree/{1..250} tree/$'caf\xe9'
chmod 751 tree/1
scp -F config -rp tree vole.roost:
scp -F config -rp vole.roost:tree back
diff -r tree back
same "$(stat -c '%a %Y' back/1)" "$(stat -c '%a %Y' tree/1)"
echo short >short
scp -F config short "vole.roost:tree/a b"
sftp -F config -b - vole.roost <<<'cd tree
rename "a b" 2
ln -s 2 link
rm 3
rmdir empty
-put short /etc/short'
same "$(ssh vole.roost 'cat tree/link; stat -c %U tree/2; ls -d tree/3 tree/empty /etc/short 2>/dev/null')" $'short\nuser'
MODES=$(ssh vole.roost 'mkdir kinds; cd kinds; ln -s /etc a; mkfifo b; install -m 6745 /dev/null c; mkdir -m 1777 d; stat -c %A *')
same "$(sftp -F config -b - vole.roost <<<'@ls -l kinds' | cut -c -10)" "$MODES"
# These packets start SFTP, and open the file `lock` with the flags READ and CREAT.
printf '\0\0\0\5\1\0\0\0\3\0\0\0\25\3\0\0\0\0\0\0\0\4lock\0\0\0\11\0\0\0\0' | ssh -s vole.roost sftp >/dev/null
ssh vole.roost test -f lock

# git.
export GIT_SSH_COMMAND="ssh -F $PWD/config"
ssh vole.roost git init -q --bare -b main remote.git
git -C tree init -q -b main
git -C tree add .
git -C tree -c user.name=vole -c user.email=vole@localhost commit -qm first
git -C tree push -q vole.roost:remote.git main
git clone -q vole.roost:remote.git clone
cmp large "clone/a b"

# Several sessions on one connection, as an editor has. One that reads nothing holds no other up.
ssh -M -S shared -N vole.roost &
trap 'ssh -S shared -O exit vole.roost' EXIT
until [[ -S shared ]]; do sleep 0.1; done
ssh -S shared vole.roost 'touch deaf; until [ -e go ]; do sleep 0.1; done; wc -c' <large >count &
ssh -S shared vole.roost 'until [ -e deaf ]; do sleep 0.1; done; cat; touch go' <large >echoed
wait $!
cmp large echoed
same "$(cat count)" $((12 << 20))

# The key agent, asked for its keys.
ASK='import os, socket; s = socket.socket(socket.AF_UNIX); s.connect(os.environ["SSH_AUTH_SOCK"])
s.send(bytes([0, 0, 0, 1, 11])); print(s.recv(9, socket.MSG_WAITALL)[4])'
same "$(ssh-agent ssh -F config -A vole.roost python3 <<<"$ASK")" 12
