//! The disk of a `roost bucket` is nearly full.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use roost_launcher::ProcessSpec;

use crate::harness::*;

/// H1440.
#[tokio::test]
async fn a_machine_can_be_deleted_though_another_program_has_nearly_filled_the_buckets_disk() {
    let dir = tempfile::tempdir().unwrap();
    let bucket = dir.path().join("bucket");
    let mount = r#"mkdir -p "$0" && mount -t tmpfs -o size=330m none "$0" && exec "$@""#;
    let prefix =
        ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, bucket.to_str().unwrap()];
    let process = ProcessSpec { prefix: prefix.map(String::from).into(), ..ProcessSpec::default() };
    let mut spec =
        FleetSpec::new(ROOST, 1).host_args(["--spare-guests", "1", "--cache-mib", "200"]);
    (spec.dir, spec.bucket) = (Some(dir.path().into()), BucketSpec::Local(process));
    let fleet = Fleet::start(spec).await.unwrap();
    let (client, pid) = (fleet.client(0), fleet.pid(Member::Bucket).unwrap());
    let disk = PathBuf::from(format!("/proc/{pid}/root{}", bucket.display()));
    let free = || rustix::fs::statvfs(&disk).map(|it| it.f_bavail * it.f_frsize).unwrap();

    // A copy of the fullest segment then needs more room than will be left.
    for seed in 0..30 {
        let name = format!("m{seed}");
        client.make(&name).await;
        client.fill(&name, Disk, 0..512, seed).await;
        client.suspend(&name).await.unwrap();
    }
    assert!(free() < 270 << 20, "{} MiB are free", free() >> 20);
    fs::write(disk.join("another-programs"), vec![0; free() as usize - (30 << 20)]).unwrap();

    let request = delete("/v1/machines/m1");
    let answer = tokio::time::timeout(Duration::from_secs(20), client.send(&request)).await;
    assert_eq!(answer.expect("the delete took too long").unwrap().status, 204);
}
