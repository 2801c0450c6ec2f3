//! `roost exec`, `roost shell` and `roost cp`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::harness::processes::{fails, succeeds};
use crate::harness::*;

const HOSTILE_AGENT: &str = include_str!("../../sdks/hostile_agent.py");

/// Three hosts, and a Linux machine `vole`.
async fn lab(flags: &str) -> Lab {
    let lab = Lab::with_linux(3).await;
    text(&lab, &format!("create vole --image base {flags}")).await;
    lab
}

async fn text(lab: &Lab, words: &str) -> String {
    succeeds(&mut lab.cli(words)).await
}

pub(super) fn script(lab: &Lab, flags: &str, script: &str) -> Command {
    let mut command = lab.cli(&format!("exec vole {flags} -- sh -c"));
    command.arg(script);
    command
}

/// A running `roost`, to talk to.
pub(super) struct Talk {
    pub child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Talk {
    pub fn start(mut command: Command) -> Self {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    pub async fn say(&mut self, words: &str) {
        self.child.stdin.as_mut().unwrap().write_all(words.as_bytes()).await.unwrap();
    }

    pub async fn hear(&mut self) -> Option<String> {
        tokio::time::timeout(TEST_TIMEOUT, self.lines.next_line()).await.unwrap().unwrap()
    }

    /// Its exit code and its complaint, once it has no more to say.
    pub async fn end(mut self) -> (i32, String) {
        assert_eq!(self.hear().await, None);
        let output = self.child.wait_with_output().await.unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    }
}

#[tokio::test]
async fn exec_joins_a_command_to_its_input_output_signals_and_exit_code() {
    let lab = lab("").await;
    let mut who = script(&lab, "--user root --cwd /etc --env A=b=c", "echo $USER $PWD $A");
    assert_eq!(succeeds(&mut who).await, "root /etc b=c\n");

    let mut talk = Talk::start(script(&lab, "", "wc -c; echo complaint >&2; exit 42"));
    talk.say(&"x".repeat(3 << 20)).await;
    talk.child.stdin = None;
    assert_eq!(talk.hear().await.unwrap(), (3 << 20).to_string());
    assert_eq!(talk.end().await, (42, "complaint\n".into()));

    let mut talk = Talk::start(script(&lab, "", "echo ready; exec sleep 1000"));
    talk.hear().await;
    let pid = rustix::process::Pid::from_raw(talk.child.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::INT).unwrap();
    assert_eq!(talk.end().await.0, 130);

    assert!(fails(&mut lab.cli("exec vole -- nonesuch")).await.contains("cannot run nonesuch"));
    assert!(fails(&mut lab.cli("exec nonesuch -- true")).await.contains("not_found"));
    text(&lab, "create probing").await;
    assert!(fails(&mut lab.cli("shell probing")).await.contains("is a probe"));
}

#[tokio::test]
async fn input_may_be_opened_by_name_and_ends_only_at_its_end() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let (its, mut ours) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&its, true).unwrap();
    let mut command = script(&lab, "", "exec 3</dev/stdin; touch began; cat <&3");
    let exec = command.stdin(its).stdout(Stdio::piped()).spawn().unwrap();
    let began = async || lab.sh("vole", "ls").await.contains("began");
    until("it has opened its input", began).await;
    std::io::Write::write_all(&mut ours, b"late").unwrap();
    drop(ours);
    assert_eq!(exec.wait_with_output().await.unwrap().stdout, b"late");

    let unreadable = fs::File::open("/").unwrap();
    let output = script(&lab, "", "cat").stdin(unreadable).output().await.unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot read standard input"));
    assert_eq!(output.status.code(), Some(1));
}

