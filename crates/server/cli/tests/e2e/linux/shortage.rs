//! A host whose guests use up a real limit on its memory.

mod delegated;

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use super::*;

/// About the least that a host for Linux guests would be given. Most of it is taken beforehand, so that
/// a few small guests use up the rest.
const LIMIT_MIB: u32 = 2048;
const TAKEN_MIB: u32 = 1450;

/// A control group with a limit on its memory, below the one that the test is in.
struct Group(PathBuf);

impl Group {
    fn new() -> Self {
        let own = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = own.lines().find_map(|line| line.strip_prefix("0::")).unwrap();
        let path = PathBuf::from(format!("/sys/fs/cgroup{own}/roost-{}", std::process::id()));
        let controllers = fs::read_to_string(path.with_file_name("cgroup.subtree_control"));
        assert!(controllers.is_ok_and(|it| it.contains("memory")), "run `scripts/test kvm` here");
        fs::create_dir(&path).unwrap();
        let group = Self(path);
        fs::write(group.0.join("memory.max"), format!("{LIMIT_MIB}M")).unwrap();
        group
    }

    /// A host that starts in the group, and whose paused guests have no other limit.
    fn host(&self, accel: &str) -> HostSpec {
        let enter = format!(
            "echo $$ >{}/cgroup.procs && exec 9>/dev/shm/roost-$$ && rm /dev/shm/roost-$$ &&
             fallocate --length {TAKEN_MIB}M /proc/self/fd/9 && exec \"$@\"",
            self.0.display()
        );
        let mut host = HostSpec::default();
        host.process.prefix = ["/bin/sh", "-c", &enter, "sh"].map(String::from).into();
        host.process.args = vec![format!("--accel={accel}"), "--paused-mib=1000000".into()];
        host
    }

    /// What it has that the kernel cannot take back.
    fn used_mib(&self) -> u64 {
        let stat = fs::read_to_string(self.0.join("memory.stat")).unwrap();
        let counts = stat.lines().filter_map(|line| line.split_once(' '));
        let used = counts.filter(|(name, _)| ["anon", "shmem", "kernel"].contains(name));
        used.map(|(_, bytes)| bytes.parse::<u64>().unwrap()).sum::<u64>() >> 20
    }

    /// The same, once the host has given back the buffers of its last commit.
    async fn settled_mib(&self) -> u64 {
        let mut least = u64::MAX;
        for _ in 0..15 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            least = least.min(self.used_mib());
        }
        least
    }

    fn has_killed(&self) -> bool {
        !fs::read_to_string(self.0.join("memory.events")).unwrap().contains("oom_kill 0\n")
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let _ = fs::write(self.0.join("cgroup.kill"), "1");
        while fs::remove_dir(&self.0).is_err_and(|it| it.kind() == std::io::ErrorKind::ResourceBusy)
        {
            std::thread::yield_now();
        }
    }
}

/// Has a machine take 16 MiB more, and remember its name.
async fn use_memory(lab: &Lab, name: &str) {
    let fill = "dd if=/dev/zero of=/dev/shm/zeros bs=1M count=16";
    lab.sh(name, &format!("{fill}; echo {name} >/dev/shm/name")).await;
}

