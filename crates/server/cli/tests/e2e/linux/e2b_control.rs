//! E2B's control API over plain HTTP: repeats, refusals, and states that are hard to know.

use roost_store::Backend;

use crate::backups::on_bucket;
use crate::harness::processes::{fails, freeze, signal, succeeds};
use crate::harness::*;

async fn make(client: &Client, body: Value) -> String {
    let made: Value = client.call_json(&post("/v2/sandboxes").json(&body)).await.unwrap();
    made["sandboxID"].as_str().unwrap().to_owned()
}

async fn show(client: &Client, name: &str) -> Result<Value, CallError> {
    client.call_json(&get(format!("/sandboxes/{name}"))).await
}

/// The status of a call's answer, whatever that is.
async fn status(client: &Client, request: Request) -> u16 {
    match client.call(&request).await {
        Ok(answer) => answer.status.as_u16(),
        Err(CallError::Refused(answer)) => answer.status.as_u16(),
        Err(error) => panic!("{error}"),
    }
}

fn pause(name: &str) -> Request {
    post(format!("/sandboxes/{name}/pause")).json(&json!({}))
}

#[tokio::test]
async fn a_repeat_gets_its_first_answer_in_a_drain_and_after_its_source_is_gone() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let parent = make(&client, json!({"templateID": "base"})).await;
    let calls = [
        ("/v1/machines".to_owned(), json!({"image": "base"})),
        ("/v2/sandboxes".to_owned(), json!({"templateID": "base"})),
        (format!("/sandboxes/{parent}/fork"), json!({})),
        (format!("/sandboxes/{parent}/fork"), json!({"count": 2})),
        (format!("/sandboxes/{parent}/snapshots"), json!({})),
    ];
    let call_each = async || {
        let mut answers = Vec::new();
        for (path, body) in &calls {
            let call = post(path).header("idempotency-key", "key").json(body);
            answers.push(retried(async || client.call_json::<Value>(&call).await).await);
        }
        answers
    };
    let first = call_each().await;
    assert_eq!(call_each().await, first);
    lab.converged(7).await;
    succeeds(&mut lab.cli("drain host-0")).await;
    assert_eq!(call_each().await, first);
    succeeds(&mut lab.cli("drain host-0 --undo")).await;
    client.delete(&parent).await.unwrap();
    succeeds(&mut lab.cli("image rm base")).await;
    assert_eq!(call_each().await, first);
}

#[tokio::test]
async fn a_repeat_does_not_wake_a_sandbox_that_has_been_paused_since() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let mut call = post("/v2/sandboxes").json(&json!({"templateID": "base"}));
    for id in ["/sandboxID", "/0/sandbox/sandboxID"] {
        let keyed = call.header("idempotency-key", "key");
        let made: Value = retried(async || client.call_json(&keyed).await).await;
        let name = made.pointer(id).and_then(Value::as_str).unwrap_or_else(|| panic!("{made}"));
        until("it runs", async || {
            retried(async || client.call(&keyed).await).await;
            client.machine(name).await.unwrap().state == "running"
        })
        .await;
        until("it is paused", async || matches!(status(&client, pause(name)).await, 204 | 409))
            .await;
        retried(async || client.call(&keyed).await).await;
        assert_eq!(show(&client, name).await.unwrap()["state"], "paused");
        call = post(format!("/sandboxes/{name}/fork")).json(&json!({}));
    }
}

#[tokio::test]
async fn a_pause_that_fails_keeps_the_timeout_and_one_that_is_refused_changes_nothing() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let name = make(&client, json!({"templateID": "base", "timeout": 3000})).await;
    lab.sh(&name, "true").await;
    let ends_at = async || show(&client, &name).await.unwrap()["endAt"].to_string();
    let set_timeout = async |seconds: u32| {
        let call = post(format!("/sandboxes/{name}/timeout")).json(&json!({"timeout": seconds}));
        client.call(&call).await.unwrap();
        ends_at().await
    };
    let before = set_timeout(3000).await;

    let guests = super::qemus(&lab, 0);
    futures::future::join_all(guests.iter().map(|&pid| freeze(pid))).await;
    let failed = status(&client, pause(&name)).await;
    guests.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert_eq!(ends_at().await, before, "the timeout has changed, after a {failed}");
    assert_eq!(failed, 503);

    let past_end = set_timeout(0).await;
    retried(async || client.suspend(&name).await).await;
    assert_eq!(status(&client, pause(&name)).await, 409);
    assert_eq!(ends_at().await, past_end);
}