#[tokio::test]
async fn an_attached_pipe_holds_the_input_open_and_is_told_if_an_sdk_closes_that() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    for is_closed_by_sdk in [false, true] {
        let mut first = Talk::start(script(&lab, "", "echo $$; cat"));
        let pid: u32 = first.hear().await.unwrap().parse().unwrap();
        let mut feeder = Talk::start(lab.cli(&format!("exec vole --attach {pid} --offset 0")));
        feeder.hear().await.unwrap();
        first.say("first\n").await;
        first.child.stdin = None;
        assert_eq!(feeder.hear().await.unwrap(), "first");
        if is_closed_by_sdk {
            let close = Request::machine("49983-vole", Method::POST, "/process.Process/CloseStdin");
            let close = close.json(&serde_json::json!({"process": {"pid": pid}}));
            lab.client(0).call(&close).await.unwrap();
            let (code, complaint) = feeder.end().await;
            assert!(code == 1 && complaint.contains("closed its input"), "{code}: {complaint}");
        } else {
            feeder.say("second\n").await;
            feeder.child.stdin = None;
            assert_eq!(feeder.hear().await.unwrap(), "second");
            assert_eq!(feeder.end().await, (0, String::new()));
        }
    }
}

#[tokio::test]
async fn edits_of_the_hosts_file_outlast_a_reboot_and_a_fork() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "test ! -e /.roost/hosts && echo 127.0.0.9 mine | sudo tee -a /etc/hosts").await;
    text(&lab, "fork vole wren").await;
    text(&lab, "reboot vole").await;
    for name in ["wren", "vole"] {
        let hosts = format!("127.0.0.1 localhost {name}\n127.0.0.9 mine");
        assert_eq!(lab.sh(name, "cat /etc/hosts").await, hosts);
    }
}

#[tokio::test]
async fn cp_copies_a_pipe() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "install -m 640 /dev/null old").await;
    for (name, mode) in [("piped", "600"), ("old", "640")] {
        let mut talk = Talk::start(lab.cli(&format!("cp /dev/stdin vole:{name}")));
        talk.say("through a pipe").await;
        talk.child.stdin = None;
        assert_eq!(talk.end().await, (0, String::new()));
        assert_eq!(lab.sh("vole", &format!("cat {name}")).await, "through a pipe");
        assert_eq!(lab.sh("vole", &format!("stat -c %a {name}")).await, mode);
    }
}

#[tokio::test]
async fn cp_follows_no_link_in_the_machine_that_was_not_named_and_keeps_directories_read_only() {
    let lab = lab("").await;
    let here = async |script: &str| {
        succeeds(Command::new("bash").args(["-ec", script]).current_dir(lab.dir())).await
    };
    here("mkdir -p tree/in/way; echo new | tee tree/in/small >tree/in/way/data; truncate -s 3M tree/large").await;
    lab.sh("vole", "mkdir -p tree/in own; echo old >own/data; ln -s ~/own tree/in/way").await;
    lab.sh("vole", "ln -s ~/own/data tree/large; ln -s ~/own/data tree/in/small").await;
    for words in ["cp tree vole:", "cp tree/large vole:tree"] {
        assert!(fails(&mut lab.cli(words)).await.contains("is a symbolic link"), "{words}");
    }
    lab.sh("vole", "rm tree/in/way").await;
    text(&lab, "cp tree vole:").await;
    assert_eq!(lab.sh("vole", "cat own/data tree/in/small; find tree -type l").await, "old\nnew");

    lab.sh("vole", "chmod 555 tree/in; chmod 500 tree/in/way").await;
    for _ in 0..2 {
        text(&lab, "cp vole:tree/. back").await;
        assert_eq!(here("find back -type d ! -perm -200").await, "back/in\nback/in/way\n");
    }
    here("chmod -R u+w back").await;
}

