//! `roost dev`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, kill_process_group};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

/// Three ports in a row, below those that the kernel hands out. Listening on the one before them
/// keeps other tests away.
fn claim_ports() -> (TcpListener, u16) {
    let listen = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
    let free = |claim: u16| {
        let held = listen(claim)?;
        (1..=3).all(|step| listen(claim + step).is_some()).then_some((held, claim + 1))
    };
    (12_000..16_000).step_by(4).find_map(free).unwrap()
}

struct Dev {
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
    welcome: Vec<String>,
}

impl Dev {
    async fn start(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut dev = Self { process, output, welcome: Vec::new() };
        dev.welcome = dev.read_until("Ctrl-C").await;
        dev
    }

    async fn read_until(&mut self, text: &str) -> Vec<String> {
        let mut lines: Vec<String> = Vec::new();
        while !lines.last().is_some_and(|line| line.contains(text)) {
            let line = timeout(TEST_TIMEOUT, self.output.next_line()).await.unwrap().unwrap();
            lines.push(line.unwrap_or_else(|| panic!("it ended after {lines:?}")));
        }
        lines
    }

    /// Runs each printed `curl` line in a shell, and gives the last one's output.
    async fn curl(&self, env: &[(&str, &str)]) -> String {
        let mut output = String::new();
        for line in self.welcome.iter().filter(|line| line.trim().starts_with("curl")) {
            let mut shell = Command::new("sh");
            shell.args(["-c", line]).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
            output = succeeds(shell.envs(env.iter().copied())).await;
            assert!(!output.contains("\"error\""), "{line}\n{output}");
        }
        output
    }

    /// Signals the whole process group, as a terminal does.
    async fn press_ctrl_c(mut self) {
        let pid = self.process.id().unwrap();
        let children = processes::children(pid);
        kill_process_group(Pid::from_raw(pid as i32).unwrap(), Signal::INT).unwrap();
        assert!(timeout(TEST_TIMEOUT, self.process.wait()).await.unwrap().unwrap().success());
        assert!(!children.is_empty() && !children.into_iter().any(processes::exists));
    }
}

fn dev(scratch: &Path, dir: &str, port: u16) -> Command {
    roost(scratch, &format!("dev --dir {dir} --port {port}"))
}

#[tokio::test]
async fn its_curl_lines_work_and_memory_survives_ctrl_c() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let scratch = scratch.path();
    let first = Dev::start(&mut dev(scratch, "fleet", port)).await;
    assert_eq!(processes::children(first.process.id().unwrap()).len(), 4);
    assert!(first.curl(&[]).await.contains("\"counter\":1"));
    for secret in ["token", "cluster-key", "bucket-secret"] {
        let mode = fs::metadata(scratch.join("fleet").join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
    }
    assert!(succeeds(roost(scratch, "ls").current_dir("/")).await.contains("hello"));
    first.press_ctrl_c().await;
    assert!(fails(&mut roost(scratch, "ls")).await.contains("no fleet found"));

    let second = Dev::start(&mut dev(scratch, "fleet", port)).await;
    assert!(succeeds(&mut roost(scratch, "ls")).await.contains("hello"));
    assert!(second.curl(&[]).await.contains("\"counter\":2"));
    second.press_ctrl_c().await;
}

#[tokio::test]
async fn it_takes_its_flags_and_token_from_the_environment_and_passes_its_hosts_theirs() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let token = ("ROOST_TOKEN", "a-token-of-the-users-own");
    let mut command = roost(scratch.path(), "dev");
    command.envs([token, ("ROOST_HOSTS", "2"), ("ROOST_PORT", &port.to_string())]);
    command.envs([("ROOST_DIR", "fleet"), ("ROOST_SLOTS", "7"), ("ROOST_DOMAIN", "dev.test")]);
    // These say where a host is, which `roost dev` decides.
    command.envs([("ROOST_NAME", "other"), ("ROOST_BUCKET", "s3://other/fleet")]);
    let dev = Dev::start(&mut command).await;

    assert!(!dev.welcome.concat().contains(token.1));
    assert!(!scratch.path().join("fleet/token").exists());
    assert!(dev.curl(&[token]).await.contains("\"counter\":1"));
    let last = Client::new(([127, 0, 0, 1], port + 1).into()).with_token(token.1);
    assert_eq!(last.hosts().await.unwrap().own, "host-1");
    let hosts = last.call(&get("/v1/hosts")).await.unwrap().body;
    assert!(String::from_utf8_lossy(&hosts).contains("\"slots\":7,"));
    dev.press_ctrl_c().await;
}

#[tokio::test]
async fn an_image_goes_to_no_other_fleet_than_the_one_that_is_named() {
    let (scratch, (_claim, port), lab) =
        (TempDir::new().unwrap(), claim_ports(), Lab::start(1).await);
    let dev = Dev::start(&mut dev(scratch.path(), "fleet", port)).await;
    let words = format!("image build mine --url http://{}", lab.client(0).addr());
    let mut import = roost(scratch.path(), &words);
    assert!(fails(import.env("ROOST_TOKEN", &lab.spec().token)).await.contains("give --bucket"));
    std::fs::write(scratch.path().join("root.tar"), [0; 1024]).unwrap();
    let mut import = roost(scratch.path(), &words.replace("build mine", "import mine root.tar"));
    let complaint = fails(import.env("ROOST_TOKEN", &lab.spec().token)).await;
    assert!(complaint.contains("get their kernel from the image `base`"), "{complaint}");
    assert_eq!(lab.objects("builds/parts/").await.len(), 1);

    let mut import =
        lab.image_command(&format!("import mine root.tar --url http://127.0.0.1:{port}"));
    let complaint = fails(import.env("TMPDIR", scratch.path()).env_remove("ROOST_TOKEN")).await;
    assert!(complaint.contains("--url names one fleet and --bucket another"), "{complaint}");
    assert!(lab.objects("images/").await.is_empty());
    dev.press_ctrl_c().await;
}

