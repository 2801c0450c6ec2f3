//! `reboot`, on guests that are well and on guests that run nothing any more.

use std::time::Duration;

use super::*;

async fn start_with_volume(lab: &Lab) {
    succeeds(&mut lab.cli("volume create data --size-mib 32")).await;
    lab.create_linux("vole", "--volume data").await;
    retried(async || lab.client(0).wake("vole").await).await;
}

/// Reboots `vole`, and checks that it has a new epoch, fresh memory, and `word` on both disks.
async fn reboot_keeps(lab: &Lab, query: &str, word: &str) {
    let client = lab.client(0);
    let epoch = client.machine("vole").await.unwrap().epoch;
    let answer = client.call(&post(format!("/v1/machines/vole/reboot{query}"))).await.unwrap();
    assert!(answer.epoch().unwrap() > epoch);
    retried(async || client.wake("vole").await).await;
    let kept = lab.sh("vole", "cat file /volume/file; ls /dev/shm").await;
    assert_eq!(kept, format!("{word}\n{word}"));
}

/// Writes `word` everywhere. Then a process takes the processor from all others, init included.
async fn write_and_wedge(lab: &Lab, word: &str) {
    lab.sh("vole", &format!("echo {word} | tee file /volume/file /dev/shm/file; sync")).await;
    let mut spin = lab.cli("exec vole --user root --detach -- sh -c");
    succeeds(spin.arg("sleep 1; exec chrt --fifo 99 sh -c 'while :; do :; done'")).await;
    let client = lab.client(0).with_timeout(Duration::from_secs(3));
    let request = get("/files?path=/proc/uptime").header("e2b-sandbox-id", "vole");
    let request = request.header("x-access-token", lab.spec().token.clone());
    until("its agent no longer answers", async || client.send(&request).await.is_err()).await;
}

#[tokio::test]
async fn a_debugger_that_dies_while_it_steps_through_init_does_not_crash_the_guest() {
    let lab = Lab::with_linux(1).await;
    start_with_volume(&lab).await;
    let debugger = "
import ctypes, os
ptrace = ctypes.CDLL(None).ptrace
for thread in map(int, os.listdir('/proc/1/task')):
    if os.sched_getscheduler(thread) == os.SCHED_OTHER:
        for request in 0x4206, 0x4207, 9:  # Seize, interrupt and step.
            if request == 9:
                os.waitpid(thread, 0x40000000)
            assert ptrace(request, thread, None, None) == 0
";
    let boot = lab.sh("vole", "cat /proc/sys/kernel/random/boot_id").await;
    succeeds(lab.cli("exec vole --user root -- python3 -c").arg(debugger)).await;
    let flushed = lab.client(0).call(&post("/v1/machines/vole/flush")).await.unwrap();
    assert_eq!(flushed.json::<Value>().unwrap()["went_back_unix_ms"], Value::Null);
    assert_eq!(lab.sh("vole", "cat /proc/sys/kernel/random/boot_id").await, boot);
}

/// Each boot draws among four million, so this fails by chance once in a million runs.
#[tokio::test]
async fn a_boot_does_not_count_process_ids_from_the_start() {
    let lab = Lab::with_linux(1).await;
    start_with_volume(&lab).await;
    let mut ids = Vec::new();
    for _ in 0..2 {
        succeeds(&mut lab.cli("reboot vole")).await;
        ids.push(lab.sh("vole", "echo $$").await.parse::<u32>().unwrap());
    }
    assert!(ids.iter().any(|id| *id > 4000), "{ids:?}");
}

#[tokio::test]
async fn a_wedged_machine_is_revived_with_its_disks_but_only_by_force() {
    let lab = Lab::with_linux(2).await;
    start_with_volume(&lab).await;
    write_and_wedge(&lab, "running").await;
    let unforced = lab.client(0).with_timeout(TEST_TIMEOUT);
    let refused = unforced.send(&post("/v1/machines/vole/reboot?force=false")).await.unwrap();
    assert_eq!((refused.status.as_u16(), refused.header("roost-error")), (503, Some("unsynced")));
    reboot_keeps(&lab, "?force=true", "running").await;

    // A move takes the guest as it is, so its next wake waits for an init that never answers.
    write_and_wedge(&lab, "waking").await;
    let from = lab.client(0).machine("vole").await.unwrap().host.unwrap();
    lab.client(0).drain(&from).await.unwrap();
    until_moved(&lab.client(0), "vole", &from).await;
    let impatient = lab.client(0).with_timeout(Duration::from_secs(2));
    assert!(impatient.wake("vole").await.is_err());
    reboot_keeps(&lab, "?force=true", "waking").await;
}

#[tokio::test]
async fn what_a_healthy_guest_has_not_synced_is_kept_and_a_full_disk_boots() {
    let lab = Lab::with_linux(1).await;
    start_with_volume(&lab).await;
    let fill =
        "echo old >file; sudo fallocate --length 10G /full; sudo sh -c 'cat /dev/zero >/rest'
        sync; echo 0 | sudo tee /proc/sys/vm/dirty_writeback_centisecs";
    lab.sh("vole", fill).await;
    lab.sh("vole", "echo new 1<>file; echo new | tee /volume/file /dev/shm/file").await;
    reboot_keeps(&lab, "", "new").await;
}

/// The first fork resumes its parent's memory, and the second boots.
#[tokio::test]
async fn forks_have_their_own_names_in_a_hosts_file_that_an_editor_has_replaced() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "sudo sed -i '$a 127.0.0.9 mine' /etc/hosts && test ! -L /etc/hosts").await;
    succeeds(&mut lab.cli("fork vole wren")).await;
    lab.sh("wren", "true").await;
    succeeds(&mut lab.cli("reboot wren")).await;
    succeeds(&mut lab.cli("fork wren mole")).await;
    for name in ["vole", "wren", "mole"] {
        let hosts = format!("127.0.0.1 localhost {name}\n127.0.0.9 mine");
        assert_eq!(lab.sh(name, "cat /etc/hosts").await, hosts);
    }
}

