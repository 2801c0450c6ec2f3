//! The cache may be deleted or damaged at any time, and never costs a wrong byte or the host.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::harness::*;

const PAGES: std::ops::Range<u64> = 16..528;

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] })
        .filter(|path| path.is_file())
        .collect()
}

/// Harms each file of the cache in place, so that a host that has it open notices too.
fn harm_files(lab: &Lab, harm: impl Fn(&File)) {
    let files = files(&lab.cache_dir(0));
    assert!(!files.is_empty());
    for path in files {
        harm(&File::options().read(true).write(true).open(path).unwrap());
    }
}

/// Changes a byte in every 1,000 of the data, skipping the holes of a sparse file.
fn corrupt(file: &File) {
    let mut block = vec![0; 1 << 16];
    let mut offset = 0;
    while let Ok(start) = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(offset)) {
        let length = file.read_at(&mut block, start).unwrap();
        block[..length].iter_mut().step_by(1000).for_each(|byte| *byte ^= 0x55);
        file.write_all_at(&block[..length], start).unwrap();
        offset = start + length as u64;
    }
}

/// Harms the cache while a machine sleeps, and again while it runs with most pages untouched.
async fn survives(harm: impl Fn(&Lab)) {
    let lab = Lab::start(1).await;
    let (client, host) = (lab.client(0), lab.pid(0));
    client.make_with_volume("vole", "data").await;
    for (round, awake) in [(1, false), (2, true), (3, false)] {
        let spaces = [(Memory, 10 * round), (Disk, 10 * round + 1), (Volume, 10 * round + 2)];
        for (space, seed) in spaces {
            client.fill("vole", space, PAGES, seed).await;
        }
        client.suspend("vole").await.unwrap();
        if awake {
            client.wake("vole").await.unwrap();
        }
        harm(&lab);
        for (space, seed) in spaces {
            client.check("vole", space, PAGES, Some(seed)).await;
        }
    }
    assert_eq!(lab.pid(0), host);
}

#[tokio::test]
async fn a_cache_may_be_deleted_under_a_running_host() {
    survives(|lab| lab.wipe_cache(0).unwrap()).await;
}

#[tokio::test]
async fn deleting_a_cache_costs_a_running_guest_nothing_that_is_unsaved() {
    let lab = Lab::start(1).await;
    let (client, unsaved) = (lab.client(0), PAGES.end..2 * PAGES.end);
    client.make("vole").await;
    for space in [Memory, Disk] {
        client.fill("vole", space, PAGES, 1).await;
    }
    client.suspend("vole").await.unwrap();
    for space in [Memory, Disk] {
        client.fill("vole", space, unsaved.clone(), 2).await;
    }
    harm_files(&lab, |file| file.set_len(0).unwrap());
    lab.wipe_cache(0).unwrap();
    for _before_and_after_a_sleep in 0..2 {
        for space in [Memory, Disk] {
            client.check("vole", space, PAGES, Some(1)).await;
            client.check("vole", space, unsaved.clone(), Some(2)).await;
        }
        client.suspend("vole").await.unwrap();
    }
}

#[tokio::test]
async fn a_cache_may_be_corrupted_under_a_running_host() {
    survives(|lab| harm_files(lab, corrupt)).await;
}

#[tokio::test]
async fn a_cache_may_be_truncated_under_a_running_host() {
    survives(|lab| harm_files(lab, |file| file.set_len(1000).unwrap())).await;
}

#[tokio::test]
async fn a_host_starts_on_a_corrupted_cache() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    harm_files(&lab, corrupt);

    lab.restart(0).await.unwrap();
    assert_eq!(client.check_mark("vole", 1).await.wake(), Some(Wake::Cold));
}

#[tokio::test]
async fn a_host_starts_though_a_file_has_taken_its_caches_place() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    fs::remove_dir_all(lab.cache_dir(0)).unwrap();
    fs::write(lab.cache_dir(0), "not Roost's").unwrap();

    lab.restart(0).await.unwrap();
    client.check_mark("vole", 1).await;
    client.mark("vole", 2).await;
    client.suspend("vole").await.unwrap();
    client.check_mark("vole", 2).await;
    assert_eq!(fs::read(lab.cache_dir(0)).unwrap(), b"not Roost's");
}

#[tokio::test]
async fn a_cache_smaller_than_the_data_stays_within_its_bound() {
    use std::os::unix::fs::MetadataExt;
    let lab = Lab::with_flags(1, &["--cache-mib", "16"]).await;
    let client = lab.client(0);
    let names = ["a", "b", "c", "d"];
    for (seed, name) in (0..).zip(names) {
        client.make(name).await;
        client.fill(name, Memory, 16..3016, seed).await;
        client.suspend(name).await.unwrap();
    }
    for (seed, name) in (0..).zip(names) {
        client.check(name, Memory, 16..3016, Some(seed)).await;
    }
    let blocks = |path: &PathBuf| path.metadata().map_or(0, |found| found.blocks());
    let used_bytes = 512 * files(&lab.cache_dir(0)).iter().map(blocks).sum::<u64>();
    assert!(used_bytes <= 18 << 20, "{used_bytes}");
}

