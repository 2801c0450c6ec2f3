//! The commands that call the API.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

fn command(lab: &Lab, words: &str) -> Command {
    let mut command = roost(lab.dir(), words);
    let urls: Vec<_> = lab.clients().iter().map(|host| format!("http://{}", host.addr())).collect();
    command.env("ROOST_URL", urls.join(",")).env("ROOST_TOKEN", &lab.spec().token);
    command
}

async fn text(lab: &Lab, words: &str) -> String {
    succeeds(&mut command(lab, words)).await
}

async fn parsed(lab: &Lab, words: &str) -> Value {
    serde_json::from_str(&text(lab, &format!("{words} --json")).await).unwrap()
}

/// The words of the line of a table that starts with `first`.
fn row<'a>(table: &'a str, first: &str) -> Vec<&'a str> {
    let mut rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    rows.find(|row| row[0] == first).unwrap_or_else(|| panic!("no {first} in\n{table}"))
}

#[tokio::test]
async fn a_machines_whole_life() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    text(&lab, "volume create data --size-mib 8").await;
    let flags = "--memory-mib 32 --disk-mib 16 --idle-timeout-ms 0 --volume data --public --public-ports 81,82";
    text(&lab, &format!("create vole {flags}")).await;
    let made = client.machine("vole").await.unwrap();
    assert_eq!((made.memory_mib, made.disk_mib, made.idle_timeout_ms), (32, 16, 0));
    assert!(made.public);
    let shown: Value =
        lab.client(0).call_json(&get(format!("/v1/machines/{}", made.name))).await.unwrap();
    assert_eq!(shown["public_ports"], json!([81, 82]));
    assert_eq!(row(&text(&lab, "volume ls").await, "data"), ["data", "8", "vole"]);
    assert_eq!(parsed(&lab, "volume show data").await["size_mib"], 8);

    text(&lab, "wake vole").await;
    assert_eq!(row(&text(&lab, "show vole").await, "state"), ["state", "running"]);
    client.mark("vole", 1).await;
    text(&lab, "flush vole").await;
    let id = text(&lab, "checkpoint create vole").await.trim().to_owned();
    row(&text(&lab, "checkpoint ls vole").await, &id);
    client.mark("vole", 2).await;
    text(&lab, &format!("restore vole {id}")).await;
    client.check_mark("vole", 1).await;
    text(&lab, &format!("fork vole child --checkpoint {id}")).await;
    text(&lab, &format!("checkpoint rm vole {id}")).await;
    assert_eq!(parsed(&lab, "checkpoint ls vole").await["checkpoints"], json!([]));
    text(&lab, "suspend vole").await;
    assert_eq!(row(&text(&lab, "ls").await, "vole")[..3], ["vole", "asleep", "host-0"]);

    let unnamed = parsed(&lab, "create").await["name"].as_str().unwrap().to_owned();
    assert_eq!(parsed(&lab, "ls").await["machines"].as_array().unwrap().len(), 3);
    text(&lab, &format!("rm vole child {unnamed}")).await;
    text(&lab, "volume rm data").await;
    assert_eq!(parsed(&lab, "ls").await, json!({"machines": []}));
    assert_eq!(parsed(&lab, "volume ls").await, json!({"volumes": []}));
}

#[tokio::test]
async fn hosts_are_listed_drained_and_passed_over_when_dead() {
    let lab = Lab::start(3).await;
    text(&lab, "drain host-1").await;
    assert_eq!(row(&text(&lab, "hosts").await, "host-1")[1], "draining");
    text(&lab, "drain host-1 --undo").await;
    assert_eq!(row(&text(&lab, "hosts").await, "host-1")[1], "alive");

    lab.kill(0).await;
    assert_eq!(parsed(&lab, "hosts").await["self"], "host-1");
}

#[tokio::test]
async fn a_create_whose_answer_is_lost_is_repeated_and_makes_one_machine() {
    let lab = Lab::start(2).await;
    let hold = lab.tap.hold_writes("machines/", Stage::Answer);
    let lose_the_answer = async {
        hold.caught_one().await;
        lab.kill(0).await;
        lab.tap.stop_catching();
        hold.release().await;
    };
    let (made, ()) = tokio::join!(parsed(&lab, "create"), lose_the_answer);

    let prefix = format!("machines/{}/", made["name"].as_str().unwrap());
    let objects = lab.objects("machines/").await;
    assert!(objects.iter().all(|(key, _)| key.starts_with(&prefix)), "{objects:?}");
}