#[tokio::test]
async fn a_pause_that_follows_a_failed_one_leaves_no_timeout() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let name = make(&client, json!({"templateID": "base", "timeout": 3000})).await;
    lab.sh(&name, "true").await;
    let guests = super::qemus(&lab, 0);
    futures::future::join_all(guests.iter().map(|&pid| freeze(pid))).await;
    // Whatever the first pause writes as it fails is still on its way when the second comes.
    let (failed, hold) = tokio::join!(status(&client, pause(&name)), async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        lab.tap.hold_writes(&format!("machines/{name}/"), Stage::Request)
    });
    assert_ne!(failed, 204);
    guests.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let request = pause(&name);
    tokio::join!(retried(async || client.call(&request).await), async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        lab.tap.stop_catching();
        hold.release().await
    });
    assert_eq!(status(&client, pause(&name)).await, 409, "it still had a timeout to remove");
}

#[tokio::test]
async fn a_sandbox_is_not_called_paused_already_while_the_bucket_has_a_timeout_that_kills_it() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let doomed = json!({"templateID": "base", "timeout": 3000, "autoPause": false});
    let name = make(&client, doomed).await;
    retried(async || client.suspend(&name).await).await;
    // The timeout passes while the first pause is waiting for the bucket.
    let soon = post(format!("/sandboxes/{name}/timeout")).json(&json!({"timeout": 8}));
    client.call(&soon).await.unwrap();
    let _hold = lab.tap.hold_writes(&format!("machines/{name}/"), Stage::Request);
    assert_ne!(status(&client, pause(&name)).await, 204);
    assert_ne!(status(&client, pause(&name)).await, 409);
}

#[tokio::test]
async fn a_strict_pause_is_refused() {
    let lab = Lab::start(1).await;
    let strict = pause("any").json(&json!({"requireHealthyGuest": true}));
    assert_eq!(status(&lab.client(0), strict).await, 422);
}

#[tokio::test]
async fn a_name_that_is_both_an_images_and_a_snapshots_makes_no_sandbox() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let parent = make(&client, json!({"templateID": "base"})).await;
    let snapshot =
        |name| post(format!("/sandboxes/{parent}/snapshots")).json(&json!({"name": name}));
    assert_eq!(status(&client, snapshot("base")).await, 409);

    retried(async || client.call(&snapshot("mine")).await).await;
    super::make_tar(&lab, "true").await;
    succeeds(&mut lab.image_command("import mine root.tar --memory-mib 128 --disk-mib 200")).await;
    let create = post("/v2/sandboxes").json(&json!({"templateID": "mine"}));
    assert_eq!(status(&client, create).await, 409);
}

#[tokio::test]
async fn a_call_at_one_of_e2bs_fixed_paths_is_not_taken_for_a_call_on_that_name() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("metrics", "").await;
    let many = get("/sandboxes/metrics?sandbox_ids=vole,wren");
    assert_eq!(client.call_json::<Value>(&many).await.unwrap(), json!({"sandboxes": {}}));
    assert_eq!(show(&client, "metrics").await.unwrap()["sandboxID"], "metrics");

    let snapshot = post("/sandboxes/metrics/snapshots").json(&json!({"name": "tags"}));
    let snapshot: Value = retried(async || client.call_json(&snapshot).await).await;
    let tags = json!({"name": "base", "target": "base", "tags": ["v1"]});
    // A proxy may drop the body of a DELETE.
    let (remove, assign) = (delete("/templates/tags"), post("/templates/tags"));
    let with_body = remove.clone().json(&tags);
    for (call, expected) in
        [(with_body.clone(), 404), (remove, 400), (assign.json(&tags), 201), (with_body, 204)]
    {
        assert_eq!(status(&client, call).await, expected);
    }
    let id = snapshot["snapshotID"].as_str().unwrap();
    for template in ["tags", id] {
        make(&client, json!({"templateID": template})).await;
    }
    assert_eq!(status(&client, delete(format!("/templates/{id}"))).await, 204);
    assert_eq!(status(&client, get("/v1/machines/tags")).await, 404);
}