#[tokio::test]
async fn a_host_keeps_no_file_outside_its_cache() {
    let lab = Lab::start(0).await;
    let elsewhere = tempfile::TempDir::new().unwrap();
    let path = elsewhere.path().to_str().unwrap();
    let mut host = HostSpec::default();
    host.process.prefix = ["env", "--chdir", path].map(String::from).to_vec();
    host.process.env = ["HOME", "TMPDIR"].map(|name| (name.into(), path.into())).to_vec();
    let client = lab.client(lab.add_host(host).await.unwrap());
    client.make("vole").await;
    client.mark("vole", 1).await;
    client.checkpoint("vole").await.unwrap();

    assert_eq!(fs::read_dir(path).unwrap().count(), 0);
    let descriptors = fs::read_dir(format!("/proc/{}/fd", lab.pid(0).unwrap())).unwrap();
    for file in descriptors.filter_map(|descriptor| fs::read_link(descriptor.ok()?.path()).ok()) {
        let allowed = [lab.cache_dir(0), lab.log_path(0), "/proc".into()];
        assert!(!file.is_file() || allowed.iter().any(|place| file.starts_with(place)), "{file:?}");
    }
}

#[tokio::test]
async fn a_host_leaves_alone_the_files_that_it_did_not_make() {
    let lab = Lab::start(1).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    lab.wipe_cache(0).unwrap();
    let dir = lab.cache_dir(0);
    fs::create_dir_all(dir.join("chunks")).unwrap();
    let theirs = ["chunks/thesis.tex", "notes", "roost-chunks-of-mine"].map(|name| dir.join(name));
    theirs.iter().for_each(|path| fs::write(path, "not Roost's").unwrap());

    for seed in 1..=2 {
        lab.restart(0).await.unwrap();
        let (client, name) = (lab.client(0), format!("vole-{seed}"));
        client.make(&name).await;
        client.mark(&name, seed).await;
        client.suspend(&name).await.unwrap();
        assert_eq!(client.check_mark(&name, seed).await.wake(), Some(Wake::Warm));
        lab.kill(0).await;
    }
    theirs.iter().for_each(|path| assert_eq!(fs::read(path).unwrap(), b"not Roost's"));
    assert_eq!(files(&dir).len(), theirs.len() + 1, "a dead host's file was not removed");
}

#[tokio::test]
async fn a_host_finds_its_cache_after_a_restart_and_after_a_crash() {
    // A crowded computer's disk may be late, and would then not have been given the pages.
    let (in_memory, lab) = (tempfile::tempdir_in("/dev/shm").unwrap(), Lab::start(0).await);
    fs::create_dir_all(lab.cache_dir(0).parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&in_memory, lab.cache_dir(0)).unwrap();
    lab.add_host(HostSpec::default()).await.unwrap();
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    lab.restart(0).await.unwrap();
    assert_eq!(lab.client(0).check_mark("vole", 1).await.wake(), Some(Wake::Warm));

    lab.client(0).mark("vole", 2).await;
    lab.client(0).suspend("vole").await.unwrap();
    lab.kill(0).await;
    lab.restart(0).await.unwrap();
    assert_eq!(lab.client(0).check_mark("vole", 2).await.wake(), Some(Wake::Warm));
}

#[tokio::test]
async fn by_default_a_cache_leaves_half_of_its_disk_free_and_shrinks_when_others_fill_that() {
    let lab = Lab::start(0).await;
    let dir = lab.cache_dir(0);
    let mount = r#"mkdir -p "$0" && mount -t tmpfs -o size=100m none "$0" && exec "$@""#;
    let prefix =
        ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, dir.to_str().unwrap()];
    let mut host = HostSpec::default();
    host.process.prefix = prefix.map(String::from).to_vec();
    let client = lab.client(lab.add_host(host).await.unwrap());
    let disk = PathBuf::from(format!("/proc/{}/root{}", lab.pid(0).unwrap(), dir.display()));
    let free_mib =
        || rustix::fs::statvfs(&disk).map(|it| (it.f_bavail * it.f_frsize) >> 20).unwrap();

    let names = ["a", "b", "c", "d"];
    for (seed, name) in (0..).zip(names) {
        client.make(name).await;
        client.fill(name, Memory, 16..4016, seed).await;
        client.suspend(name).await.unwrap();
    }
    assert!((53..=56).contains(&free_mib()), "{} MiB are free", free_mib());

    fs::write(disk.join("not-roosts"), vec![1; 50 << 20]).unwrap();
    until("the cache has shrunk", async || free_mib() >= 29).await;
    for (seed, name) in (0..).zip(names) {
        client.check(name, Memory, 16..4016, Some(seed)).await;
    }
}

#[tokio::test]
async fn a_cache_forgets_a_deleted_machine_though_its_filesystem_punches_no_holes() {
    let lab = Lab::with_flags(0, &["--cache-mib", "16", "--cache-keep-s", "30"]).await;
    let dir = lab.cache_dir(0);
    let mount = r#"mkdir -p "$0" && mount -t ramfs none "$0" && exec "$@""#;
    let prefix =
        ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, dir.to_str().unwrap()];
    let mut host = HostSpec::default();
    host.process.prefix = prefix.map(String::from).to_vec();
    let client = lab.client(lab.add_host(host).await.unwrap());
    let disk = PathBuf::from(format!("/proc/{}/root{}", lab.pid(0).unwrap(), dir.display()));

    client.make("vole").await;
    client.fill("vole", Disk, 100..101, 1).await;
    let page = client.get_pages("vole", Disk, 100, 1).await.unwrap().body;
    let has_page = |path| fs::read(path).unwrap().chunks(page.len()).any(|it| *it == page[..]);
    let is_kept = || files(&disk).into_iter().any(has_page);
    client.suspend("vole").await.unwrap();
    until("the page is cached", async || is_kept()).await;
    client.delete("vole").await.unwrap();
    until("the page is erased", async || !is_kept()).await;
}