/// Stands in for a host that gives `first` to one call, and success to all later ones. Gives its
/// URL, and the count of calls. If it `passes_reads`, a GET always succeeds and is not counted.
async fn host_that_first_says(
    first: &'static str,
    passes_reads: bool,
) -> (String, Arc<AtomicUsize>) {
    const SUCCESS: &str = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}";
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut head = [0; 4096];
            let _ = stream.read(&mut head).await;
            let is_passed = passes_reads && head.starts_with(b"GET ");
            let is_first = !is_passed && counted.fetch_add(1, SeqCst) == 0;
            let answer = if is_first { first } else { SUCCESS };
            let _ = stream.write_all(answer.as_bytes()).await;
            let _ = stream.shutdown().await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    (url, calls)
}

#[tokio::test]
async fn a_call_that_may_have_had_effect_is_repeated_only_if_that_can_undo_nothing() {
    const LOST: &str = "";
    const INTERRUPTED: &str =
        "HTTP/1.1 502 Bad Gateway\r\nroost-error: interrupted\r\nconnection: close\r\n\r\n";
    const UNAVAILABLE: &str =
        "HTTP/1.1 503 Unavailable\r\nroost-error: unavailable\r\nconnection: close\r\n\r\n";
    let scratch = tempfile::tempdir().unwrap();
    let check = async |words: &str, first, is_repeated| {
        // A save reads its machine's epoch first.
        let saves = ["fork m n", "checkpoint create m", "suspend m", "flush m"];
        let (url, calls) = host_that_first_says(first, saves.contains(&words.trim())).await;
        let mut command = roost(scratch.path(), words);
        command.env("ROOST_URL", url).env("ROOST_TOKEN", "any");
        if is_repeated {
            succeeds(&mut command).await;
        } else {
            let complaint = fails(&mut command).await;
            assert!(complaint.contains("may have had effect"), "{words}: {complaint}");
        }
        assert_eq!(calls.load(SeqCst), 1 + usize::from(is_repeated), "{words}");
    };
    let once = "rm m, restore m c, reboot m, update m --pause true, service set m x, service rm m, \
                checkpoint rm m c, volume rm v, image rm i, drain h, drain h --undo";
    let again = "show m, create m, fork m n, checkpoint create m, suspend m, wake m, flush m, \
                 volume create v, token create m, token rm t";
    for (commands, is_safe) in [(once, false), (again, true)] {
        join_all(commands.split(',').map(async |words| {
            check(words, LOST, is_safe).await;
            check(words, INTERRUPTED, is_safe).await;
            check(words, UNAVAILABLE, true).await;
        }))
        .await;
    }
}

#[tokio::test]
async fn a_save_whose_owner_dies_under_it_says_that_its_writes_may_be_lost() {
    let check = async |words: &str, is_through_owner: bool| {
        let lab = Lab::start(3).await;
        text(&lab, "create vole --idle-timeout-ms 0").await;
        lab.converged(1).await;
        let owner = lab.owner("vole").await;
        lab.client(owner).put_pages("vole", Disk, 0, vec![1; 4096]).await.unwrap();
        let mut urls =
            [lab.client(owner), lab.besides(owner)].map(|it| format!("http://{}", it.addr()));
        urls.rotate_left(usize::from(!is_through_owner));
        let hold = lab.tap.hold_next_write("machines/vole/", Stage::Request);
        let mut save = command(&lab, words);
        let kill = async {
            hold.caught_one().await;
            lab.destroy_owner("vole").await
        };
        let (complaint, _) = tokio::join!(fails(save.env("ROOST_URL", urls.join(","))), kill);
        assert!(complaint.contains("may have gone back"), "{words}: {complaint}");
    };
    tokio::join!(
        check("flush vole", true),
        check("suspend vole", false),
        check("checkpoint create vole", false),
        check("fork vole wren", true),
    );
}