#[tokio::test]
async fn nothing_runs_or_changes_a_snapshot_before_or_after_its_host_has_crashed() {
    let lab = Lab::with_linux(2).await;
    let parent = make(&lab.client(0), json!({"templateID": "base"})).await;
    lab.sh(&parent, "touch before; nohup sleep 1d >/dev/null 2>&1 &").await;
    let snapshot = post(format!("/sandboxes/{parent}/snapshots")).json(&json!({"name": "golden"}));
    retried(async || lab.client(0).call(&snapshot).await).await;
    let checkpoint = lab.client(0).checkpoint("golden").await.unwrap();

    let on_it = |call: &str| format!("/v1/machines/golden{call}");
    let changes = [
        post(on_it("/wake")),
        post(on_it("/reboot")),
        post(on_it("/restore")).json(&json!({"checkpoint": checkpoint})),
        update("golden", json!({"public": true})),
        Request::api(Method::PUT, on_it("/service")).json(&json!({"command": "touch after"})),
        delete(on_it("/service")),
        Request::machine("golden", Method::GET, "/"),
    ];
    let complaint = fails(&mut lab.cli("exec golden -- touch after")).await;
    assert!(complaint.contains("golden is a snapshot"), "{complaint}");
    let owner = lab.owner("golden").await;
    let client = lab.client(1 - owner).with_timeout(TEST_TIMEOUT);
    for has_crashed in [false, true] {
        if has_crashed {
            lab.destroy_owner("golden").await;
            until("it is an orphan", async || {
                client.machine("golden").await.is_ok_and(|it| it.state != "unknown")
            })
            .await;
        }
        for change in &changes {
            let answer = client.send(change).await.unwrap();
            assert_eq!(answer.status, 422, "{change:?}: {answer}");
        }
    }
    let made = make(&client, json!({"templateID": "golden"})).await;
    let seen = lab.sh(&made, "ls; cat /proc/*/comm | grep -x sleep").await;
    assert_eq!(seen, "before\nsleep");
}

#[tokio::test]
async fn a_sandboxs_time_is_the_buckets_and_not_its_hosts() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", "").await;
    client.call(&post("/sandboxes/vole/timeout").json(&json!({"timeout": 600}))).await.unwrap();
    let state = async || show(&client, "vole").await.unwrap()["state"].clone();
    assert_eq!(state().await, "running");
    lab.tap.set(Mode::Ahead(std::time::Duration::from_hours(1)));
    until("its timeout has come", async || state().await == "paused").await;
}

#[tokio::test]
async fn a_snapshot_may_have_the_name_of_a_deleted_image_that_a_host_still_remembers() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    super::make_tar(&lab, "true").await;
    succeeds(&mut lab.image_command("import mine root.tar --memory-mib 128 --disk-mib 200")).await;
    assert_eq!(status(&client, post("/v1/machines").json(&json!({"image": "mine"}))).await, 201);
    // This host hears nothing of it, which is how things stand once gossip has forgotten a delete.
    let keys = lab.objects("").await.into_iter().map(|(key, _)| key);
    let is_the_images = |key: &String| key.starts_with("images/mine/") || key.contains(".mine.");
    lab.store.delete(&Vec::from_iter(keys.filter(is_the_images))).await.unwrap();

    let parent = make(&client, json!({"templateID": "base"})).await;
    let snapshot = post(format!("/sandboxes/{parent}/snapshots")).json(&json!({"name": "mine"}));
    retried(async || client.call(&snapshot).await).await;
    let create = post("/v2/sandboxes").json(&json!({"templateID": "mine"}));
    let made: Value = retried(async || client.call_json(&create).await).await;
    assert_eq!(made["templateID"], "base");
}