#[tokio::test]
async fn a_cp_that_fails_keeps_the_links_that_it_has_not_replaced() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let make = "mkdir -p tree/in; echo new >tree/in/small; yes | head -c 3M >tree/large";
    succeeds(Command::new("bash").args(["-ec", make]).current_dir(lab.dir())).await;
    lab.sh("vole", "mkdir tree; sudo mount -t tmpfs -o size=1m,mode=777 none tree").await;
    lab.sh("vole", "echo old >own; ln -s ~/own tree/large; ln -s ~/own tree/in").await;
    assert!(fails(&mut lab.cli("cp tree vole:")).await.contains("tree/large"));
    assert_eq!(lab.sh("vole", "cat tree/large; ls -A tree").await, "old\nin\nlarge");
    lab.sh("vole", "sudo mount -o remount,size=8m tree").await;
    text(&lab, "cp tree vole:").await;
    let seen = lab.sh("vole", "cat own tree/in/small; wc -c <tree/large; ls -A tree").await;
    assert_eq!(seen, "old\nnew\n3145728\nin\nlarge");
}

#[tokio::test]
async fn cp_takes_any_name_as_it_is() {
    use std::os::unix::ffi::OsStrExt;

    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let odd = std::ffi::OsStr::from_bytes(b"\xff");
    fs::create_dir_all(lab.dir().join("~").join(odd)).unwrap();
    fs::write(lab.dir().join("~/plain"), "1").unwrap();
    text(&lab, "cp ./~ vole:").await;
    assert_eq!(lab.sh("vole", "ls; cat ./~/plain").await, "~\n1");
    fs::write(lab.dir().join("~").join(odd).join(odd), "2").unwrap();
    text(&lab, "cp ./~ vole:").await;
    text(&lab, "cp vole: back").await;
    succeeds(Command::new("diff").args(["-r", "./~", "back/~"]).current_dir(lab.dir())).await;
}

#[tokio::test]
async fn exec_follows_a_drain_without_losing_a_line_and_does_not_undo_a_suspend() {
    let lab = lab("").await;
    let counting = "n=0; while [ ! -e stop ]; do echo $((n += 1)); sleep 0.02; done; echo end; cat";
    let mut talk = Talk::start(script(&lab, "", counting));
    assert_eq!(talk.hear().await.unwrap(), "1");
    let owner = lab.owner("vole").await;
    text(&lab, &format!("drain {}", lab.name(owner))).await;
    until("it has moved", async || {
        let machine = lab.client(owner).machine("vole").await.unwrap();
        machine.host.is_some_and(|host| host != lab.name(owner))
    })
    .await;
    succeeds(&mut script(&lab, "", "sleep 0.2; touch stop")).await;
    for expected in 2.. {
        match &*talk.hear().await.unwrap() {
            "end" => break,
            line => assert_eq!(line, expected.to_string()),
        }
    }

    text(&lab, "suspend vole").await;
    let (code, complaint) = talk.end().await;
    assert_eq!(code, 1);
    assert_eq!(lab.client(0).machine("vole").await.unwrap().state, "asleep");
    let advice = complaint.split('`').nth(1).unwrap_or_else(|| panic!("{complaint}"));
    let mut talk = Talk::start(lab.cli(advice.strip_prefix("roost ").unwrap()));
    talk.say("carried on\n").await;
    talk.child.stdin = None;
    assert_eq!(talk.hear().await.unwrap(), "carried on");
    assert_eq!(talk.end().await.0, 0);
}

#[tokio::test]
async fn a_detached_command_keeps_its_machine_awake_only_if_asked_to() {
    let lab = lab("--idle-timeout-ms 200").await;
    let sleeps = async || {
        until("it sleeps", async || lab.client(0).machine("vole").await.unwrap().state == "paused")
            .await;
    };
    let plain = succeeds(&mut script(&lab, "--detach", "sleep 1000")).await;
    sleeps().await;
    // As init does whenever it asks who keeps the machine awake, but for longer.
    succeeds(&mut script(&lab, "", "exec 3</run/roost/awake; flock 3; sleep 2 >&- 2>&- &")).await;
    succeeds(&mut script(&lab, "--detach --keep-awake", "sleep 4; touch /tmp/done")).await;
    sleeps().await;
    succeeds(&mut script(&lab, "", &format!("test -e /tmp/done && kill -0 {plain}"))).await;
}