#[tokio::test]
async fn a_save_that_is_repeated_follows_a_machine_that_has_only_moved() {
    let check = async |words: &str| {
        let lab = Lab::start(3).await;
        text(&lab, "create vole --idle-timeout-ms 0").await;
        lab.converged(1).await;
        let owner = lab.owner("vole").await;
        lab.client(owner).put_pages("vole", Disk, 0, vec![1; 4096]).await.unwrap();
        // The first host says that the machine runs, and drops the save once the machine has moved.
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = format!(
            "http://{},http://{}",
            listener.local_addr().unwrap(),
            lab.besides(owner).addr()
        );
        let first_host = async {
            let status = text(&lab, "show vole --json").await;
            let (mut stream, _) = listener.accept().await.unwrap();
            let _ = stream.read(&mut [0; 4096]).await;
            let length = status.len();
            let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}");
            stream.write_all(format!("{head}\r\n\r\n{status}").as_bytes()).await.unwrap();
            let (mut stream, _) = listener.accept().await.unwrap();
            let _ = stream.read(&mut [0; 4096]).await;
            drop(listener);
            text(&lab, &format!("drain {}", lab.name(owner))).await;
            let host = async || lab.besides(owner).machine("vole").await.unwrap().host;
            while host().await.is_none_or(|it| it == lab.name(owner)) {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        let mut save = command(&lab, words);
        tokio::join!(succeeds(save.env("ROOST_URL", urls)), first_host);
    };
    tokio::join!(
        check("flush vole"),
        check("suspend vole"),
        check("checkpoint create vole"),
        check("fork vole wren"),
    );
}

#[tokio::test]
async fn a_mistake_gets_one_clear_line() {
    let lab = Lab::start(1).await;
    text(&lab, "create vole").await;
    let with = |name: &str, value: &str| {
        let mut command = command(&lab, "ls");
        command.env(name, value);
        command
    };
    for (mut command, mentioned) in [
        (command(&lab, "show nobody"), "not_found"),
        (command(&lab, "create vole"), "name_taken"),
        (command(&lab, "create other --memory-mib 0"), "memory_mib"),
        (with("ROOST_TOKEN", "wrong"), "unauthorized"),
        (with("ROOST_TOKEN", ""), "ROOST_TOKEN"),
        (with("ROOST_URL", "http://127.0.0.1:1"), "cannot reach 127.0.0.1:1"),
        (with("ROOST_URL", "ftp://127.0.0.1"), "http://"),
        (with("ROOST_URL", ""), "roost dev"),
    ] {
        let complaint = fails(&mut command).await;
        assert!(complaint.contains(mentioned) && complaint.lines().count() == 1, "{complaint}");
    }
    assert!(fails(&mut command(&lab, "rm ../hosts")).await.contains("not a valid name"));
    assert!(fails(&mut command(&lab, "ls --colour")).await.contains("--colour"));
}

#[tokio::test]
async fn completions_know_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let script =
            succeeds(&mut roost(&std::env::temp_dir(), &format!("completions {shell}"))).await;
        assert!(script.contains("checkpoint") && script.contains("idle-timeout-ms"));
    }
}

#[tokio::test]
async fn a_tokens_whole_life() {
    let lab = Lab::start(1).await;
    text(&lab, "create vole").await;
    let made = text(&lab, "token create vole --expires-in-s 600").await;
    let (id, token) = (row(&made, "id")[1], row(&made, "token")[1]);
    row(&text(&lab, "token ls").await, id);
    assert_eq!(parsed(&lab, &format!("token show {id}")).await["machines"], json!(["vole"]));
    succeeds(command(&lab, "wake vole").env("ROOST_TOKEN", token)).await;
    assert!(fails(command(&lab, "ls").env("ROOST_TOKEN", token)).await.contains("forbidden"));
    text(&lab, &format!("token rm {id}")).await;
    let refused = fails(command(&lab, "wake vole").env("ROOST_TOKEN", token)).await;
    assert!(refused.contains("unauthorized"), "{refused}");
}

#[tokio::test]
async fn bash_completes_commands_flags_and_values() {
    let scratch = tempfile::tempdir().unwrap();
    let script = succeeds(&mut roost(scratch.path(), "completions bash")).await;
    std::fs::write(scratch.path().join("completions"), script).unwrap();
    for (typed, expected) in [
        ("susp", "suspend"),
        ("host --peer-l", "--peer-listen"),
        ("volume create --si", "--size-mib"),
        ("ls --js", "--json"),
        ("host --log-format j", "json"),
    ] {
        let press_tab = format!(
            r#"source completions; COMP_WORDS=(roost {typed}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
            _roost roost "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}""#
        );
        let mut bash = Command::new("bash");
        let offered = succeeds(bash.args(["-c", &press_tab]).current_dir(&scratch)).await;
        assert_eq!(offered.trim(), expected);
    }
}