#[tokio::test]
async fn a_list_by_a_snapshot_has_the_sandboxes_that_were_made_from_it_and_their_forks() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let parent = make(&client, json!({"templateID": "base"})).await;
    let snapshot = post(format!("/sandboxes/{parent}/snapshots")).json(&json!({"name": "mine"}));
    retried(async || client.call(&snapshot).await).await;
    let made = make(&client, json!({"templateID": "mine"})).await;
    let fork = post(format!("/sandboxes/{made}/fork")).header("idempotency-key", "key");
    let fork = fork.json(&json!({}));
    let forks: Value = retried(async || client.call_json(&fork).await).await;
    let mut expected = [made.as_str(), forks[0]["sandbox"]["sandboxID"].as_str().unwrap()];
    expected.sort();
    for template in ["mine", "mine:default"] {
        let list = get(format!("/v2/sandboxes?template={template}"));
        let listed: Vec<Value> = client.call_json(&list).await.unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|it| &it["sandboxID"])), expected);
    }
}

/// What the SDKs' `is_running` asks.
async fn health(lab: &Lab, client: &Client, name: &str) -> u16 {
    let request =
        get("/health").header("e2b-sandbox-id", name).header("x-access-token", &lab.spec().token);
    status(client, request).await
}

#[tokio::test]
async fn a_sandbox_that_is_being_killed_or_paused_is_not_said_to_run() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    for is_kill in [true, false] {
        let name = &format!("vole-{is_kill}");
        lab.create_linux(name, "").await;
        lab.sh(name, "true").await;
        // That write must not pass for the one that stops it.
        lab.await_keeps_running(name).await;
        if is_kill {
            let timeout = post(format!("/sandboxes/{name}/timeout"));
            client.call(&timeout.json(&json!({"timeout": 600}))).await.unwrap();
        }
        assert_eq!(health(&lab, &client, name).await, 204);
        let hold = lab.tap.hold_writes(&format!("machines/{name}/"), Stage::Request);
        let stop = if is_kill { delete(format!("/sandboxes/{name}")) } else { pause(name) };
        let ask_meanwhile = async {
            hold.caught_one().await;
            let release = async {
                tokio::time::sleep(std::time::Duration::from_millis(500)).await;
                lab.tap.stop_catching();
                hold.release().await
            };
            tokio::join!(health(&lab, &client, name), release).0
        };
        let (stopped, said) = tokio::join!(status(&client, stop), ask_meanwhile);
        assert_eq!((stopped, said), (204, 502), "is_kill: {is_kill}");
    }
}

#[tokio::test]
async fn a_machine_that_was_woken_just_before_its_host_crashed_is_not_said_to_be_killed() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 600000").await;
    retried(async || lab.client(0).suspend("vole").await).await;
    lab.sh("vole", "true").await;
    let other = lab.destroy_owner("vole").await;
    until("it has another owner", async || {
        assert_eq!(health(&lab, &other, "vole").await, 503);
        other.machine("vole").await.is_ok_and(|it| it.state == "asleep")
    })
    .await;
    assert_eq!(health(&lab, &other, "vole").await, 503);
    lab.tap.set(Mode::Ahead(std::time::Duration::from_secs(61)));
    until("it is no longer in doubt", async || health(&lab, &other, "vole").await == 502).await;
}

