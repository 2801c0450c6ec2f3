//! Work that a guest and its QEMU are spared. These tests count it, and time nothing.

use std::time::Duration;

use super::*;

/// How often a process's first thread has gone to sleep.
fn sleeps(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
    line.unwrap().trim().parse().unwrap()
}

/// The interval timer alone would wake QEMU's main loop 36 times in every second.
#[tokio::test]
async fn an_idle_guest_seldom_wakes_its_qemu() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    let count = |pids: &[u32]| pids.iter().copied().map(sleeps).sum::<u64>();
    until("a second passes with few wake-ups", async || {
        let pids = qemus(&lab, 0);
        let before = count(&pids);
        tokio::time::sleep(Duration::from_secs(1)).await;
        count(&pids) - before < 25
    })
    .await;
}

#[tokio::test]
async fn a_guest_flushes_its_volume_and_not_its_root_disk() {
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", 64).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    let script = r#"flushes() { read -r _ _ _ _ _ _ _ _ _ _ _ _ _ _ _ count _ </sys/block/$1/stat; echo $count; }
        root=$(flushes vda) volume=$(flushes vdb)
        echo a >/tmp/file && echo a >/volume/file && sync /tmp/file /volume/file &&
        echo $(($(flushes vda) > root)) $(($(flushes vdb) > volume))"#;
    assert_eq!(lab.sh("vole", script).await, "0 1");
}