/// L1893. The program counts on its console only what it has written, and never syncs.
#[tokio::test]
async fn a_sleeping_disk_has_what_a_program_wrote_until_its_last_moment() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let counter = "n=0; while :; do n=$((n+1)); echo $n >>count; echo wrote $n.; done";
    succeeds(lab.cli("service set vole").arg(format!("[ -e count ] && exit; {counter}"))).await;
    let (client, metric) = (lab.client(0), "roost_linux_saves_with_cached_files_total");
    let unemptied = async || client.metrics().await.unwrap().sum(metric, "").unwrap_or(0.0);
    // The second round shows that the program is thawed.
    for _ in 0..2 {
        let before = last_told(&lab).await;
        retried(async || client.wake("vole").await).await;
        until("it counts", async || last_told(&lab).await > before).await;
        // On a busy computer a sync may be too slow to be waited for.
        let is_saved_with_empty_cache = async || {
            retried(async || client.wake("vole").await).await;
            let before = unemptied().await;
            retried(async || client.suspend("vole").await).await;
            unemptied().await == before
        };
        until("it is saved with an empty cache", is_saved_with_empty_cache).await;
    }
    let told = last_told(&lab).await.unwrap();
    succeeds(&mut lab.cli("reboot vole")).await;
    retried(async || client.wake("vole").await).await;
    let kept: usize = lab.sh("vole", "wc -l <count").await.parse().unwrap();
    assert!(kept >= told, "it has {kept} of {told} lines");
}

async fn last_told(lab: &Lab) -> Option<usize> {
    let console = succeeds(&mut lab.cli("logs vole")).await;
    console.rsplit("wrote ").find_map(|it| it.split_once('.')?.0.parse().ok())
}

/// The program counts on its console only what it has written, and never syncs.
#[tokio::test]
async fn a_reboot_keeps_what_a_program_writes_until_its_last_moment() {
    let lab = Lab::with_linux(1).await;
    start_with_volume(&lab).await;
    let counter = "n=0; while :; do n=$((n+1)); echo $n >>count; echo $n >>/volume/count
        echo wrote $n.; done";
    succeeds(lab.cli("service set vole").arg(format!("[ -e count ] && exit; {counter}"))).await;
    until("it counts", async || last_told(&lab).await.is_some()).await;
    succeeds(&mut lab.cli("reboot vole")).await;
    let told = last_told(&lab).await.unwrap();
    retried(async || lab.client(0).wake("vole").await).await;
    for file in ["count", "/volume/count"] {
        let kept: usize = lab.sh("vole", &format!("wc -l <{file}")).await.parse().unwrap();
        assert!(kept >= told, "{file} has {kept} of {told} lines");
    }
}

#[tokio::test]
async fn machines_that_boot_from_one_snapshot_have_their_own_disks_clocks_and_randomness() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let mut randoms = std::collections::BTreeSet::new();
    for (name, mib) in [("one", 32), ("two", 48), ("three", 64)] {
        client.create_volume(name, mib).await.unwrap();
        lab.create_linux(name, &format!("--volume {name} --disk-mib {}", 2048 + mib)).await;
        let began = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        retried(async || client.wake(name).await).await;
        // The volume's filesystem is made by the first program that init runs.
        let script = "cat /sys/block/vd[ab]/size /proc/sys/kernel/random/boot_id; \
            sudo od -An -j1128 -N16 -tx8 /dev/vdb; sudo od -An -j1288 -N4 -tu4 /dev/vdb";
        let said = lab.sh(name, script).await;
        let [disk, volume, boot_id, uuid, made] =
            said.lines().map(str::trim).collect::<Vec<_>>()[..]
        else {
            panic!("{said}")
        };
        assert_eq!([disk, volume], [2016 + mib, mib].map(|mib| (mib * 2048).to_string()));
        assert!(randoms.insert(boot_id.to_owned()) && randoms.insert(uuid.to_owned()));
        assert!(made.parse::<u64>().unwrap() >= began, "{made}, {began}");
        lab.sh(name, "echo kept >/dev/shm/file").await;
        client.suspend(name).await.unwrap();
    }
    assert!(lab.total("roost_linux_snapshot_boots_total").await >= 2.0);
    lab.replace_every_host().await;
    retried(async || lab.client(0).wake("three").await).await;
    assert_eq!(lab.sh("three", "cat /dev/shm/file").await, "kept");
}

/// The guest's sync waits for the volume, and so never gets to the root disk.
#[tokio::test]
async fn a_guest_whose_volume_is_held_up_is_neither_saved_nor_rebooted_without_its_files() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    start_with_volume(&lab).await;
    lab.sh("vole", "echo 0 | sudo tee /proc/sys/vm/dirty_writeback_centisecs; sync").await;
    let hold = lab.tap.hold_writes("volumes/", Stage::Request);
    lab.sh("vole", "echo precious | tee /volume/file file").await;
    let (checkpoint, ()) = tokio::join!(client.checkpoint("vole"), async {
        hold.caught_one().await;
        assert_eq!(lab.sh("vole", "cat file").await, "precious");
    });
    assert_eq!(refusal(checkpoint), 503);
    assert_eq!(refusal(client.call(&post("/v1/machines/vole/reboot")).await), 503);
    lab.tap.stop_catching();
    hold.release().await;
    retried(async || client.suspend("vole").await).await;
    reboot_keeps(&lab, "", "precious").await;
}