#[tokio::test]
async fn a_second_one_needs_a_folder_and_ports_of_its_own() {
    let scratch = TempDir::new().unwrap();
    let (scratch, (_claim, port), (_other_claim, other_port)) =
        (scratch.path(), claim_ports(), claim_ports());
    let first = Dev::start(&mut dev(scratch, "fleet", port)).await;
    assert!(fails(&mut dev(scratch, "fleet", other_port)).await.contains("--dir"));
    assert!(fails(&mut dev(scratch, "other", port)).await.contains("--port"));
    succeeds(&mut roost(scratch, "create vole")).await;

    let second = Dev::start(&mut dev(scratch, "other", other_port)).await;
    assert!(fails(&mut roost(scratch, "rm vole")).await.contains("several fleets"));
    succeeds(&mut roost(scratch, &format!("rm vole --url http://localhost:{port}"))).await;
    tokio::join!(first.press_ctrl_c(), second.press_ctrl_c());
}

#[tokio::test]
async fn a_folder_whose_fleet_is_stopped_does_not_get_another_folders() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let (scratch, below) = (scratch.path(), &scratch.path().join("one/src"));
    std::fs::create_dir_all(below).unwrap();
    Dev::start(&mut dev(scratch, "one/.roost", port)).await.press_ctrl_c().await;
    let exported = "a-token-that-every-fleet-here-takes";
    let other = Dev::start(dev(scratch, "two/.roost", port).env("ROOST_TOKEN", exported)).await;
    succeeds(&mut roost(scratch, "create vole")).await;
    for (folder, token) in [(&**below, ""), (below.parent().unwrap(), exported)] {
        let mut remove = roost(scratch, "rm vole");
        let complaint = fails(remove.current_dir(folder).env("ROOST_TOKEN", token)).await;
        assert!(complaint.contains("one/.roost is not running"), "{complaint}");
    }
    succeeds(roost(scratch, "rm vole").current_dir(scratch.join("two"))).await;
    other.press_ctrl_c().await;
}

#[tokio::test]
async fn it_carries_on_without_a_host_and_leaves_nothing_behind_when_killed() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let scratch = scratch.path();
    let mut dev = Dev::start(&mut dev(scratch, "fleet", port)).await;
    let children = processes::children(dev.process.id().unwrap());
    let line = dev.welcome.iter().find(|line| line.contains("host-0")).unwrap();
    processes::signal(line.rsplit(' ').next().unwrap().parse().unwrap(), Signal::KILL);
    dev.read_until("host-0 ended").await;
    succeeds(&mut roost(scratch, "create vole")).await;
    succeeds(&mut roost(scratch, "wake vole")).await;

    dev.process.kill().await.unwrap();
    until("its children are gone", async || !children.iter().copied().any(processes::is_alive))
        .await;
    assert!(fails(&mut roost(scratch, "ls")).await.contains("no fleet found"));
}

#[tokio::test]
async fn it_fails_if_a_host_does_not_get_to_save_its_machines() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let mut dev = Dev::start(dev(scratch.path(), "fleet", port).stderr(Stdio::piped())).await;
    let line = dev.welcome.iter().find(|line| line.contains("host-1")).unwrap();
    let frozen = line.rsplit(' ').next().unwrap().parse().unwrap();
    let pid = dev.process.id().unwrap();
    processes::freeze(frozen).await;
    processes::signal(pid, Signal::INT);
    until("only it and the bucket are left", async || processes::children(pid).len() == 2).await;
    processes::signal(frozen, Signal::KILL);

    dev.read_until("Putting the machines to sleep").await;
    let output = timeout(TEST_TIMEOUT, dev.process.wait_with_output()).await.unwrap().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("host-1 ended badly"));
}

#[tokio::test]
async fn dev_overwrites_no_file_that_was_in_its_folder() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let dir = scratch.path().join("fleet");
    fs::create_dir(&dir).unwrap();
    fs::write(dir.join("lock"), "not Roost's").unwrap();
    fs::write(dir.join("cluster-key"), "\n").unwrap();
    let complaint = fails(&mut dev(scratch.path(), "fleet", port)).await;
    assert!(complaint.contains("cluster-key"), "{complaint}");
    assert_eq!(fs::read(dir.join("lock")).unwrap(), b"not Roost's");
    assert_eq!(fs::read(dir.join("cluster-key")).unwrap(), b"\n");
}

/// P1335.
#[tokio::test]
async fn it_waits_for_a_port_that_a_dying_host_still_holds() {
    let (scratch, (_claim, port)) = (TempDir::new().unwrap(), claim_ports());
    let held = TcpListener::bind(("127.0.0.1", port + 1)).unwrap();
    let release = async {
        until("it has its token", async || scratch.path().join("fleet/token").exists()).await;
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        drop(held);
    };
    let mut command = dev(scratch.path(), "fleet", port);
    tokio::join!(Dev::start(&mut command), release).0.press_ctrl_c().await;
}