/// The command stops the agent, which so cannot take over the lock that a program then gives up.
#[tokio::test]
async fn a_command_keeps_its_machine_awake_while_a_programs_lock_changes_hands() {
    let lab = lab("--idle-timeout-ms 200").await;
    let holds = "mkfifo /tmp/go; exec 3</run/roost/awake; flock 3; cat /tmp/go >/dev/null 2>&1 &";
    succeeds(&mut script(&lab, "", holds)).await;
    let works = "sleep 1; kill -STOP $PPID; : >/tmp/go; sleep 3; kill -CONT $PPID; sleep 2; touch /tmp/done";
    succeeds(&mut script(&lab, "--detach --keep-awake --user root", works)).await;
    until("it sleeps", async || lab.client(0).machine("vole").await.unwrap().state == "paused")
        .await;
    succeeds(&mut script(&lab, "", "test -e /tmp/done")).await;
}

#[tokio::test]
async fn a_shell_gets_a_terminal_if_it_is_run_on_one() {
    use rustix::pty::{self, OpenptFlags};
    use rustix::termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize};

    let lab = lab("").await;
    let mut piped = Talk::start(lab.cli("shell vole"));
    piped.say("tty; exit 3\n").await;
    assert_eq!(piped.hear().await.unwrap(), "not a tty");
    assert_eq!(piped.end().await.0, 3);

    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let ours = pty::openpt(flags).unwrap();
    pty::unlockpt(&ours).unwrap();
    tcsetwinsize(&ours, Winsize { ws_row: 31, ws_col: 97, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
    let its = pty::ioctl_tiocgptpeer(&ours, flags).unwrap();
    let mut command = lab.cli("shell vole");
    let shell = command.stdin(its).stdout(Stdio::piped()).spawn().unwrap();
    let is_raw = || !tcgetattr(&ours).unwrap().local_modes.contains(LocalModes::ICANON);
    until("keys go straight through", async || is_raw()).await;
    rustix::io::write(&ours, b"stty size; stty -a; exit 5\r").unwrap();
    let output =
        tokio::time::timeout(TEST_TIMEOUT, shell.wait_with_output()).await.unwrap().unwrap();
    let screen = String::from_utf8_lossy(&output.stdout);
    // Without `iutf8`, Backspace erases one byte of a character.
    assert!(screen.contains("31 97") && screen.contains(" iutf8"), "{screen}");
    assert_eq!((output.status.code(), is_raw()), (Some(5), false));
}

#[tokio::test]
async fn cp_copies_files_and_directories_both_ways() {
    let lab = lab("").await;
    let large: Vec<u8> = (0..3 << 20).map(|_| rand::random()).collect();
    let tree = lab.dir().join("tree");
    fs::create_dir_all(tree.join("a b/empty")).unwrap();
    fs::write(tree.join("a b/é&?"), &large).unwrap();
    fs::write(tree.join("run"), "#!/bin/sh\necho ran\n").unwrap();
    fs::set_permissions(tree.join("run"), fs::Permissions::from_mode(0o750)).unwrap();

    text(&lab, "cp tree vole:").await;
    text(&lab, "cp tree/run vole:/tmp/renamed").await;
    assert_eq!(succeeds(&mut script(&lab, "", "tree/run; /tmp/renamed")).await, "ran\nran\n");
    succeeds(&mut script(&lab, "", "ln -s /etc tree/link")).await;
    text(&lab, "cp vole:tree back").await;
    std::os::unix::fs::symlink("/etc", tree.join("link")).unwrap();
    succeeds(
        Command::new("diff")
            .args(["-r", "--no-dereference", "tree", "back"])
            .current_dir(lab.dir()),
    )
    .await;
    assert_eq!(
        fs::metadata(lab.dir().join("back/run")).unwrap().permissions().mode() & 0o777,
        0o750
    );

    for (words, complaint) in
        [("vole:no .", "No such file"), ("no vole:", "cannot read"), ("a b", "one of the two")]
    {
        assert!(fails(&mut lab.cli(&format!("cp {words}"))).await.contains(complaint), "{words}");
    }
}

#[tokio::test]
async fn cp_carries_many_files_and_links_again_and_again_and_writes_through_no_link_of_the_machines()
 {
    let lab = lab("").await;
    let here = async |script: &str| {
        succeeds(Command::new("bash").args(["-ec", script]).current_dir(lab.dir())).await
    };
    here("mkdir -p tree/{many,bin} outside; ln -s ../many/1 tree/bin/one; ln -s nowhere tree/$'\\xe9'").await;
    for turn in ["first", "second"] {
        here(&format!(
            "for n in {{1..1100}}; do echo {turn} $n >tree/many/$n; done; ln -sfn {turn} tree/link"
        ))
        .await;
        text(&lab, "cp tree/. vole:tree").await;
        text(&lab, "cp vole:tree/. back").await;
        here("diff -r --no-dereference tree back").await;
        assert_eq!(
            lab.sh("vole", "cat tree/bin/one; find tree ! -user user").await,
            format!("{turn} 1")
        );
    }

    lab.sh("vole", "mkdir trap; ln -s ../outside trap/way; ln -s ../outside/file trap/file").await;
    text(&lab, "cp vole:trap .").await;
    lab.sh("vole", "rm trap/*; mkdir trap/way; touch trap/way/in trap/file").await;
    assert!(fails(&mut lab.cli("cp vole:trap/way trap")).await.contains("is a symbolic link"));
    text(&lab, "cp vole:trap .").await;
    assert_eq!(here("find outside trap -type f | sort").await, "trap/file\ntrap/way/in\n");
}

#[tokio::test]
async fn cp_keeps_private_directories_and_linked_files_private() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let make = "mkdir -m 700 theirs; echo >key; chmod 600 key; ln -s key link; ln -s theirs way";
    lab.sh("vole", make).await;
    fs::create_dir(lab.dir().join("ours")).unwrap();
    fs::set_permissions(lab.dir().join("ours"), fs::Permissions::from_mode(0o700)).unwrap();
    for words in ["ours vole:", "vole:theirs .", "vole:link .", "vole:way ."] {
        text(&lab, &format!("cp {words}")).await;
    }
    let mode = |name| fs::metadata(lab.dir().join(name)).unwrap().permissions().mode() & 0o777;
    let there = lab.sh("vole", "stat -c %a ours").await;
    assert_eq!((&*there, ["theirs", "link", "way"].map(mode)), ("700", [0o700, 0o600, 0o700]));
}

