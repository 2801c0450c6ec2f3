# Kills the cgroup of the process $1 if that still runs after $2 seconds, for an agent that cannot. An image
# may have no other program, so this uses only what bash has built in.
# shellcheck shell=bash
cd "/proc/$1" || exit
[[ $(<cgroup) =~ 0::(/machine/commands/[0-9]+) ]] || exit
# The directory is held open, since a later command may get its name.
exec 3<"/sys/fs/cgroup${BASH_REMATCH[1]}" 4<> <(:) || exit
# Waits are counted, since a wake sets the clock forward.
for ((waits = 0; $2 > 0 && waits <= $2; waits++)); do
    read -rt 1 -u 4
    [[ -e cgroup ]] || exit
done
echo 1 >/proc/self/fd/3/cgroup.kill || exit
for _ in {1..40}; do
    [[ $(</proc/self/fd/3/cgroup.events) == *'populated 1'* ]] || exit 0
    read -rt 0.05 -u 4
done
