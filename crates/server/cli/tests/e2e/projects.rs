//! Projects: what their tokens reach, their quotas, the audit lines and usage.

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::backups::on_bucket;
use crate::harness::processes::{roost, succeeds};
use crate::harness::*;

/// The calls that name nothing in their paths, and that a project may make. Each of them sees or makes
/// only that project's things. Any other such call must be the operator's alone.
const WITHIN_A_PROJECT: &[&str] = &[
    "create_machine",
    "list_machines",
    "create_volume",
    "list_volumes",
    "create_secret",
    "list_secrets",
    "create_token",
    "list_tokens",
    "create_image",
    "create_upload",
    "delete_build_cache",
    "list_events",
    "create_webhook",
    "list_webhooks",
    "list_images",
    "show_usage",
];

/// A good body for each call that needs one. Without it a call gets 400, whosever the thing is.
fn body_of(call: &str, checkpoint: &str) -> Value {
    match call {
        "restore" => json!({"checkpoint": checkpoint}),
        "set_service" => json!({"command": "true"}),
        "exec" => json!({"argv": ["true"]}),
        "acknowledge_output" => json!({"reader": 1, "offset": 0}),
        _ => json!({}),
    }
}

/// A call's `path` for the thing `name`, with what else it needs.
fn filled(path: &str, name: &str, id: &str) -> String {
    let path = path.replace("{name}", name).replace("{id}", id).replace("{pid}", "1");
    path.replace("/files", "/files?path=a")
}

/// Makes a project with these `fields`, and returns a client that has a token for it.
pub async fn project(operator: &Client, name: &str, mut fields: Value) -> Client {
    fields["name"] = name.into();
    operator.call(&post("/v1/projects").json(&fields)).await.unwrap();
    let ask = post("/v1/tokens").json(&json!({"project": name}));
    operator.with_token(operator.call_json::<Value>(&ask).await.unwrap()["token"].as_str().unwrap())
}

async fn names(client: &Client, kind: &str) -> Vec<String> {
    let page: Value = client.call_json(&get(format!("/v1/{kind}"))).await.unwrap();
    page[kind].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().into()).collect()
}

fn patch(path: &str, fields: Value) -> Request {
    Request::api(Method::PATCH, path).json(&fields)
}

/// Gives `holder` a running `machine`, and one of each other thing under the same name.
async fn make_one_of_each(holder: &Client, machine: &str) {
    holder.make_with_volume(machine, machine).await;
    let webhook = json!({"name": machine, "url": "http://hidden.invalid", "enabled": false});
    holder.call(&post("/v1/webhooks").json(&webhook)).await.unwrap();
    holder.count(machine).await.unwrap();
    holder.call(&crate::vault::create(machine, "probe")).await.unwrap();
}

/// The ways to the machine and the volume `name` that are not a plain call in the document. `space` is what
/// their project qualifies names with.
fn indirect_attempts(name: &str, space: &str, key: &str) -> Vec<Request> {
    let attach = |volume: String| post("/v1/machines").json(&json!({"volume": volume}));
    let as_key = |request: Request| request.header("x-api-key", key);
    vec![
        Request::machine(name, Method::POST, "/count"),
        attach(name.to_owned()),
        attach(format!("{space}{name}")),
        post("/v1/tokens").json(&json!({"machines": [name]})),
        post(format!("/v1/machines/{name}/fork")).json(&json!({"count": 2})),
        post("/v1/images").json(&json!({"name": "copy", "machine": name})),
        update(name, json!({"memory_mib": 128})),
        delete(format!("/v1/machines/{name}?force=true")),
        as_key(get(format!("/sandboxes/{name}"))),
        as_key(post(format!("/sandboxes/{name}/snapshots"))),
        get("/v1/events?project=hidden"),
        get("/v1/usage?project=hidden"),
    ]
}