#[tokio::test]
async fn an_upload_that_fills_the_disk_leaves_the_old_file() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let prepare = "sudo mount -t tmpfs -o size=1m none /mnt; echo old >/mnt/file";
    lab.sh("vole", prepare).await;
    fs::write(lab.dir().join("large"), vec![7; 2 << 20]).unwrap();
    assert!(fails(&mut lab.cli("cp large vole:/mnt/file")).await.contains("No space"));
    assert_eq!(lab.sh("vole", "head -c 9 /mnt/file; ls -A /mnt").await, "old\nfile");

    // A file that is mounted by itself cannot be renamed over.
    lab.sh("vole", "echo longer >real; touch bound; sudo mount --bind real bound").await;
    fs::write(lab.dir().join("small"), "new").unwrap();
    text(&lab, "cp small vole:bound").await;
    assert_eq!(lab.sh("vole", "cat real; ls -A | grep upload; :").await, "new");
}

#[tokio::test]
async fn an_upload_in_place_needs_only_the_file_to_be_writable_and_keeps_no_room_if_it_fails() {
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", 8).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    retried(async || lab.client(0).wake("vole").await).await;
    let free = "sync; df --output=avail /volume | tail -1";
    let prepare = format!("cd /volume; echo old >file; ln file other; {free}");
    let free_kib: usize = lab.sh("vole", &prepare).await.trim().parse().unwrap();
    fs::write(lab.dir().join("large"), vec![7; free_kib * 700]).unwrap();
    assert!(fails(&mut lab.cli("cp large vole:/volume/file")).await.contains("No space"));
    assert_eq!(lab.sh("vole", "head -c 9 /volume/other").await, "old");
    assert_eq!(lab.sh("vole", free).await.trim(), free_kib.to_string());

    lab.sh("vole", "mkdir fixed; echo old >fixed/file; sudo chattr +i fixed").await;
    fs::write(lab.dir().join("small"), "new").unwrap();
    text(&lab, "cp small vole:fixed/file").await;
    assert_eq!(lab.sh("vole", "cat fixed/file").await, "new");
}