/// L629.
#[tokio::test]
async fn a_sandbox_with_a_volume_is_copied_only_by_a_call_that_expects_no_processes() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    client.create_volume("data", 64).await.unwrap();
    let mounts = json!([{"name": "data", "path": "/volume"}]);
    let name = make(&client, json!({"templateID": "base", "volumeMounts": mounts})).await;
    lab.sh(&name, "echo kept >word").await;
    let on_it = |call: &str, body| post(format!("/sandboxes/{name}/{call}")).json(&body);
    for call in ["fork", "snapshots"] {
        assert_eq!(status(&client, on_it(call, json!({}))).await, 422);
    }
    assert_eq!(client.machines().await.unwrap().len(), 1);
    let of_files = on_it("snapshots", json!({"memory": false}));
    let snapshot: Value = retried(async || client.call_json(&of_files).await).await;
    let copy = make(&client, json!({"templateID": snapshot["snapshotID"]})).await;
    assert_eq!(lab.sh(&copy, "cat word").await, "kept");
}

/// W630. A program adds lines to a file until it finds itself in a copy of its sandbox.
#[tokio::test]
async fn a_template_has_the_files_that_were_only_in_its_snapshots_memory() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let name = make(&client, json!({"templateID": "base"})).await;
    let is_original = format!("read name </proc/sys/kernel/hostname && test $name = {name}");
    let writer = format!("while {is_original}; do echo >>lines; done >/dev/null 2>&1 &");
    lab.sh(&name, &format!("{writer} until test -s lines; do sleep 0.1; done")).await;
    let call = async |it: Request| retried(async || client.call_json::<Value>(&it).await).await;
    let snapshot = call(post(format!("/sandboxes/{name}/snapshots")).json(&json!({}))).await;
    let ordered = call(post("/v3/templates").json(&json!({"name": "derived"}))).await;
    let build = format!("/templates/derived/builds/{}", ordered["buildID"].as_str().unwrap());
    let steps = json!([{"type": "RUN", "args": ["true"]}]);
    let recipe = json!({"fromTemplate": snapshot["snapshotID"], "steps": steps});
    client.call(&post(format!("/v2{build}")).json(&recipe)).await.unwrap();
    let state = async || call(get(format!("{build}/status"))).await["status"].take();
    while matches!(state().await.as_str(), Some("waiting" | "building")) {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    let lines_in = async |template: &Value| {
        let copy = make(&client, json!({"templateID": template})).await;
        lab.sh(&copy, "wc -l <lines").await.parse::<u64>().unwrap()
    };
    assert_eq!(lines_in(&json!("derived")).await, lines_in(&snapshot["snapshotID"]).await);
}

#[tokio::test]
async fn after_a_crash_no_save_of_a_sandbox_succeeds_until_a_client_has_connected_to_it() {
    let lab = Lab::with_linux(2).await;
    let doomed = json!({"templateID": "base", "timeout": 3000, "autoPause": false});
    let name = make(&lab.client(0), doomed).await;
    lab.sh(&name, "echo data > result && sync").await;
    let client = lab.destroy_owner(&name).await.with_timeout(TEST_TIMEOUT);
    let on_it = |call: &str, body| post(format!("/sandboxes/{name}/{call}")).json(&body);
    // The second pause finds it paused already.
    let saves = [
        pause(&name),
        pause(&name),
        on_it("snapshots", json!({})),
        on_it("fork", json!({})),
        on_it("fork", json!({"count": 2})),
    ];
    for save in &saves {
        until("it is told", async || {
            let answer = client.send(&save.clone().header("lang", "js")).await.unwrap();
            assert!(matches!(answer.status.as_u16(), 500 | 503), "{save:?}: {answer}");
            answer.error().unwrap().message.contains("may have gone back to saved state")
                && show(&client, &name).await.unwrap()["state"] == "paused"
        })
        .await;
    }
    assert_eq!(client.machines().await.unwrap().len(), 1);
    assert_eq!(health(&lab, &client, &name).await, 502);
    let said = lab.cli(&format!("suspend {name} --json")).output().await.unwrap();
    assert!(String::from_utf8_lossy(&said.stderr).contains("may have gone back"), "{said:?}");
    assert!(serde_json::from_slice::<Value>(&said.stdout).unwrap()["went_back_unix_ms"].is_u64());

    retried(async || client.call(&on_it("connect", json!({}))).await).await;
    for save in &saves[1..] {
        retried(async || client.call(save).await).await;
    }
}