#[tokio::test]
async fn no_call_in_the_openapi_document_lets_a_project_reach_what_is_anothers() {
    let lab = Lab::start(2).await;
    let operator = lab.client(0);
    let (alpha, beta) = (
        project(&operator, "alpha", json!({})).await,
        project(&operator, "hidden", json!({})).await,
    );
    let mut victims = Vec::new();
    for (holder, machine, space) in [(&beta, "hidden-a", "hidden__"), (&operator, "hidden-b", "")] {
        make_one_of_each(holder, machine).await;
        let token = holder.create_token(&[machine], 3600).await.unwrap().id;
        victims.push((machine, space, holder.checkpoint(machine).await.unwrap(), token));
    }
    operator.suspend("hidden-b").await.unwrap();
    lab.converged(2).await;
    let before = operator.replica().await.unwrap().digest;
    let document: Value = operator.call_json(&get("/openapi.json")).await.unwrap();
    let paths = document["paths"].as_object().unwrap().iter().filter(|it| it.0.starts_with("/v1/"));
    let calls =
        paths.flat_map(|(path, item)| item.as_object().unwrap().iter().map(move |it| (path, it)));
    let mut attempts = Vec::new();
    for (path, (method, call)) in calls {
        let (id, method) = (call["operationId"].as_str().unwrap(), method.to_uppercase());
        for (name, space, checkpoint, token) in &victims {
            let (own_id, expected) = match path.split('/').nth(2).unwrap() {
                _ if WITHIN_A_PROJECT.contains(&id) && method != "GET" => continue,
                _ if WITHIN_A_PROJECT.contains(&id) => ("", 200),
                "hosts" | "projects" => ("", 403),
                _ if id == "move_machine" => ("", 403),
                _ if !path.contains('{') => ("", 403),
                "machines" | "webhooks" | "volumes" | "images" | "secrets" => {
                    (checkpoint.as_str(), 404)
                }
                // Only a Linux host makes builds and images, so `linux::projects` tries real ones.
                "builds" => ("01900000-0000-7000-8000-000000000000", 404),
                "tokens" => (token.as_str(), 404),
                kind => panic!("give the other project one of the {kind}, and try {id} on that"),
            };
            for name in [(*name).to_owned(), format!("{space}{name}")] {
                let request = Request::api(method.parse().unwrap(), filled(path, &name, own_id));
                attempts.push((request.json(&body_of(id, checkpoint)), expected));
            }
        }
    }
    for (name, space, ..) in &victims {
        let others = indirect_attempts(name, space, alpha.token().unwrap()).into_iter();
        attempts.extend(others.map(|request| (request, 404)));
    }
    for host in lab.clients() {
        for (request, expected) in &attempts {
            let answer = host.with_token(alpha.token().unwrap()).send(request).await.unwrap();
            assert_eq!(answer.status, *expected, "{request:?}: {answer}");
            let telltale = if *expected == 200 { "hidden" } else { "probe" };
            assert!(
                !String::from_utf8_lossy(&answer.body).contains(telltale),
                "{request:?}: {answer}"
            );
        }
    }
    // The agent's port words its errors as E2B does, so it is compared with that of no machine.
    for path in ["/files", "/health"] {
        let ask = async |name: &str| {
            let answer = alpha
                .send(&Request::machine(&format!("49983-{name}"), Method::GET, path))
                .await
                .unwrap();
            (answer.status, answer.error_code().unwrap().to_owned())
        };
        assert_eq!(ask("hidden-a").await, ask("nobody").await, "{path}");
    }
    assert_eq!(operator.replica().await.unwrap().digest, before);
    assert_eq!(operator.machine("hidden-b").await.unwrap().state, "asleep");
    assert_eq!(beta.count("hidden-a").await.unwrap().0.counter, 2);
}

