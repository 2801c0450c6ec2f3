//! Commands that use up what a guest has: memory, processes, descriptors and space.

use futures::future::join_all;
use roost_agent::protocol::Blob;
use serde_json::json;

use super::working::{Talk, script};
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

/// Holds nearly all that commands may have: init kills at eleven twelfths of their limit. It counts its
/// input once it has been told to.
const LARGE_PROGRAM: &str = r#"exec python3 -c '
import os, sys, time
limit = int(open("/sys/fs/cgroup/machine/commands/memory.max").read())
held = b"x" * (limit * 11 // 12 - (9 << 20))
print(os.getpid(), flush=True)
while not os.path.exists("go"): time.sleep(0.5)
print(sum(map(len, iter(lambda: os.read(0, 1 << 16), b""))))'"#;

#[tokio::test]
async fn hundreds_of_calls_on_the_agent_and_a_huge_one_leave_a_program_its_memory() {
    const PIECE_BYTES: usize = 50_000;
    const HUGE_BYTES: usize = 11 << 20;
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let mut program = Talk::start(script(&lab, "", LARGE_PROGRAM));
    let pid: u32 = program.hear().await.unwrap().parse().unwrap();
    let client = lab.client(0).with_timeout(4 * TEST_TIMEOUT);
    let send = async |request: Request| retried(async || client.call(&request).await).await;
    let at = |path: &str| Request::machine("49983-vole", Method::POST, path);
    let input = |bytes| {
        let message = json!({"process": {"pid": pid}, "input": {"stdin": Blob(vec![0; bytes])}});
        send(at("/process.Process/SendInput").json(&message))
    };
    let upload = |name: String| send(at(&format!("/files?path={name}")).body(vec![0; PIECE_BYTES]));
    // The input is unread for as long as the uploads last.
    let uploads = async {
        join_all((0..128).map(|number| upload(number.to_string()))).await;
        upload("go".into()).await
    };
    tokio::join!(join_all((0..256).map(|_| input(PIECE_BYTES))), uploads);
    input(HUGE_BYTES).await;
    program.child.stdin = None;
    assert_eq!(program.hear().await, Some((256 * PIECE_BYTES + HUGE_BYTES).to_string()));
}

#[tokio::test]
async fn many_watchers_of_a_busy_directory_leave_a_program_its_memory() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "mkdir watched").await;
    let mut program = Talk::start(script(&lab, "", LARGE_PROGRAM));
    program.hear().await.unwrap();
    let watch =
        Request::machine("49983-vole", Method::POST, "/filesystem.Filesystem/CreateWatcher");
    let watch = watch.json(&json!({"path": "watched"}));
    for _ in 0..64 {
        retried(async || lab.client(0).call(&watch).await).await;
    }
    lab.sh("vole", "seq -f watched/%0240g 1500 | xargs touch; touch go").await;
    program.child.stdin = None;
    assert_eq!(program.hear().await.as_deref(), Some("0"));
}

#[tokio::test]
async fn the_agent_does_not_keep_long_arguments_in_memory() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    for _ in 0..16 {
        succeeds(script(&lab, "", "true").args(vec!["x".repeat(100_000); 10])).await;
    }
    let heap = "sed -n 's/^anon //p' /sys/fs/cgroup/machine/agent/memory.stat";
    let bytes: u64 = lab.sh("vole", heap).await.parse().unwrap();
    assert!(bytes < 10 << 20, "the agent keeps {bytes} bytes");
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