#[tokio::test]
async fn the_steps_of_making_a_sandbox_share_one_deadline() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0).with_timeout(TEST_TIMEOUT);
    let began = std::time::Instant::now();
    // The sandbox is made after 5 s, and its guest cannot then be read.
    let writes = lab.tap.hold_writes("machines/", Stage::Request);
    tokio::join!(make(&client, json!({"templateID": "base"})), async {
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        lab.tap.hold_reads("images/");
        writes.release().await;
    });
    assert!(began.elapsed().as_secs() < 11, "it took {:?}", began.elapsed());
}

#[tokio::test]
async fn a_sandbox_with_time_left_or_a_job_that_keeps_it_awake_runs_on_after_its_host_has_left() {
    let lab = Lab::with_linux(1).await;
    let timed = make(&lab.client(0), json!({"templateID": "base", "timeout": 3600})).await;
    lab.create_linux("busy", "--idle-timeout-ms 600000").await;
    succeeds(&mut lab.cli("exec busy --detach --keep-awake -- sleep 1d")).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    lab.restart(0).await.unwrap();
    let client = lab.client(0);
    for name in [&timed, "busy"] {
        assert_eq!(retried(async || show(&client, name).await).await["state"], "running", "{name}");
    }
    until("both run", async || lab.total("roost_machines_running").await == 2.0).await;
}

#[tokio::test]
async fn the_wake_of_a_new_sandbox_does_not_come_after_the_pause_that_follows_its_making() {
    let (lab, mut relay) = (Lab::start(0).await, Relay::bind().await);
    let mut spec = HostSpec::default();
    spec.process.args = vec![format!("--peer-advertise={}", relay.front)];
    let owner = lab.client(lab.add_host(spec).await.unwrap());
    relay.lead_to(lab.peer_addr(0));
    lab.add_base_image().await;
    let entry = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    lab.acquainted().await;
    succeeds(&mut lab.cli("drain host-1")).await;

    // The sandbox is made after 6 s, and its wake is then held up on the way to its owner.
    let writes = lab.tap.hold_writes("machines/", Stage::Request);
    let entry = entry.with_timeout(TEST_TIMEOUT);
    let (name, closed) = tokio::join!(make(&entry, json!({"templateID": "base"})), async {
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        let closed = relay.valve.write().await;
        lab.tap.stop_catching();
        writes.release().await;
        closed
    });
    let request = pause(&name);
    retried(async || owner.call(&request).await).await;
    drop(closed);
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(show(&owner, &name).await.unwrap()["state"], "paused");
}

#[tokio::test]
async fn an_imported_sandboxs_time_begins_to_run_when_a_host_first_takes_it() {
    let lab = Lab::with_linux(1).await;
    let body = json!({"templateID": "base", "timeout": 600, "autoPause": false});
    let name = &make(&lab.client(0), body).await;
    succeeds(&mut on_bucket(&lab, &format!("export backup.tar {name}"))).await;
    lab.client(0).delete(name).await.unwrap();
    lab.cut_power(0).await;
    succeeds(&mut on_bucket(&lab, "import backup.tar")).await;

    let start_later = async |hours: u64| {
        lab.tap.set(Mode::Ahead(std::time::Duration::from_secs(hours * 3600)));
        lab.spawn(0).unwrap();
        lab.wait_ready(0).await.unwrap();
    };
    start_later(1).await;
    let client = lab.client(0);
    retried(async || client.wake(name).await).await;
    lab.sh(name, "true").await;

    // Only the first takeover moves the timeout on.
    lab.cut_power(0).await;
    start_later(2).await;
    until("it has been killed", async || {
        client.wake(name).await.is_err_and(|error| error.status() == Some(404))
    })
    .await;
}