#[tokio::test]
async fn a_download_that_breaks_off_leaves_the_old_file() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "truncate -s 1G large; echo new >small").await;
    let (here, file) = (lab.dir().join("here"), lab.dir().join("here/file"));
    fs::create_dir(&here).unwrap();
    fs::write(&file, "old").unwrap();
    std::os::unix::fs::symlink("file", here.join("link")).unwrap();
    for name in ["link", "new"] {
        let mut copy = lab.cli(&format!("cp vole:large here/{name}")).spawn().unwrap();
        until("some of it has arrived", async || {
            let open = fs::read_dir(format!("/proc/{}/fd", copy.id().unwrap())).unwrap();
            open.flatten().map(|it| it.path()).any(|it| {
                it.read_link().is_ok_and(|to| to.parent().is_some_and(|dir| dir.ends_with("here")))
                    && it.metadata().is_ok_and(|it| it.len() > 3)
            })
        })
        .await;
        copy.kill().await.unwrap();
        assert_eq!((file.metadata().unwrap().len(), fs::read_dir(&here).unwrap().count()), (3, 2));
    }

    text(&lab, "cp vole:small here/link").await;
    assert_eq!(fs::read_to_string(&file).unwrap(), "new\n");
    text(&lab, "cp vole:small made/").await;
    assert_eq!(fs::read_to_string(lab.dir().join("made/small")).unwrap(), "new\n");
    assert_eq!(text(&lab, "cp vole:small /dev/null").await, "");
    // The link to a file that is open and deleted leads to no path.
    let hold = "exec 3<small; rm small; sleep 1000 >&- 2>&- & echo $!";
    let pid = lab.sh("vole", hold).await;
    text(&lab, &format!("cp vole:/proc/{pid}/fd/3 saved")).await;
    assert_eq!(fs::read_to_string(lab.dir().join("saved")).unwrap(), "new\n");
}