#[tokio::test]
async fn a_host_evicts_paused_guests_and_then_refuses_wakes_and_the_kernel_kills_nothing() {
    let accel = std::env::var("ROOST_TEST_ACCEL").unwrap_or("tcg".into());
    let (group, lab) = (Group::new(), Lab::start(0).await);
    import_small_image(&lab, &format!("--accel {accel}")).await;
    let client = lab.client(lab.add_host(group.host(&accel)).await.unwrap());
    let mut names = Vec::new();
    for name in ["first", "second"].map(String::from) {
        lab.create_linux(&name, "").await;
        use_memory(&lab, &name).await;
        client.call(&update(&name, json!({"idle_timeout_ms": 100}))).await.unwrap();
        until_paused(&client, &name).await;
        names.push(name);
    }

    // The rest never sleep.
    let refused = loop {
        assert!(names.len() < 30, "no wake was refused");
        let name = format!("vole-{}", names.len());
        lab.create_linux(&name, "").await;
        let Err(CallError::Refused(answer)) = client.wake(&name).await else {
            use_memory(&lab, &name).await;
            names.push(name);
            continue;
        };
        assert_eq!((error_status(&answer), answer.error_code()), (503, Some("overloaded")));
        break name;
    };
    assert_eq!(lab.total("roost_paused_guests_evicted_total").await, 2.0);
    assert_eq!(lab.total("roost_machines_paused").await, 0.0);

    // Every machine has all that it had, and each that sleeps makes room for the next.
    for name in names.iter().rev() {
        retried(async || client.wake(name).await).await;
        assert_eq!(lab.sh(name, "cat /dev/shm/name").await, *name);
        assert_eq!(client.suspend(name).await.unwrap().epoch(), Some(1));
    }
    retried(async || client.wake(&refused).await).await;
    assert!(!group.has_killed());
}

/// L1057. The neighbour is the larger, so it is the one that the kernel would kill.
#[tokio::test]
async fn a_guest_that_grows_past_its_hosts_memory_is_put_to_sleep_and_its_neighbour_runs_on() {
    let accel = std::env::var("ROOST_TEST_ACCEL").unwrap_or("tcg".into());
    let (group, lab) = (Group::new(), Lab::start(0).await);
    import_small_image(&lab, &format!("--accel {accel}")).await;
    let limit = |mib: u64| fs::write(group.0.join("memory.max"), format!("{mib}M")).unwrap();
    let roomy_mib = u64::from(LIMIT_MIB) + 600;
    limit(roomy_mib);
    let client = lab.client(lab.add_host(group.host(&accel)).await.unwrap());
    for name in ["neighbour", "grower"] {
        lab.create_linux(name, "--memory-mib 768").await;
        retried(async || client.wake(name).await).await;
        lab.sh(name, &format!("echo {name} >/dev/shm/name")).await;
    }
    lab.sh("neighbour", "dd if=/dev/zero of=/dev/shm/zeros bs=1M count=250").await;
    for name in ["neighbour", "grower"] {
        retried(async || client.flush(name).await).await;
    }
    // The grower has 100 MiB before the reserve, and wants 350 that do not compress.
    let used_mib = group.settled_mib().await;
    limit(used_mib + used_mib / 15 + 100);
    let deadline = Instant::now() + Duration::from_secs(150);
    let wait = async |what: &str| {
        assert!(Instant::now() < deadline, "the grower was never {what}");
        tokio::time::sleep(Duration::from_millis(500)).await;
    };
    let grow = "dd if=/dev/urandom of=/dev/shm/noise bs=1M count=350 && echo grown >/dev/shm/name";
    succeeds(lab.cli("exec grower --detach -- sh -c").arg(grow)).await;
    while lab.total_so_far("roost_machines_shed_total").await == 0.0 {
        assert!(!group.has_killed(), "the kernel has killed a guest");
        assert_eq!(lab.sh("neighbour", "cat /dev/shm/name").await, "neighbour");
        wait("put to sleep").await;
    }
    let was_halted = async |name| succeeds(lab.cli("logs").arg(name)).await.contains("halted");
    assert_eq!([was_halted("grower").await, was_halted("neighbour").await], [true, false]);
    let Err(CallError::Refused(answer)) = client.wake("grower").await else { panic!("it woke") };
    assert_eq!((error_status(&answer), answer.error_code()), (503, Some("overloaded")));
    assert_eq!(lab.sh("neighbour", "cat /dev/shm/name").await, "neighbour");

    // Once there is room, its program goes on from where it was.
    limit(roomy_mib + 100);
    retried(async || client.wake("grower").await).await;
    while lab.sh("grower", "cat /dev/shm/name").await != "grown" {
        wait("done").await;
    }
    for name in ["neighbour", "grower"] {
        assert_eq!(client.machine(name).await.unwrap().epoch, 1);
    }
    assert!(!group.has_killed());
}
