//! The API's calls on commands and files.

use std::time::Duration;

use futures::future::join_all;

use super::*;
use crate::harness::processes::fails;

pub async fn with_vole(hosts: usize) -> (Lab, Client) {
    let lab = Lab::with_linux(hosts).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    let entry = if hosts > 1 { lab.besides(lab.owner("vole").await) } else { lab.client(0) };
    (lab, entry.with_timeout(Duration::from_secs(300)))
}

pub fn exec(command: Value) -> Request {
    post("/v1/machines/vole/exec").json(&command)
}

fn sh(script: &str) -> Request {
    exec(json!({"argv": ["sh", "-c", script], "timeout_s": 0}))
}

fn file(method: Method, query: &str) -> Request {
    Request::api(method, format!("/v1/machines/vole/files?path={query}"))
}

pub fn process(method: Method, pid: &Value, rest: &str) -> Request {
    Request::api(method, format!("/v1/machines/vole/processes/{pid}{rest}"))
}

pub async fn json_of(client: &Client, request: Request) -> Value {
    client.call_json(&request).await.unwrap()
}

async fn stdout_of(client: &Client, request: Request) -> String {
    let ran = json_of(client, request).await;
    assert_eq!(ran["exit_code"], 0, "{ran}");
    ran["stdout"].as_str().unwrap().into()
}

async fn events_of(client: &Client, request: Request) -> Vec<Value> {
    let answer = client.call(&request.header("accept", "text/event-stream")).await.unwrap();
    let lines = str::from_utf8(&answer.body).unwrap().lines();
    lines.filter_map(|it| it.strip_prefix("data: ")).map(|it| it.parse().unwrap()).collect()
}

pub fn stdout_in(events: &[Value]) -> String {
    let pieces = events.iter().filter(|it| it["type"] == "stdout");
    pieces.map(|it| it["data"].as_str().unwrap()).collect()
}

pub fn numbers(count: u32) -> String {
    (1..=count).map(|it| format!("{it}\n")).collect()
}

/// The status and the message of an error.
async fn complaint(client: &Client, request: Request) -> (u16, String) {
    let answer = client.send(&request).await.unwrap();
    (error_status(&answer), answer.error().unwrap().message)
}

/// The machine `vole` has the agent of format 6.
pub async fn check_older_agent(client: &Client) {
    assert_eq!(stdout_of(client, sh("echo hi")).await, "hi\n");
    client.call(&file(Method::PUT, "a").body("text")).await.unwrap();
    assert_eq!(client.call(&file(Method::GET, "a")).await.unwrap().body, "text");
    let pid = &json_of(client, exec(json!({"script": "sleep 999", "detach": true}))).await["pid"];
    let listed = json_of(client, get("/v1/machines/vole/processes")).await;
    assert_eq!(listed["processes"][0]["pid"], *pid);
    for request in [
        sh("touch ran").header("idempotency-key", "k"),
        exec(json!({"script": "touch ran", "stdin": "x"})),
        process(Method::GET, pid, "/output"),
    ] {
        let (status, message) = complaint(client, request).await;
        assert!(status == 422 && message.contains("roost reboot vole"), "{status}: {message}");
    }
    assert_eq!(complaint(client, file(Method::GET, "ran")).await.0, 404);
    client.call(&process(Method::DELETE, pid, "")).await.unwrap();
    let events = events_of(client, process(Method::GET, pid, "/output")).await;
    assert_eq!(events.last().unwrap()["exit_code"], 137);
}