#[tokio::test]
async fn projects_share_machines_names_and_nothing_else_and_an_import_keeps_them_apart() {
    let lab = Lab::start(1).await;
    let (operator, longest) = (lab.client(0), "b".repeat(60));
    let (alpha, beta) = (
        project(&operator, "alpha", json!({})).await,
        project(&operator, &longest, json!({})).await,
    );
    let (volume, mut made) = (&"v".repeat(63), Vec::new());
    for (seed, client) in [(1, &alpha), (2, &beta)] {
        client.create_volume(volume, 8).await.unwrap();
        let create =
            post("/v1/machines").header("idempotency-key", "same").json(&json!({"volume": volume}));
        let machine: Value = client.call_json(&create).await.unwrap();
        assert_eq!(client.call_json::<Value>(&create).await.unwrap(), machine);
        assert_eq!(machine["volume"], **volume);
        let name = machine["name"].as_str().unwrap().to_owned();
        client.fill(&name, Volume, 0..4, seed).await;
        client.suspend(&name).await.unwrap();
        assert_eq!(
            (names(client, "machines").await, names(client, "volumes").await),
            (vec![name.clone()], vec![volume.clone()])
        );
        made.push(name);
    }
    assert_eq!(
        names(&operator, "volumes").await,
        ["alpha", &longest].map(|it| format!("{it}__{volume}"))
    );

    // A fork is its parent's project's, whoever asks for it.
    operator
        .call(&post(format!("/v1/machines/{}/fork", made[0])).json(&json!({"name": "pup"})))
        .await
        .unwrap();
    let for_pup = alpha.with_token(&alpha.create_token(&["pup"], 3600).await.unwrap().token);
    for_pup.count("pup").await.unwrap();
    assert_eq!(refusal(for_pup.count(&made[0]).await), 403);
    assert_eq!(refusal(alpha.create_token(&["free"], 3600).await), 404);
    assert_eq!(
        refusal(alpha.call(&post("/v1/tokens").json(&json!({"project": "alpha"}))).await),
        403
    );
    assert_eq!(refusal(beta.create(&sleepless("pup")).await), 409);
    alpha.delete("pup").await.unwrap();
    beta.make("pup").await;
    assert_eq!(
        (refusal(alpha.count("pup").await), refusal(for_pup.count("pup").await)),
        (404, 403)
    );

    let file = lab.dir().join("all.tar");
    succeeds(&mut on_bucket(&lab, &format!("export {}", file.display()))).await;
    let restored = Lab::start(1).await;
    succeeds(&mut on_bucket(&restored, &format!("import {}", file.display()))).await;
    let alpha = restored.client(0).with_token(alpha.token().unwrap());
    until("the token is known", async || alpha.machines().await.is_ok()).await;
    retried(async || alpha.wake(&made[0]).await).await;
    alpha.check(&made[0], Volume, 0..4, Some(1)).await;
    assert_eq!(refusal(alpha.machine(&made[1]).await), 404);
}

#[tokio::test]
async fn a_call_past_a_quota_changes_nothing_and_a_deleted_projects_tokens_open_no_namesake() {
    let lab = Lab::start(2).await;
    let operator = lab.client(0);
    let quotas = json!({"max_machines": 4, "max_memory_mib": 300, "max_stored_mib": 100});
    let alpha = project(&operator, "alpha", quotas).await;
    let elsewhere = lab.client(1).with_token(alpha.token().unwrap());
    alpha.make("vole").await;
    for (call, quota) in [
        (post("/v1/machines").json(&json!({"memory_mib": 256})), "max_memory_mib"),
        (update("vole", json!({"memory_mib": 301})), "max_memory_mib"),
        (post("/v1/machines/vole/fork").json(&json!({"count": 4})), "max_machines"),
        (post("/v1/volumes").json(&json!({"name": "data", "size_mib": 101})), "max_stored_mib"),
    ] {
        let answer = elsewhere.send(&call).await.unwrap();
        assert_eq!((error_status(&answer), answer.error_code()), (429, Some("quota_exceeded")));
        assert!(answer.error().unwrap().message.contains(quota), "{answer}");
    }
    assert_eq!(alpha.machine("vole").await.unwrap().memory_mib, 64);
    let (create, clients) = (post("/v1/machines"), [&alpha, &elsewhere].repeat(10));
    let burst = join_all(clients.iter().map(|client| client.call(&create))).await;
    assert_eq!(Vec::from_iter(burst.into_iter().filter(Result::is_err).map(refusal)), [429; 17]);
    alpha.delete("vole").await.unwrap();
    elsewhere.call(&create).await.unwrap();
    let raise = patch("/v1/projects/alpha", json!({"max_machines": 5, "max_memory_mib": null}));
    let raised = json!({"name": "alpha", "max_machines": 5, "max_memory_mib": null,
        "max_stored_mib": 100, "max_keep_awake_s": null});
    assert_eq!(operator.call_json::<Value>(&raise).await.unwrap(), raised);
    elsewhere.call(&create).await.unwrap();
    lab.converged(5).await;

    for (call, status) in [
        (delete("/v1/projects/alpha"), 409),
        (post("/v1/projects").json(&json!({"name": "alpha"})), 409),
        (post("/v1/projects").json(&json!({"name": "a".repeat(61)})), 400),
        (post("/v1/volumes").json(&json!({"name": "alpha__data", "size_mib": 8})), 400),
        (patch("/v1/projects/alpha", json!({"max_machines": -1})), 400),
        (post("/v1/tokens").json(&json!({"project": "nobody"})), 404),
    ] {
        assert_eq!(refusal(operator.call(&call).await), status, "{call:?}");
    }
    for name in names(&alpha, "machines").await {
        alpha.delete(&name).await.unwrap();
    }
    operator.call(&delete("/v1/projects/alpha")).await.unwrap();
    assert!(names(&operator, "projects").await.is_empty());
    project(&operator, "alpha", json!({})).await.make("vole").await;
    assert_eq!(refusal(alpha.machine("vole").await), 401);
}

