//! Commands that use up what a guest has: memory, processes, descriptors and space.

use super::*;

/// Sixty Pythons, which need about twice the guest's memory. Each leaves its session, as a daemon
/// does, and the script ends when each has either started or died.
const PYTHONS: &str = r#"for n in $(seq 60); do setsid python3 -c '
import os, time
ballast = os.urandom(1024) * 4096
os.close(1)
while True: time.sleep(1)' 2>/dev/null & done | cat"#;

/// Forks for ever, and ends its script once a fork has been refused.
const FORK_BOMB: &str = r#"(setsid perl -e '
while (1) { defined fork or close STDOUT, select undef, undef, undef, 0.2 }' 2>/dev/null &) | cat"#;

/// Fills loopback connections that nobody reads until it is killed. It stays smaller than the
/// server, since its memory is all the kernel's. The file takes half of the memory, to shorten the
/// test.
const UNREAD_SOCKETS: &str = r#"head -c 80M /dev/zero >/dev/shm/ballast; ulimit -n 65536
python3 -c '
import socket
listener, data = socket.create_server(("127.0.0.1", 1998)), bytes(1 << 20)
while True:
    client = socket.socket()
    client.connect(("127.0.0.1", 1998))
    for end in client, listener.accept()[0]:
        end.send(data, socket.MSG_DONTWAIT)
        end.detach()'
test $? = 137"#;

/// Checks that commands run in `vole`, also after a suspend and in a fork, and that nothing
/// crashed.
async fn assert_reachable(lab: &Lab) {
    let client = lab.client(0);
    // The pipeline needs processes of its own.
    let check = async |name| assert_eq!(lab.sh(name, "echo alive | cat").await, "alive");
    check("vole").await;
    client.suspend("vole").await.unwrap();
    check("vole").await;
    succeeds(&mut lab.cli("fork vole child")).await;
    check("child").await;
    assert_eq!(client.machine("vole").await.unwrap().epoch, 1);
}

async fn survives(script: &str) {
    let lab = Lab::with_linux(1).await;
    start_counter(&lab, "vole", "").await;
    let (before, _) = ask(&lab.client(0), "vole", Method::POST).await;
    lab.sh("vole", script).await;
    assert_reachable(&lab).await;
    // The server is the largest process, but another command is to blame.
    for name in ["vole", "child"] {
        let (after, _) = ask(&lab.client(0), name, Method::GET).await;
        assert_eq!((after.count, &after.identity), (1, &before.identity));
    }
}

#[tokio::test]
async fn many_small_programs_that_need_too_much_memory_leave_a_machine_reachable() {
    survives(PYTHONS).await;
}

#[tokio::test]
async fn a_fork_bomb_leaves_a_machine_reachable() {
    survives(FORK_BOMB).await;
}

#[tokio::test]
async fn unread_sockets_leave_a_machine_reachable() {
    survives(UNREAD_SOCKETS).await;
}

#[tokio::test]
async fn full_filesystems_leave_a_machine_reachable() {
    let fill = "for at in /dev/shm /run /dev; do cat /dev/zero >$at/full; done
        fallocate --length 10G /full; cat /dev/zero >/rest; true";
    survives(&format!("sudo sh -c '{fill}'")).await;
}

#[tokio::test]
async fn commands_that_hoard_descriptors_leave_a_machine_reachable() {
    // These take every open file that the kernel allows by default.
    let hoard = r#"for n in $(seq 8); do (ulimit -n 4096; exec perl -e '
        use POSIX; while (1) { POSIX::open "/dev/null" or close STDOUT, sleep 1 }') &
        done 2>/dev/null | cat"#;
    survives(hoard).await;
}

#[tokio::test]
async fn only_the_agent_is_protected_and_it_comes_back_if_it_is_killed() {
    let lab = Lab::with_linux(1).await;
    // With more memory than its image, the machine boots.
    lab.create_linux("vole", "--memory-mib 300").await;
    retried(async || lab.client(0).wake("vole").await).await;
    let report = "cat /proc/$PPID/oom_score_adj /proc/self/oom_score_adj; ulimit -n
        awk '/^Max open files/ { print ($4 > 4096) }' /proc/$PPID/limits";
    assert_eq!(lab.sh("vole", report).await, "-999\n0\n1024\n1");

    lab.sh("vole", "setsid sleep 1000 >&- 2>&- & echo $! >daemon").await;
    let mut kill = lab.cli("exec vole --user root -- sh -c");
    kill.arg("kill -9 $PPID").output().await.unwrap();
    assert_eq!(lab.sh("vole", report).await, "-999\n0\n1024\n1");
    // Only the daemon's cgroup and this command's are left.
    let cgroups = "kill -0 $(cat daemon) && ls -d /sys/fs/cgroup/machine/commands/*/ | wc -l";
    assert_eq!(lab.sh("vole", cgroups).await, "2");
}