#[tokio::test]
async fn a_command_gets_its_settings_and_gives_its_output_and_its_end() {
    let (lab, client) = with_vole(2).await;
    client.suspend("vole").await.unwrap();
    let script = "echo $WORD $PWD; cat; id -un >&2; exit 3";
    let asked = json!({"script": script, "env": {"WORD": "né"}, "cwd": "/tmp", "user": "root", "stdin": "in"});
    let answer = client.call(&exec(asked)).await.unwrap();
    assert!(answer.epoch().is_some() && answer.header("roost-wake") != Some("none"), "{answer}");
    let mut ran: Value = answer.json().unwrap();
    assert!(ran["pid"].take().is_u64());
    let expected = json!({"pid": null, "exit_code": 3, "stdout": "né /tmp\nin", "stderr": "root\n",
        "truncated": false, "timed_out": false});
    assert_eq!(ran, expected);

    let bytes = json!({"argv": ["cat"], "stdin": "/wD+", "encoding": "base64"});
    assert_eq!(stdout_of(&client, exec(bytes)).await, "/wD+");
    let long = "€".repeat(300_000);
    assert!(stdout_of(&client, exec(json!({"argv": ["cat"], "stdin": long}))).await == long);
    let events = events_of(&client, exec(json!({"argv": ["cat"], "stdin": long}))).await;
    assert!(stdout_in(&events) == long);
    assert_eq!(stdout_of(&client, exec(json!({"argv": ["true"], "stdin": long}))).await, "");

    let (all, ran) = (numbers(400_000), json_of(&client, sh("seq 400000")).await);
    let (head, tail) = (&all[..256 << 10], &all[all.len() - (768 << 10)..]);
    let gap = all.len() - (1 << 20);
    assert!(ran["stdout"] == format!("{head}\n[{gap} bytes are left out]\n{tail}"));
    assert_eq!(ran["truncated"], true);
    let events = events_of(&client, sh("seq 400000")).await;
    assert!(stdout_in(&events) == all);
    let end = json!({"type": "exit", "exit_code": 0, "timed_out": false, "offset": all.len()});
    assert_eq!((&events[0]["type"], events.last().unwrap()), (&json!("start"), &end));

    let family = json!({"argv": ["sh", "-c", "setsid sleep 7000 & sleep 7000"], "timeout_s": 2});
    let ran = json_of(&client, exec(family)).await;
    assert_eq!((&ran["timed_out"], &ran["exit_code"]), (&json!(true), &json!(137)));
    assert_eq!(lab.sh("vole", "pgrep -cfx 'sleep 7000'; true").await, "0");
}

/// W3288.
#[tokio::test]
async fn a_scripts_exit_code_is_its_own_in_an_account_that_has_debians_logout_file() {
    let (_lab, client) = with_vole(1).await;
    let add = "useradd --create-home ada && grep -q clear_console ~ada/.bash_logout";
    stdout_of(&client, exec(json!({"script": add, "user": "root"}))).await;
    for code in [0, 3] {
        let script = json!({"script": format!("set -e; exit {code}"), "user": "ada"});
        assert_eq!(json_of(&client, exec(script)).await["exit_code"], code);
    }
}

#[tokio::test]
async fn a_bad_call_on_commands_or_files_gets_a_clear_error_and_runs_nothing() {
    let (_lab, client) = with_vole(1).await;
    client.create(&NewMachine::named("probing")).await.unwrap();
    let touch = |more: Value| {
        let mut command = json!({"argv": ["touch", "ran"]});
        command.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        exec(command)
    };
    for (request, status, word) in [
        (exec(json!({})), 422, "argv"),
        (exec(json!({"argv": []})), 400, "argv"),
        (exec(json!({"argv": ["no-such-program"]})), 422, "no-such-program"),
        (exec(json!({"script": "#".repeat(200_000)})), 422, "too long"),
        (touch(json!({"script": "true"})), 422, "either"),
        (touch(json!({"cwd": "/nowhere"})), 422, "/nowhere"),
        (touch(json!({"user": "nemo"})), 422, "nemo"),
        (touch(json!({"user": "root:x"})), 400, "user"),
        (touch(json!({"env": {"A=B": ""}})), 400, "A=B"),
        (touch(json!({"stdin": "?", "encoding": "base64"})), 422, "Base64"),
        (touch(json!({"stdin": "x".repeat(2 << 20)})), 413, "bytes"),
        (touch(json!({"timeout": 1})), 400, "timeout"),
        (touch(json!({})).header("roost-if-epoch", 99), 409, "epoch"),
        (post("/v1/machines/probing/exec").json(&json!({"script": ""})), 422, "probe"),
        (post("/v1/machines/nobody/exec").json(&json!({"script": ""})), 404, "nobody"),
        (process(Method::GET, &json!(99999), "/output"), 404, "99999"),
        (process(Method::DELETE, &json!(1), ""), 404, "pid 1"),
        (file(Method::GET, "ran"), 404, "ran"),
        (file(Method::GET, "/dev/zero"), 422, "special"),
        (file(Method::PUT, "a").header("content-range", "bytes 1-1/3").body("x"), 400, "Range"),
        (file(Method::PUT, "bad%FF").body("x"), 400, "UTF-8"),
        (file(Method::GET, ""), 400, "path"),
        (file(Method::PUT, "/tmp").body("x"), 422, "directory"),
        (file(Method::PUT, "new/").body("x"), 422, "directory"),
        (file(Method::PUT, "a&mode=999").body("x"), 400, "mode"),
        (file(Method::DELETE, "/"), 422, "name"),
        (file(Method::DELETE, "~/"), 422, "name"),
    ] {
        let told = complaint(&client, request.clone()).await;
        assert!(told.0 == status && told.1.contains(word), "{}: {told:?}", request.path);
    }
    assert_eq!(client.machine("probing").await.unwrap().state, "asleep");
    let token = client.create_token(&["probing"], 900).await.unwrap().token;
    assert_eq!(complaint(&client.with_token(&token), touch(json!({}))).await.0, 403);
    let token = client.create_token(&["vole"], 900).await.unwrap().token;
    assert_eq!(stdout_of(&client.with_token(&token), sh("ls")).await, "");
}