#[tokio::test]
async fn a_call_that_a_starting_host_refuses_is_audited_if_its_token_was_good() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    operator.call(&post("/v1/projects").json(&json!({"name": "acme"}))).await.unwrap();
    let new_token = post("/v1/tokens").json(&json!({"project": "acme"}));
    let revoked: Value = operator.call_json(&new_token).await.unwrap();
    let good: Value = operator.call_json(&new_token).await.unwrap();
    operator
        .call(&delete(format!("/v1/tokens/{}", revoked["id"].as_str().unwrap())))
        .await
        .unwrap();
    lab.kill(0).await;
    lab.tap.set(Mode::Away);
    lab.spawn(0).unwrap();
    for token in [&revoked, &good] {
        let client = operator.with_token(token["token"].as_str().unwrap());
        until("the host refuses a call", async || {
            client
                .send(&post("/v1/machines").json(&json!({})))
                .await
                .is_ok_and(|it| it.status == 503)
        })
        .await;
    }
    lab.tap.set(Mode::Normal);
    let has_line = |token: &Value| {
        std::fs::read_to_string(lab.log_path(0)).unwrap().contains(&format!("who={}", token["id"]))
    };
    until_within(TEST_TIMEOUT, "the call has its line", async || has_line(&good)).await;
    assert!(!has_line(&revoked));
}

#[tokio::test]
async fn the_command_line_runs_a_project_whose_changes_are_audited_and_whose_use_outlives_its_host()
{
    let lab = Lab::with_flags(1, &["--log-format", "json"]).await;
    let run = async |token: &str, words: &str| {
        let url = format!("http://{}", lab.client(0).addr());
        succeeds(roost(lab.dir(), words).env("ROOST_URL", url).env("ROOST_TOKEN", token)).await
    };
    let operator = &lab.spec().token;
    run(operator, "project create alpha --max-machines 0 --max-stored-mib 5").await;
    run(
        operator,
        "project update alpha --max-machines 1 --max-stored-mib none --max-keep-awake-s 9",
    )
    .await;
    let listed = run(operator, "project ls").await;
    assert!(
        listed.lines().last().unwrap().split_whitespace().eq(["alpha", "1", "-", "-", "9"]),
        "{listed}"
    );
    let made: Value =
        serde_json::from_str(&run(operator, "token create --project alpha --json").await).unwrap();
    let secret = made["token"].as_str().unwrap();
    run(secret, "create vole").await;
    let alpha = lab.client(0).with_token(secret);
    alpha.count("vole").await.unwrap();
    assert_eq!(refusal(alpha.create(&sleepless("pup")).await), 429);
    assert_eq!(refusal(alpha.call(&post("/v1/hosts/a%0Ab/drain?key=private")).await), 403);
    assert_eq!(refusal(alpha.without_token().delete("vole").await), 401);

    let usage = async || alpha.call_json::<Value>(&get("/v1/usage")).await.unwrap();
    until_within(TEST_TIMEOUT, "its use is recorded", async || {
        usage().await["awake_seconds"] != 0.0
    })
    .await;
    let log = std::fs::read_to_string(lab.log_path(0)).unwrap();
    assert!(!log.contains(secret) && !log.contains("private"));
    let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let audited = lines.filter(|line| line["target"] == "roost::audit");
    let found =
        audited.map(|it| json!([it["who"], it["method"], it["path"], it["made"], it["outcome"]]));
    let expected = json!([
        ["operator", "POST", "/v1/projects", "alpha", "ok"],
        ["operator", "PATCH", "/v1/projects/alpha", null, "ok"],
        ["operator", "POST", "/v1/tokens", made["id"], "ok"],
        [made["id"], "POST", "/v1/machines", "vole", "ok"],
        [made["id"], "POST", "/v1/machines", null, "quota_exceeded"],
        [made["id"], "POST", "/v1/hosts/a%0Ab/drain", null, "forbidden"],
    ]);
    assert_eq!(Value::from_iter(found), expected);

    lab.kill(0).await;
    lab.wipe_cache(0).unwrap();
    lab.restart(0).await.unwrap();
    let csv = run(operator, "usage --csv").await;
    let cells = |line| Vec::from_iter(csv.lines().nth(line).unwrap().split(','));
    assert_eq!(
        (&cells(0)[..3], cells(1)[1]),
        (&["unix_ms", "project", "awake_seconds"][..], "alpha")
    );
    assert!(cells(1)[2].parse::<f64>().unwrap() > 0.0, "{csv}");
}