#[tokio::test]
async fn a_hostile_agent_gets_clear_errors_and_harms_nothing_else() {
    let lab = lab("--idle-timeout-ms 0").await;
    text(&lab, "create neighbour --image base").await;
    fs::write(lab.dir().join("hostile.py"), HOSTILE_AGENT).unwrap();
    text(&lab, "cp hostile.py vole:/hostile.py").await;
    text(&lab, "exec vole --user root --detach -- python3 /hostile.py").await;
    let client = lab.client(0);
    let ask = async |path: &str| {
        let request = get(path).header("host", "49983-vole.localhost");
        client.send(&request.header("x-access-token", lab.spec().token.clone())).await
    };
    until("it has taken the agent's place", async || {
        ask("/echo").await.is_ok_and(|answer| answer.status == 200)
    })
    .await;

    let echo = ask("/echo").await.unwrap();
    assert!(!String::from_utf8_lossy(&echo.body).contains(&lab.spec().token));
    assert_eq!((echo.error_code(), echo.epoch()), (None, Some(1)));

    // At the API's origin its answer is only data to a browser, and it is shown no cookie.
    let request = get("/files").header("e2b-sandbox-id", "vole").header("cookie", "proxy=1");
    let echo = client.call(&request.header("x-access-token", &lab.spec().token)).await.unwrap();
    assert!(!format!("{:?}", echo.headers).contains("forged"), "{:?}", echo.headers);
    assert!(echo.header("content-security-policy").unwrap().starts_with("sandbox;"));
    assert_eq!((echo.header("cache-control"), echo.epoch()), (Some("no-store"), Some(1)));
    assert!(!String::from_utf8_lossy(&echo.body).contains("proxy=1"));

    for path in ["/junk", "/endless-head", "/upgrade"] {
        assert!(matches!(error_status(&ask(path).await.unwrap()), 502 | 503), "{path}");
    }
    assert!(fails(&mut lab.cli("exec vole -- true")).await.contains("a message may have"));
    assert!(fails(&mut lab.cli("cp vole:d back")).await.contains("which cannot be"));
    assert!(!lab.dir().join("escaped").exists());

    assert_eq!(text(&lab, "exec neighbour -- echo well").await, "well\n");
    text(&lab, "suspend vole").await;
    text(&lab, "rm vole").await;
    assert_eq!(lab.running().len(), 3);
}

#[tokio::test]
async fn a_tenant_runs_a_command_over_https_and_its_token_is_good_for_no_other_machine() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let token = lab.client(0).create_token(&["vole"], 600).await.unwrap().token;
    let issued = crate::https::secure(&lab).await;
    let exec = |name: &str| {
        let mut command = lab.cli(&format!("exec {name} -- echo hello"));
        command.env("ROOST_URL", format!("https://{}", lab.client(0).addr()));
        command.env("ROOST_CA_CERT", &issued.file).env("ROOST_TOKEN", &token);
        command
    };
    assert_eq!(succeeds(&mut exec("vole")).await, "hello\n");
    assert!(fails(&mut exec("other")).await.contains("forbidden"));
}

/// The kernel follows a link in a sticky directory only for its owner, and the agent is root.
#[tokio::test]
async fn file_calls_follow_their_users_links_in_a_sticky_directory_and_nobody_elses() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    let links = "cd /tmp; mkdir v1; echo old >v1/log; ln -s v1 mine; ln -s v1 theirs
        ln -s mine/log latest; ln -s v1/log planted; ln -s theirs chained; ln -s /tmp/latest ~/far";
    lab.sh("vole", links).await;
    succeeds(&mut lab.cli("exec vole --user root -- chown -h nobody /tmp/theirs /tmp/planted"))
        .await;
    std::fs::write(lab.dir().join("new"), "new").unwrap();
    for words in
        ["new vole:/tmp/planted", "new vole:/tmp/theirs/made", "new vole:/tmp/chained/made"]
    {
        assert!(
            !lab.cli(&format!("cp {words}")).output().await.unwrap().status.success(),
            "{words}"
        );
    }
    assert_eq!(lab.sh("vole", "ls /tmp/v1; cat /tmp/v1/log").await, "log\nold");
    for words in
        ["new vole:/tmp/mine/made", "new vole:far", "vole:/tmp/latest log", "vole:/tmp/mine out"]
    {
        succeeds(&mut lab.cli(&format!("cp {words}"))).await;
    }
    for name in ["log", "out/log", "out/made"] {
        assert_eq!(std::fs::read(lab.dir().join(name)).unwrap(), b"new", "{name}");
    }
    lab.sh("vole", "ln -s real /tmp/v1/alias").await;
    for words in ["cp new vole:/tmp/theirs/alias", "exec vole --cwd /tmp/theirs -- true"] {
        assert!(!lab.cli(words).output().await.unwrap().status.success(), "{words}");
    }
    for words in ["cp new vole:/tmp/mine/alias", "exec vole --cwd /tmp/mine -- grep new real"] {
        succeeds(&mut lab.cli(words)).await;
    }
}