#[tokio::test]
async fn a_command_with_a_key_runs_once_through_any_host_and_again_in_a_fork() {
    let (lab, client) = with_vole(2).await;
    let script =
        json!({"argv": ["sh", "-c", "echo x >>runs; sleep 1; cat - runs"], "stdin": "in "});
    let once = || exec(script.clone()).header("idempotency-key", "k");
    let hosts = lab.clients();
    let racing = hosts.iter().chain(&hosts).map(|host| json_of(host, once()));
    let answers = join_all(racing).await;
    assert!(answers.iter().all(|it| *it == answers[0] && it["stdout"] == "in x\n"), "{answers:?}");
    client.suspend("vole").await.unwrap();
    assert_eq!(json_of(&client, once()).await, answers[0]);
    let other = complaint(&client, sh("echo y >>runs").header("idempotency-key", "k")).await;
    assert!(other.0 == 422 && other.1.contains("another command"), "{other:?}");

    client.call(&post("/v1/machines/vole/fork").json(&json!({"name": "pup"}))).await.unwrap();
    let in_fork = post("/v1/machines/pup/exec").json(&script).header("idempotency-key", "k");
    assert_eq!(stdout_of(&client, in_fork).await, "in x\nx\n");

    let detached = json!({"script": "echo x >>runs", "detach": true});
    let detached = || exec(detached.clone()).header("idempotency-key", "d");
    let first = json_of(&client, detached()).await;
    lab.sh("vole", "until [ $(wc -l <runs) = 2 ]; do sleep 0.1; done").await;
    // The next agent has no command's result, and still knows the keys.
    drop(client.send(&sh("sudo kill -9 $PPID")).await);
    retried(async || client.call(&sh("true")).await).await;
    let forgotten = complaint(&client, once()).await;
    assert!(forgotten.0 == 422 && forgotten.1.contains("has run already"), "{forgotten:?}");
    assert_eq!(json_of(&client, detached()).await, first);
    assert_eq!(lab.sh("vole", "cat runs").await, "x\nx");
}

/// P2101.
#[tokio::test]
async fn the_results_of_keys_and_of_unread_detached_commands_outlast_many_later_ends() {
    let ((_lab, client), mut pids) = (with_vole(1).await, Vec::new());
    for number in 0..40 {
        let detached = exec(json!({"argv": ["echo", number.to_string()], "detach": true}));
        pids.push(json_of(&client, detached).await["pid"].take());
    }
    let once = || sh("echo $$").header("idempotency-key", "k");
    let first = json_of(&client, once()).await;
    for number in 0..15 {
        client.call(&sh("true").header("idempotency-key", number)).await.unwrap();
    }
    assert_eq!(json_of(&client, once()).await, first);
    for (number, pid) in pids.iter().enumerate() {
        let events = events_of(&client, process(Method::GET, pid, "/output")).await;
        assert_eq!(stdout_in(&events), format!("{number}\n"));
        assert_eq!(events.last().unwrap()["exit_code"], 0);
    }
}