#[tokio::test]
async fn a_call_whose_body_comes_after_its_project_was_deleted_gives_the_next_of_its_name_nothing()
{
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    let first = project(&operator, "alpha", json!({})).await;
    let body = r#"{"name": "slow", "value": "x"}"#;
    let head = format!(
        "POST /v1/secrets HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\
         expect: 100-continue\r\ncontent-length: {}\r\nconnection: close\r\n\r\n",
        first.token().unwrap(),
        body.len()
    );
    let mut slow = tokio::net::TcpStream::connect(operator.addr()).await.unwrap();
    slow.write_all(head.as_bytes()).await.unwrap();
    slow.read_u8().await.unwrap();

    operator.call(&delete("/v1/projects/alpha")).await.unwrap();
    let second = project(&operator, "alpha", json!({})).await;
    let mut answer = String::new();
    slow.write_all(body.as_bytes()).await.unwrap();
    slow.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains("HTTP/1.1 401"), "{answer}");
    assert!(names(&second, "secrets").await.is_empty());
}

#[tokio::test]
async fn forks_by_count_need_room_for_what_they_resume_with_and_not_for_other_checkpoints() {
    let lab = Lab::start(1).await;
    let alpha = project(&lab.client(0), "alpha", json!({"max_memory_mib": 1024})).await;
    let create = post("/v1/machines").json(&json!({"name": "vole", "memory_mib": 512}));
    alpha.call(&create).await.unwrap();
    alpha.count("vole").await.unwrap();
    let large = alpha.checkpoint("vole").await.unwrap();
    alpha.call(&update("vole", json!({"memory_mib": 64}))).await.unwrap();
    let fork = async |body: Value| alpha.call(&post("/v1/machines/vole/fork").json(&body)).await;
    assert_eq!(refusal(fork(json!({"count": 4})).await), 429);
    alpha.call(&post("/v1/machines/vole/reboot")).await.unwrap();
    assert_eq!(refusal(fork(json!({"count": 4, "checkpoint": large})).await), 429);
    assert_eq!(alpha.machines().await.unwrap().len(), 1);
    fork(json!({"count": 4})).await.unwrap();
    assert_eq!(alpha.machines().await.unwrap().len(), 5);
}

/// W1575.
#[tokio::test]
async fn a_restart_in_place_that_begins_in_an_outage_bills_the_time_before_it() {
    let lab = Lab::start(1).await;
    lab.make_upgradable().await;
    let alpha = project(&lab.client(0), "alpha", json!({})).await;
    alpha.create(&sleepless("vole")).await.unwrap();
    alpha.count("vole").await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    lab.tap.set(Mode::Away);
    let end_outage = async {
        until("a write fails", async || lab.times_logged(0, "projects' latest usage") > 0).await;
        lab.tap.set(Mode::Normal);
    };
    tokio::join!(lab.restart_in_place(0), end_outage);
    let usage: Value = alpha.call_json(&get("/v1/usage")).await.unwrap();
    assert!(usage["projects"][0]["awake_seconds"].as_f64().unwrap() >= 2.0, "{usage}");
}
