//! A network and mounts of the trial's own. The trial runs itself again in new namespaces, makes a
//! bridge there, and gives each host a network namespace on it. So trials can run side by side, the
//! computer's own network is never touched, and nothing is left behind however a trial ends.

use std::env;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, ensure};
use roost_launcher::{BucketSpec, HostSpec, ProcessSpec};

/// Holds the namespaces that the trial left, which shows that it is no longer in them.
const OUTSIDE: &str = "TRIAL_OUTSIDE";
const CACHE_SIZE: &str = "size=8g";

/// Proof that this process is in namespaces of its own, where it may make networks and mounts.
pub struct Namespaces(());

impl Namespaces {
    /// The trial's and the bucket's address, in the range that is set aside for tests of networks.
    pub const HUB: IpAddr = IpAddr::V4(Ipv4Addr::new(198, 18, 0, 1));

    /// Starts this program again inside new namespaces, where this call returns them. It
    /// returns none if the system does not allow them.
    pub fn enter() -> anyhow::Result<Option<Self>> {
        let link = |kind| std::fs::read_link(format!("/proc/self/ns/{kind}"));
        let here = [link("net")?, link("mnt")?].map(|it| it.to_string_lossy().into_owned());
        if let Ok(outside) = env::var(OUTSIDE)
            && outside.starts_with("net:")
            && here.iter().all(|namespace| !outside.contains(namespace))
        {
            return Ok(Some(Self(())));
        }
        let unshare = || {
            let mut command = std::process::Command::new("unshare");
            if !rustix::process::geteuid().is_root() {
                command.args(["--user", "--map-root-user"]);
            }
            let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default());
            command.args(["--net", "--mount", "--"]).env("PATH", path).env(OUTSIDE, here.join(" "));
            command
        };
        let rehearsal = "mount -t tmpfs trial /run && ip netns add x && ip link add hub type bridge \
            && ip link add h0 type veth peer name h1 && nsenter --net=/run/netns/x nft add table ip t";
        let allowed = unshare().args(["sh", "-c", rehearsal]).stderr(Stdio::null()).status();
        if !allowed.is_ok_and(|status| status.success()) {
            return Ok(None);
        }
        let error = unshare().arg(env::current_exe()?).args(env::args_os().skip(1)).exec();
        Err(error).context("entering new namespaces")
    }

    /// A host's address on the bridge.
    pub fn address(host: usize) -> IpAddr {
        Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 1, 1).to_bits() + host as u32).into()
    }

    /// How to start the bucket, so that every host reaches it.
    pub fn bucket() -> BucketSpec {
        let listen = Some(SocketAddr::new(Self::HUB, 9000));
        BucketSpec::Local(ProcessSpec { listen, ..ProcessSpec::default() })
    }

    /// Has `spec` start a host in its own network.
    pub fn place(host: usize, spec: &mut HostSpec) {
        spec.process.prefix = Self::prefix(host);
        spec.process.listen = Some(SocketAddr::new(Self::address(host), 7070));
        // The bridge leads nowhere else. A build that has no such setting ignores it.
        spec.process.env.push(("ROOST_ENCRYPTED_ELSEWHERE".into(), "true".into()));
        spec.peer_listen = Some(SocketAddr::new(Self::address(host), 7071));
    }

    /// Put before a command, runs it in a host's network.
    pub fn prefix(host: usize) -> Vec<String> {
        vec!["nsenter".into(), format!("--net=/run/netns/h{host}")]
    }

    /// Makes the bridge, and a network namespace on it for each of so many hosts.
    pub async fn wire(&self, hosts: usize) -> anyhow::Result<()> {
        let hub = Self::HUB;
        let mut script = format!(
            "mount -t tmpfs trial /run; ip link set lo up
             ip link add hub type bridge; ip address add {hub}/16 dev hub; ip link set hub up\n"
        );
        for host in 0..hosts {
            let (inside, address) = (Self::prefix(host).join(" "), Self::address(host));
            script += &format!(
                "ip netns add h{host}; ip link add h{host} type veth peer name eth0 netns h{host}
                 ip link set h{host} master hub up; {inside} ip address add {address}/16 dev eth0
                 {inside} ip link set eth0 up; {inside} ip link set lo up\n"
            );
        }
        shell(&script, &[]).await
    }

    /// Drops what is sent over each link, given as (from, to), until [`Self::mend`] with this name.
    pub async fn cut(&self, name: &str, links: &[(usize, usize)]) -> anyhow::Result<()> {
        self.cut_only(name, links, "").await
    }

    /// Like [`Self::cut`], for the packets that this expression of nftables matches.
    pub async fn cut_only(
        &self,
        name: &str,
        links: &[(usize, usize)],
        packets: &str,
    ) -> anyhow::Result<()> {
        let rule = |&(from, to): &(usize, usize)| {
            let (inside, from) = (Self::prefix(to).join(" "), Self::address(from));
            format!(
                "{inside} nft 'add table ip {name}; \
                 add chain ip {name} input {{ type filter hook input priority 0; }}; \
                 add rule ip {name} input ip saddr {from} {packets} drop'\n"
            )
        };
        shell(&links.iter().map(rule).collect::<String>(), &[]).await
    }

    /// Ends the cut of this name.
    pub async fn mend(&self, name: &str, links: &[(usize, usize)]) -> anyhow::Result<()> {
        let hosts: std::collections::BTreeSet<_> = links.iter().map(|link| link.1).collect();
        let undo = |host| format!("{} nft delete table ip {name}\n", Self::prefix(host).join(" "));
        shell(&hosts.into_iter().map(undo).collect::<String>(), &[]).await
    }

    /// Makes `dir` a file system of its own, in memory, so that it can be filled up.
    pub async fn mount(&self, dir: &Path) -> anyhow::Result<()> {
        shell(&format!(r#"mkdir -p "$1"; mount -t tmpfs -o {CACHE_SIZE} cache "$1""#), &[dir]).await
    }

    /// Shrinks a mounted `dir` to what it holds. It tries again if that grew meanwhile.
    pub async fn fill(&self, dir: &Path) -> anyhow::Result<()> {
        let script = r#"for spare in 4 64 512 4096 65536 1048576; do
            mount --options-mode ignore -o remount,size=$(($(df -k --output=used "$1" | tail -1) + spare))k "$1" && exit
        done; false"#;
        shell(script, &[dir]).await
    }

    /// Undoes [`Self::fill`].
    pub async fn make_room(&self, dir: &Path) -> anyhow::Result<()> {
        shell(&format!(r#"mount --options-mode ignore -o remount,{CACHE_SIZE} "$1""#), &[dir]).await
    }
}

/// Runs a script that stops at its first failure, with `paths` as `$1` and on.
pub async fn shell(script: &str, paths: &[&Path]) -> anyhow::Result<()> {
    let mut command = tokio::process::Command::new("sh");
    let output = command.args(["-ec", script, "sh"]).args(paths).output().await?;
    ensure!(output.status.success(), "`{script}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