#[tokio::test]
async fn a_command_is_in_the_audit_log_once_from_when_it_begins() {
    let (lab, client) = with_vole(1).await;
    let lines = || lab.times_logged(0, r#"path="/v1/machines/vole/exec" status=200 outcome="ok""#);
    tokio::join!(stdout_of(&client, sh("until [ -e go ]; do sleep 0.1; done")), async {
        until("it is in the log", async || lines() == 1).await;
        client.call(&file(Method::PUT, "go")).await.unwrap();
    });
    client.call(&file(Method::GET, "go")).await.unwrap();
    until("a later call is too", async || lab.times_logged(0, r#"method="GET" path="/v1"#) > 0)
        .await;
    assert_eq!(lines(), 1);
}

#[tokio::test]
async fn a_detached_command_is_listed_read_from_any_offset_and_killed_with_its_children() {
    let (lab, client) = with_vole(1).await;
    let script = "printf 'one\\342\\202'; setsid sleep 7000 & touch began; wait";
    let asked = exec(json!({"argv": ["sh", "-c", script], "detach": true}));
    let answer = client.call(&asked).await.unwrap();
    assert_eq!(answer.status, 201);
    let pid = &answer.json::<Value>().unwrap()["pid"];
    let output = async |query: &str| json_of(&client, process(Method::GET, pid, query)).await;
    until("it has written", async || output("/output").await["stdout"] == "one").await;
    let so_far = output("/output?offset=1").await;
    assert_eq!(
        [&so_far["stdout"], &so_far["offset"], &so_far["exit_code"]],
        [&json!("ne"), &json!(3), &json!(null)]
    );
    assert_eq!(complaint(&client, process(Method::GET, pid, "/output?offset=9")).await.0, 422);
    lab.sh("vole", "until [ -e began ]; do sleep 0.1; done").await;
    let row = async || {
        let table = succeeds(&mut lab.cli("ps vole")).await;
        let row = table.lines().find(|it| it.starts_with(&format!("{pid} "))).unwrap();
        Vec::from_iter(row.split_whitespace().skip(1).take(3)).join(" ")
    };
    assert_eq!(row().await, "running - sh");
    succeeds(&mut lab.cli(&format!("kill vole {pid}"))).await;
    assert_eq!(lab.sh("vole", "pgrep -cfx 'sleep 7000'; true").await, "0");
    until("it has ended", async || row().await == "ended 137 sh").await;
    let rest = output("/output?offset=3&encoding=base64").await;
    assert_eq!(
        [&rest["stdout"], &rest["offset"], &rest["exit_code"]],
        [&json!("4oI="), &json!(5), &json!(137)]
    );

    let chatty = exec(json!({"argv": ["sh", "-c", "seq 400000; touch done"], "detach": true}));
    let pid = &json_of(&client, chatty).await["pid"];
    lab.sh("vole", "until [ -e done ]; do sleep 0.1; done").await;
    let events = events_of(&client, process(Method::GET, pid, "/output")).await;
    let offset = events[0]["offset"].as_u64().unwrap() as usize;
    assert!(offset > 0 && stdout_in(&events) == numbers(400_000)[offset..]);
    assert_eq!(json_of(&client, process(Method::GET, pid, "/output")).await["truncated"], true);
}

#[tokio::test]
async fn a_call_follows_its_command_through_a_move_but_not_back_to_saved_state() {
    let (lab, client) = with_vole(2).await;
    let waits_for =
        |name| format!("seq 3; touch began; until [ -e {name} ]; do sleep 0.1; done; seq 200000");
    let until_begun = async || lab.sh("vole", "until rm began 2>&-; do sleep 0.1; done").await;
    let (owner, epoch) =
        (lab.name(lab.owner("vole").await), client.machine("vole").await.unwrap().epoch);
    let (events, ()) = tokio::join!(events_of(&client, sh(&waits_for("moved"))), async {
        until_begun().await;
        client.drain(&owner).await.unwrap();
        until_moved(&client, "vole", &owner).await;
        retried(async || client.call(&file(Method::PUT, "moved")).await).await;
    });
    assert!(stdout_in(&events) == numbers(3) + &numbers(200_000), "{:?}", events.last());
    assert_eq!(complaint(&client, sh("true").header("roost-if-epoch", epoch)).await.0, 409);

    // The command is in the checkpoint, with the same output, so only the epoch shows that it has gone back.
    let (told, ()) = tokio::join!(complaint(&client, sh(&waits_for("never"))), async {
        until_begun().await;
        let checkpoint = client.checkpoint("vole").await.unwrap();
        client.restore("vole", &checkpoint).await.unwrap();
    });
    assert!(told.0 == 502 && told.1.contains("gone back"), "{told:?}");

    let (events, ()) = tokio::join!(events_of(&client, sh(&waits_for("never"))), async {
        until_begun().await;
        client.suspend("vole").await.unwrap();
    });
    assert!(
        events.last().unwrap()["message"].as_str().unwrap().contains("suspended"),
        "{events:?}"
    );
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
}

#[tokio::test]
async fn files_are_written_whole_read_listed_and_deleted() {
    let (lab, client) = with_vole(2).await;
    let large: Vec<u8> =
        (0..3u32 << 20).map(|n| (n.wrapping_mul(0x9E37_79B9) >> 24) as u8).collect();
    for (query, bytes) in
        [("a%20b/c%26d", &large[..]), ("a%20b/empty", b""), ("a%20b/j&mode=755", b"{}")]
    {
        let answer = client.call(&file(Method::PUT, query).body(bytes.to_vec())).await.unwrap();
        assert!(answer.status == 204 && answer.epoch().is_some());
        let read = client.call(&file(Method::GET, query.split('&').next().unwrap())).await.unwrap();
        assert!(read.body == bytes && read.epoch().is_some());
        assert_eq!(read.header("content-type"), Some("application/octet-stream"));
        assert_eq!(read.header("x-content-type-options"), Some("nosniff"));
    }
    lab.sh("vole", "cd 'a b'; ln -s j link; mkdir z").await;
    let listed = json_of(&client, file(Method::GET, "a%20b")).await;
    let brief =
        |it: &Value| format!("{} {} {}", it["name"], it["type"], it["owner"]).replace('"', "");
    let entries = listed["entries"].as_array().unwrap();
    let expected = [
        "c&d file user",
        "empty file user",
        "j file user",
        "link symlink user",
        "z directory user",
    ];
    assert_eq!(Vec::from_iter(entries.iter().map(brief)), expected);
    assert_eq!(
        (&entries[0]["size_bytes"], &entries[2]["mode"]),
        (&json!(large.len()), &json!("755"))
    );

    let mut socket = tokio::net::TcpStream::connect(client.addr()).await.unwrap();
    let head = format!(
        "PUT /v1/machines/vole/files?path=a%20b/j HTTP/1.1\r\nhost: api\r\nauthorization: Bearer {}\r\n\
         transfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n",
        client.token().unwrap()
    );
    tokio::io::AsyncWriteExt::write_all(&mut socket, head.as_bytes()).await.unwrap();
    tokio::io::AsyncWriteExt::shutdown(&mut socket).await.unwrap();
    drop(tokio::io::copy(&mut socket, &mut tokio::io::sink()).await);
    assert_eq!(lab.sh("vole", "cat 'a b/j'").await, "{}");

    for _ in 0..2 {
        assert_eq!(client.call(&file(Method::DELETE, "a%20b")).await.unwrap().status, 204);
    }
    assert_eq!(lab.sh("vole", "ls").await, "");
}

#[tokio::test]
async fn a_machines_env_reaches_every_command_and_no_call_shows_its_values() {
    let lab = Lab::start(1).await;
    let missing = fails(lab.cli("create vole").env_remove("ROOST_IMAGE")).await;
    assert!(missing.contains("roost image build base"), "{missing}");
    lab.add_base_image().await;
    let client = lab.client(0);
    until("the image is known", async || client.call(&get("/v1/images/base")).await.is_ok()).await;
    lab.create_linux("vole", "--env A=hush-hush --env B=b").await;
    let own = json!({"script": "echo $A $B $C", "env": {"B": "own"}});
    assert_eq!(stdout_of(&client, exec(own)).await, "hush-hush own\n");
    succeeds(&mut lab.cli("fork vole pup --env B=pup")).await;
    let changed = json_of(&client, update("vole", json!({"env": {"C": "c"}}))).await;
    assert_eq!(changed["env_names"], json!(["C"]));
    assert_eq!(lab.sh("vole", "echo $A $B $C").await, "c");
    assert_eq!(lab.sh("pup", "echo $A $B $C").await, "hush-hush pup");
    let shown = json_of(&client, get("/v1/machines/pup")).await;
    assert!(shown["env_names"] == json!(["A", "B"]) && !shown.to_string().contains("hush"));
    for (env, status) in [(json!({"": "x"}), 400), (json!({"A": "x".repeat(16 << 10)}), 413)] {
        assert_eq!(complaint(&client, update("vole", json!({"env": env}))).await.0, status);
    }
    succeeds(&mut lab.cli("update pup --env none")).await;
    assert_eq!(lab.sh("pup", "echo $A $B $C").await, "");
}
