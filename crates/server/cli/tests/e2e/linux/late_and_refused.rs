//! Calls on files and commands that must not take effect: refused ones, late ones and another machine's.

use std::time::Duration;

use super::*;

fn file(name: &str, method: Method, path: &str) -> Request {
    Request::api(method, format!("/v1/machines/{name}/files?path={path}"))
}

fn as_root(name: &str, script: &str) -> Request {
    let command = json!({"argv": ["sh", "-c", script], "user": "root", "timeout_s": 0});
    post(format!("/v1/machines/{name}/exec")).json(&command)
}

async fn stdout_of(client: &Client, request: Request) -> String {
    let ran: Value = client.call_json(&request).await.unwrap();
    assert_eq!(ran["exit_code"], 0, "{ran}");
    ran["stdout"].as_str().unwrap().trim().into()
}

async fn assert_refused(client: &Client, request: Request, reason: &str) {
    let answer = client.send(&request).await.unwrap();
    let is_told = answer.error().is_some_and(|it| it.message.contains(reason));
    assert!(is_told && error_status(&answer) == 422, "{answer}");
}

/// A fleet with the machine `vole`, which has a volume.
async fn with_volume() -> (Lab, Client) {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(Duration::from_secs(300));
    client.create_volume("data", 64).await.unwrap();
    lab.create_linux("vole", "--volume data --idle-timeout-ms 0").await;
    lab.sh("vole", "true").await;
    (lab, client)
}

#[tokio::test]
async fn a_delete_of_a_mount_point_and_a_write_to_a_missing_volume_are_refused_with_no_effect() {
    let (lab, client) = with_volume().await;
    let script =
        "mkdir -p '/a/b c' && mount -t tmpfs x '/a/b c' && touch /volume/f /a/f '/a/b c/f'";
    stdout_of(&client, as_root("vole", script)).await;
    for path in ["/volume", "/volume/", "/a", "/a/b%20c"] {
        assert_refused(&client, file("vole", Method::DELETE, path), "mount point").await;
    }
    stdout_of(&client, as_root("vole", "ls /volume/f /a/f '/a/b c/f'")).await;

    lab.create_linux("wren", "").await;
    lab.sh("wren", "ln -s /volume/f link").await;
    for path in ["/volume/f", "/volume/a/f", "link"] {
        assert_refused(&client, file("wren", Method::PUT, path).body("x"), "no volume").await;
    }
    assert_eq!(lab.sh("wren", "ls /volume").await, "");
}

#[tokio::test]
async fn a_try_that_its_client_has_repeated_or_abandoned_does_not_undo_a_later_write() {
    let (_lab, client) = with_volume().await;
    let on_file = |method| file("vole", method, "/volume/f");
    let write = |text, attempt| on_file(Method::PUT).body(text).header("roost-attempt", attempt);
    client.call(&write("repeated", "1 1")).await.unwrap();
    client.call(&write("later", "3 0 2")).await.unwrap();
    assert_refused(&client, write("late", "1 0"), "overtaken").await;
    let late = on_file(Method::DELETE).header("roost-attempt", "2 0");
    assert_refused(&client, late, "overtaken").await;
    assert_eq!(error_status(&client.send(&write("junk", "1")).await.unwrap()), 400);
    assert_eq!(client.call(&on_file(Method::GET)).await.unwrap().body, "later");
}

#[tokio::test]
async fn an_unforced_reboot_waits_for_the_overwrite_of_a_file_with_two_names() {
    const BYTES: usize = 8 << 20;
    let (_lab, client) = with_volume().await;
    // The agent's writes to the volume are slowed, so that its copy is still under way at the reboot.
    let script = format!(
        "cd /volume && head -c {BYTES} /dev/zero >f && ln f g && chattr +S f && sync &&
         echo 1000 10000 >/sys/fs/cgroup/machine/agent/cpu.max"
    );
    stdout_of(&client, as_root("vole", &script)).await;
    let upload = file("vole", Method::PUT, "/volume/f").body(vec![b'n'; BYTES]);
    let reboot = async {
        let watch = "until [ \"$(head -c 1 /volume/f)\" = n ]; do sleep 0.02; done";
        stdout_of(&client, as_root("vole", watch)).await;
        retried(async || client.call(&post("/v1/machines/vole/reboot")).await).await;
    };
    drop(tokio::join!(client.send(&upload), reboot));
    let count = || as_root("vole", "tr -cd n </volume/g | wc -c");
    retried(async || client.wake("vole").await).await;
    assert_eq!(stdout_of(&client, count()).await, BYTES.to_string());
}

#[tokio::test]
async fn a_later_machine_of_a_name_has_its_own_keys_and_an_image_has_no_ended_commands() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(Duration::from_secs(300));
    let step = || as_root("vole", "echo >>/runs; wc -l </runs").header("idempotency-key", "step");
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    assert_eq!(stdout_of(&client, step()).await, "1");
    for words in ["image commit vole golden", "fork vole wren", "rm vole", "fork wren vole"] {
        succeeds(&mut lab.cli(words)).await;
    }
    lab.sh("vole", "true").await;
    assert_eq!([stdout_of(&client, step()).await, stdout_of(&client, step()).await], ["2", "2"]);

    succeeds(&mut lab.cli("create mole --image golden")).await;
    let listed = retried(async || client.call(&get("/v1/machines/mole/processes")).await).await;
    assert_eq!(listed.json::<Value>().unwrap()["processes"], json!([]));
    assert_eq!(stdout_of(&client, as_root("mole", "find /run/roost -name 'keys*'")).await, "");
}
