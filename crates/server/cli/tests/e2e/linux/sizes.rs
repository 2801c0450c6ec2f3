//! Several processors, and sizes that change at a boot.

use super::*;

/// The guest's processors, its memory in MiB and its root filesystem in GiB, as it sees them.
async fn sizes(lab: &Lab, name: &str) -> [u32; 3] {
    let script = "nproc; awk '/MemTotal/ { print int($2 / 1024) }' /proc/meminfo
        df --block-size=1G --output=size / | tail -1";
    let said = lab.sh(name, script).await;
    let sizes = said.split_whitespace().map(|size| size.parse().unwrap());
    Vec::from_iter(sizes).try_into().unwrap()
}

/// The processor time of each thread of a host's QEMUs, in ticks of 10 ms.
fn thread_ticks(lab: &Lab) -> Vec<u64> {
    let threads = |pid| std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let ticks = |thread: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(11)?.parse().ok()
    };
    qemus(lab, 0).into_iter().flat_map(threads).filter_map(ticks).collect()
}

#[tokio::test]
async fn each_processor_has_a_thread_of_its_own_and_works_on_after_a_pause_and_a_suspend() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", "--cpus 3").await;
    retried(async || client.wake("vole").await).await;
    lab.sh("vole", "echo kept >/dev/shm/file").await;
    client.suspend("vole").await.unwrap();
    client.wake("vole").await.unwrap();
    succeeds(&mut lab.cli("update vole --idle-timeout-ms 100")).await;
    until_paused(&client, "vole").await;
    succeeds(&mut lab.cli("update vole --idle-timeout-ms 0")).await;

    // This process was resumed and did not boot, so its threads have had little else to do.
    let spin = "for cpu in 0 1 2; do taskset -c $cpu sh -c 'while :; do :; done' & done; wait";
    succeeds(lab.cli("exec vole --detach -- sh -c").arg(spin)).await;
    let busy_threads = || thread_ticks(&lab).into_iter().filter(|&ticks| ticks > 150).count();
    until("three threads have worked", async || busy_threads() >= 3).await;
    assert_eq!(lab.sh("vole", "cat /dev/shm/file").await, "kept");
}

#[tokio::test]
async fn new_sizes_wait_for_a_boot_and_saved_memory_keeps_the_old_ones() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", "").await;
    lab.sh("vole", "echo kept | tee file /dev/shm/file").await;
    let (old, checkpoint) = (sizes(&lab, "vole").await, client.checkpoint("vole").await.unwrap());
    succeeds(&mut lab.cli("update vole --cpus 2 --memory-mib 512 --disk-mib 4096")).await;
    client.suspend("vole").await.unwrap();
    assert_eq!(lab.sh("vole", "cat /dev/shm/file").await, "kept");
    assert_eq!(sizes(&lab, "vole").await, old);

    succeeds(&mut lab.cli("reboot vole")).await;
    retried(async || client.wake("vole").await).await;
    let [cpus, memory_mib, disk_gib] = sizes(&lab, "vole").await;
    assert!((cpus, disk_gib) == (2, 4) && memory_mib > 400, "{cpus}, {memory_mib}, {disk_gib}");
    // The end of this file lies past the end of the old disk.
    lab.sh("vole", "fallocate --length 3G large; truncate --size -5 large; cat file >>large; sync")
        .await;
    client.suspend("vole").await.unwrap();
    let read = "echo 3 | sudo tee /proc/sys/vm/drop_caches >/dev/null; tail --bytes 5 large";
    assert_eq!(lab.sh("vole", read).await, "kept");

    client.restore("vole", &checkpoint).await.unwrap();
    assert_eq!(lab.sh("vole", "cat /dev/shm/file").await, "kept");
    assert_eq!(sizes(&lab, "vole").await, old);
}

#[tokio::test]
async fn the_largest_disks_boot_in_the_least_memory() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    client.create_volume("data", 1 << 20).await.unwrap();
    lab.create_linux("vole", "--volume data --disk-mib 1048576 --memory-mib 96").await;
    retried(async || client.wake("vole").await).await;
    let sizes_gib = lab.sh("vole", "df --block-size=1G --output=size / /volume | tail -2").await;
    let sizes_gib = sizes_gib.split_whitespace().map(|size| size.parse::<u32>().unwrap());
    assert_eq!(sizes_gib.filter(|&size| size > 1000).count(), 2);
}

#[tokio::test]
async fn memory_too_small_to_boot_is_refused() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let create = |memory_mib| {
        post("/v1/machines")
            .json(&json!({"name": "vole", "image": "base", "memory_mib": memory_mib}))
    };
    assert_eq!(refusal(client.call(&create(64)).await), 422);
    client.call(&create(96)).await.unwrap();
    for change in [json!({"memory_mib": 64}), json!({"cpus": 32})] {
        assert_eq!(refusal(client.call(&update("vole", change)).await), 422);
    }
    client.call(&update("vole", json!({"memory_mib": 128, "cpus": 32}))).await.unwrap();
}
