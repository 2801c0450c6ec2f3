//! An internet for guests, in network namespaces of the test's own.

use std::fs;

use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::*;

/// Runs the present test again in namespaces of its own, and says whether this is that run. Its hosts
/// then run without root too.
pub async fn is_inside_namespaces() -> bool {
    const INSIDE: &str = "INSIDE_NAMESPACES";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    // The image may have to be built first, which needs the real network.
    drop(Lab::with_linux(0).await);
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--net", "--mount"]).arg(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).env(INSIDE, "");
    let output = again.output().await.unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    let (before, panic) = report.split_at(report.find("\nthread '").unwrap_or(0));
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(report.contains(" 1 passed"), "{}{before}{errors}", panic.trim_start());
    false
}

/// Starts a `server` that makes a network namespace, and links that to this one once it listens on
/// port 8000. In each of the `networks` this side is host 1, and the other is hosts 2, 3 and 254.
pub async fn start_far(server: &mut Command, networks: &str) -> Child {
    let server = server.kill_on_drop(true).spawn().unwrap();
    let pid = server.id().unwrap();
    let listens = || fs::read_to_string(format!("/proc/{pid}/net/tcp")).unwrap().contains(":1F40");
    until("it listens", async || listens()).await;
    let script = format!(
        "set -e; far='nsenter --target {pid} --net'
         ip link set lo up; ip link add near up type veth peer name far netns {pid}; $far ip link set far up
         for net in {networks}; do
             ip addr add $net.1/24 dev near; for host in 2 3 254; do $far ip addr add $net.$host/24 dev far; done
         done"
    );
    succeeds(Command::new("sh").args(["-c", &script])).await;
    server
}

/// The servers of `internet.cjs`. Every name is at 203.0.113.2, but for the few that it lists.
pub struct Internet {
    dir: TempDir,
    servers: Child,
}

impl Internet {
    pub async fn start() -> Self {
        Self::with_https_at("443").await
    }

    /// Leaves port 443 to a server of the test's own.
    pub async fn without_https() -> Self {
        Self::with_https_at("0").await
    }

    /// For such a server: a process in this network namespace, and the directory of `cert.pem` and `key.pem`.
    pub fn whereabouts(&self) -> [String; 2] {
        [self.servers.id().unwrap().to_string(), self.dir.path().display().to_string()]
    }

    async fn with_https_at(port: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let names = ["good.test", "evil.test", "api.test", "*.wild.test"].map(String::from);
        let made = rcgen::generate_simple_self_signed(names).unwrap();
        fs::write(dir.path().join("cert.pem"), made.cert.pem()).unwrap();
        fs::write(dir.path().join("key.pem"), made.signing_key.serialize_pem()).unwrap();
        let script =
            "echo nameserver 203.0.113.2 >resolv.conf && mount --bind resolv.conf /etc/resolv.conf";
        succeeds(Command::new("sh").args(["-c", script]).current_dir(&dir)).await;
        let mut servers = Command::new("unshare");
        servers.args([
            "--net",
            &format!("{}/venv/bin/node", e2b::TOOLS),
            "-e",
            include_str!("internet.cjs"),
        ]);
        servers.env("HTTPS_PORT", port).stdin(std::process::Stdio::piped());
        Self { servers: start_far(servers.current_dir(&dir), "203.0.113 10.2.0").await, dir }
    }

    /// A fleet with the image `base`, whose hosts trust this internet's certificate.
    pub async fn fleet(&self, hosts: usize) -> Lab {
        let (lab, mut host) = (Lab::start(0).await, HostSpec::default());
        let roots = self.dir.path().join("cert.pem").display().to_string();
        host.process.env.push(("SSL_CERT_FILE".into(), roots));
        for _ in 0..hosts {
            lab.add_host(host.clone()).await.unwrap();
        }
        lab.acquainted().await;
        lab.add_base_image().await;
        lab
    }

    /// A line for each query and request that has come.
    pub fn heard(&self) -> String {
        fs::read_to_string(self.dir.path().join("heard")).unwrap_or_default()
    }
}
