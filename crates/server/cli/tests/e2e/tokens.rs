//! Tokens for single machines, and attempts to get more out of one than it is good for.

use std::time::Duration;

use futures::future::join_all;

use crate::harness::*;

const HOUR_S: u64 = 3600;

async fn revoke(client: &Client, id: &str) {
    assert_eq!(client.send(&delete(format!("/v1/tokens/{id}"))).await.unwrap().status, 204);
}

async fn status_with(client: &Client, token: &str, request: &Request) -> u16 {
    let answer = client.with_token(token).send(request).await.unwrap();
    if answer.status.is_success() { answer.status.as_u16() } else { error_status(&answer) }
}

fn visit(machine: &str) -> Request {
    Request::machine(machine, Method::GET, "/")
}

async fn listed(client: &Client) -> Vec<String> {
    let page: Value = client.call_json(&get("/v1/tokens")).await.unwrap();
    let tokens = page["tokens"].as_array().unwrap().iter();
    tokens.map(|token| token["id"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn a_token_is_good_for_its_own_machines_and_for_nothing_else() {
    let lab = Lab::start(2).await;
    let operator = lab.client(0);
    for name in ["vole", "vole-2"] {
        operator.make(name).await;
    }
    operator.create(&NewMachine { public: Some(true), ..sleepless("open") }).await.unwrap();
    lab.converged(3).await;
    let made = operator.create_token(&["vole", "pup"], HOUR_S).await.unwrap();
    let tenant = lab.client(1).with_token(&made.token);

    tenant.count("vole").await.unwrap();
    tenant.count("open").await.unwrap();
    let checkpoint = tenant.checkpoint("vole").await.unwrap();
    tenant.restore("vole", &checkpoint).await.unwrap();
    tenant.suspend("vole").await.unwrap();
    tenant.call(&post("/v1/machines/vole/fork").json(&json!({"name": "pup"}))).await.unwrap();
    assert_eq!(tenant.status("pup").await.unwrap().0.counter, 1);

    let as_key = |path| get(path).header("authorization", "").header("x-api-key", &made.token);
    let found = operator.send(&as_key("/sandboxes/vole")).await.unwrap();
    assert!(String::from_utf8_lossy(&found.body).contains("vole is a probe"), "{found}");

    let mut attempts = vec![
        as_key("/sandboxes/vole-2"),
        visit("vole-2"),
        visit("8080-vole-2"),
        visit("49983-open"),
        visit("nobody"),
        get("/files").header("e2b-sandbox-id", "vole-2").header("x-access-token", &made.token),
        post("/v1/machines/vole/fork"),
        post("/v1/machines/vole/fork").json(&json!({"name": "stray"})),
        post("/v1/machines/vole-2/fork").json(&json!({"name": "pup"})),
        post("/v1/tokens").json(&json!({"machines": ["vole"]})),
        post("/v1/machines/vole%2d2/wake"),
        delete("/v1/machines/vole-2"),
        delete("/sandboxes/vole-2"),
        delete(format!("/v1/tokens/{}", made.id)),
    ];
    let reads =
        "machines machines/vole-2 machines/open machines/nobody volumes hosts replica tokens";
    attempts.extend(reads.split(' ').map(|path| get(format!("/v1/{path}"))));
    let calls = "/v1/machines /v1/volumes /v1/hosts/host-0/drain /sandboxes /sandboxes/vole/fork";
    attempts.extend(calls.split(' ').map(post));
    for attempt in &attempts {
        assert_eq!(tenant.send(attempt).await.unwrap().status, 403, "{attempt:?}");
    }
    assert_eq!(operator.machine("vole-2").await.unwrap().state, "asleep");
    lab.converged(4).await;
}

#[tokio::test]
async fn a_token_changes_how_its_machine_idles_and_none_of_its_limits() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    operator.make("vole").await;
    let token = operator.create_token(&["vole"], HOUR_S).await.unwrap().token;
    let show = async || operator.call_json::<Value>(&get("/v1/machines/vole")).await.unwrap();
    let before = show().await;
    let limits = json!({
        "outbound": true, "public": true, "public_ports": [22],
        "memory_mib": 128, "cpus": 2, "disk_mib": 128,
    });
    for (field, value) in limits.as_object().unwrap() {
        let request = update("vole", json!({field: value, "idle_timeout_ms": 7000}));
        assert_eq!(status_with(&operator, &token, &request).await, 403, "{field}");
    }
    assert_eq!(show().await, before);

    let request = update("vole", json!({"idle_timeout_ms": 7000, "pause": true, "cpus": null}));
    assert_eq!(status_with(&operator, &token, &request).await, 200);
    assert_eq!(show().await["idle_timeout_ms"], 7000);
    operator.call(&update("vole", limits)).await.unwrap();
}

#[tokio::test]
async fn a_token_works_at_once_on_a_host_that_gossip_has_not_reached() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    // With an advertised address that leads nowhere, it hears of nothing but by asking.
    let deaf = Relay::bind().await;
    let mut spec = HostSpec::default();
    spec.process.args = vec!["--peer-advertise".into(), deaf.front.to_string()];
    let other = lab.add_host(spec).await.unwrap();
    let made = lab.client(0).create_token(&["vole"], HOUR_S).await.unwrap();

    let (client, request) = (lab.client(other), visit("vole"));
    let herd = join_all((0..50).map(|_| status_with(&client, &made.token, &request))).await;
    assert_eq!(herd, [200; 50]);
    let metrics = client.metrics().await.unwrap();
    assert_eq!(metrics.sum("roost_token_lookups_total", ""), Some(1.0));
}

#[tokio::test]
async fn a_revoked_token_is_refused_everywhere_and_after_the_whole_fleet_is_wiped() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    let kept = lab.client(0).create_token(&["vole"], HOUR_S).await.unwrap();
    let revoked = lab.client(1).create_token(&["vole"], HOUR_S).await.unwrap();
    let request = visit("vole");
    for client in lab.clients() {
        assert_eq!(status_with(&client, &revoked.token, &request).await, 200);
    }

    revoke(&lab.client(2), &revoked.id).await;
    assert_eq!(status_with(&lab.client(2), &revoked.token, &request).await, 401);
    for client in lab.clients() {
        let is_refused = async || status_with(&client, &revoked.token, &request).await == 401;
        until("the revocation has spread", is_refused).await;
        assert_eq!(status_with(&client, &revoked.token, &get("/v1/machines/vole")).await, 401);
    }
    assert_eq!(
        refusal(lab.client(0).call(&delete(format!("/v1/tokens/{}", revoked.id))).await),
        404
    );

    // It is tried all through the new hosts' start, when they know least.
    let clients = lab.clients();
    let tries = join_all(clients.iter().map(async |client| {
        loop {
            if let Ok(answer) = client.with_token(&revoked.token).send(&request).await {
                assert!(matches!(error_status(&answer), 401 | 503), "{answer}");
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }));
    tokio::select! {
        _ = tries => {}
        () = lab.replace_every_host() => {}
    }
    for client in lab.clients() {
        retried(async || client.with_token(&kept.token).status("vole").await).await;
        for _ in 0..100 {
            assert_eq!(status_with(&client, &revoked.token, &request).await, 401);
        }
        let lookups = client.metrics().await.unwrap().sum("roost_token_lookups_total", "");
        assert!(lookups <= Some(2.0), "{lookups:?}");
    }
}

#[tokio::test]
async fn a_revocation_whose_host_died_before_telling_anyone_still_spreads() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    let made = lab.client(0).create_token(&["vole"], HOUR_S).await.unwrap();
    until("all have the row", async || listed(&lab.client(1)).await == [made.id.clone()]).await;

    let hold = lab.tap.hold_next_write("tokens/", Stage::Answer);
    let (doomed, request) = (lab.client(2), delete(format!("/v1/tokens/{}", made.id)));
    let dies = async {
        until("it has landed", async || lab.objects("tokens/").await.len() == 2).await;
        lab.kill(2).await;
    };
    assert!(tokio::join!(doomed.send(&request), dies).0.is_err());
    hold.release().await;
    for client in [lab.client(0), lab.client(1)] {
        let is_refused = async || status_with(&client, &made.token, &visit("vole")).await == 401;
        until("an index scan has found the tombstone", is_refused).await;
    }
}

#[tokio::test]
async fn an_expired_token_is_refused_and_then_collected() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let kept = client.create_token(&["vole"], HOUR_S).await.unwrap();
    let brief = client.create_token(&["vole"], 1).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(status_with(&client, &brief.token, &visit("vole")).await, 401);
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
    until("it is collected", async || listed(&client).await == [kept.id.clone()]).await;
    assert_eq!(status_with(&client, &kept.token, &visit("vole")).await, 200);
}

#[tokio::test]
async fn neither_a_good_token_nor_a_forged_one_costs_a_call_on_the_bucket() {
    let (lab, elsewhere) = tokio::join!(Lab::start(1), Lab::start(1));
    let client = lab.client(0);
    client.make("vole").await;
    let made = client.create_token(&["vole"], HOUR_S).await.unwrap();
    let foreign = elsewhere.client(0).create_token(&["vole"], HOUR_S).await.unwrap();
    let mut forgeries = vec![foreign.token, made.id.clone(), format!("{}=", made.token)];
    for place in 0..made.token.len() {
        let (before, after) = made.token.split_at(place);
        let other = if after.starts_with('B') { 'C' } else { 'B' };
        forgeries.extend([before.to_owned(), format!("{before}{other}{}", &after[1..])]);
    }

    lab.tap.take_calls("tokens/");
    for forgery in &forgeries {
        assert_eq!(status_with(&client, forgery, &visit("vole")).await, 401, "{forgery}");
        assert_eq!(status_with(&client, &made.token, &visit("vole")).await, 200);
    }
    assert!(lab.tap.take_calls("tokens/").is_empty());
}

#[tokio::test]
async fn a_token_needs_machines_and_a_life() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    assert_eq!(refusal(client.create_token(&[], 60).await), 400);
    assert_eq!(refusal(client.create_token(&["No"], 60).await), 400);
    assert_eq!(refusal(client.create_token(&["vole"], 0).await), 400);
    assert_eq!(refusal(client.create_token(&["vole"; 5000], 60).await), 413);
    assert_eq!(refusal(client.call(&delete("/v1/tokens/none")).await), 404);
    assert_eq!(listed(&client).await, [""; 0]);
}

/// Everything that a token can ask of the machine `vole`.
fn uses_of_vole() -> Vec<Request> {
    let mut uses = vec![visit("vole"), visit("8080-vole"), get("/sandboxes/vole")];
    uses.push(Request::machine("49983-vole", Method::GET, "/health"));
    let path = |rest| format!("/v1/machines/vole{rest}");
    uses.extend(["", "/console", "/checkpoints"].map(path).map(get));
    uses.extend(["/wake", "/suspend", "/flush", "/checkpoints"].map(path).map(post));
    uses.push(post(path("/fork")).json(&json!({"name": "pup"})));
    uses.push(delete(path("")));
    uses
}

#[tokio::test]
async fn a_token_ends_with_its_machine_though_the_name_is_used_again() {
    let lab = Lab::start(2).await;
    // With an advertised address that leads nowhere, its replica keeps the first machine.
    let deaf = Relay::bind().await;
    let mut spec = HostSpec::default();
    spec.process.args = vec!["--peer-advertise".into(), deaf.front.to_string()];
    spec.process.args.extend(["--slots".into(), "0".into()]);
    let operator = lab.client(0);
    operator.make("vole").await;
    let old = operator.create_token(&["vole", "pup"], HOUR_S).await.unwrap().token;
    let lagging = lab.add_host(spec).await.unwrap();
    lab.client(lagging).with_token(&old).count("vole").await.unwrap();

    operator.delete("vole").await.unwrap();
    assert_eq!(status_with(&operator, &old, &visit("vole")).await, 404);
    operator.make("vole").await;
    for state in ["asleep", "running"] {
        for client in lab.clients().iter().rev() {
            for request in uses_of_vole() {
                assert_eq!(status_with(client, &old, &request).await, 403, "{request:?}");
            }
        }
        assert_eq!(operator.machine("vole").await.unwrap().state, state);
        let new = lab.client(lagging).create_token(&["vole"], HOUR_S).await.unwrap().token;
        operator.with_token(&new).count("vole").await.unwrap();
    }
}

#[tokio::test]
async fn a_token_follows_its_machine_to_other_hosts_and_an_old_one_cannot_move_it() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    let old = lab.client(0).create_token(&["vole"], HOUR_S).await.unwrap().token;
    lab.client(0).delete("vole").await.unwrap();
    lab.client(0).create(&NewMachine { public: Some(true), ..sleepless("vole") }).await.unwrap();
    let new = lab.client(0).create_token(&["vole"], HOUR_S).await.unwrap().token;

    let survivor = lab.destroy_owner("vole").await;
    let (stale, fresh) = (survivor.with_token(&old), survivor.with_token(&new));
    assert_eq!(refusal(stale.delete("vole").await), 403);
    retried(async || fresh.suspend("vole").await).await;
    // An old token is as good as none: it gets what is public, and no more.
    stale.count("vole").await.unwrap();
    assert_eq!(status_with(&survivor, &old, &visit("9000-vole")).await, 403);
}

#[tokio::test]
async fn a_token_for_a_free_name_is_for_the_next_machine_of_that_name_only() {
    let lab = Lab::start(2).await;
    let operator = lab.client(0);
    for name in ["vole", "pup"] {
        operator.make(name).await;
    }
    operator.delete("pup").await.unwrap();
    let made = lab.client(1).create_token(&["vole", "pup"], HOUR_S).await.unwrap();
    let tenant = operator.with_token(&made.token);
    tenant.fork("vole", "pup", None).await.unwrap();
    tenant.count("pup").await.unwrap();
    tenant.delete("pup").await.unwrap();

    assert_eq!(refusal(tenant.fork("vole", "pup", None).await), 403);
    operator.make("pup").await;
    assert_eq!(refusal(tenant.fork("vole", "pup", None).await), 403);
    assert_eq!(refusal(tenant.count("pup").await), 403);
    tenant.count("vole").await.unwrap();
}

#[tokio::test]
async fn a_token_expires_by_the_buckets_clock() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let old = client.create_token(&["vole"], HOUR_S).await.unwrap().token;
    lab.tap.set(Mode::Ahead(Duration::from_secs(2 * HOUR_S)));
    let is_refused = async || status_with(&client, &old, &visit("vole")).await == 401;
    until_within(Duration::from_secs(20), "the host goes by the bucket's date", is_refused).await;
    let new = client.create_token(&["vole"], HOUR_S).await.unwrap().token;
    assert_eq!(status_with(&client, &new, &visit("vole")).await, 200);
}

#[tokio::test]
async fn making_a_token_has_one_deadline_for_its_reads_and_its_write() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let (reads, began) = (lab.tap.hold_reads("machines/"), std::time::Instant::now());
    let (made, ()) = tokio::join!(client.create_token(&["vole"], HOUR_S), async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        lab.tap.hold_writes("tokens/", Stage::Request);
        reads.release().await;
    });
    assert!(made.is_err_and(|error| error.is_retryable()));
    assert!(began.elapsed() < Duration::from_secs(11), "it took {:?}", began.elapsed());
}

#[tokio::test]
async fn the_operators_token_is_rotated_in_three_passes_and_every_host_takes_the_one_in_use() {
    let lab = Lab::start(2).await;
    let (old, new) = (&*lab.spec().token, "the-operators-new-long-token");
    for (token, also, in_use) in [(old, new, old), (new, old, new), (new, "", new)] {
        for host in 0..2 {
            assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
            lab.set_env(host, &[("ROOST_TOKEN", token), ("ROOST_TOKEN_ALSO", also)]);
            lab.restart(host).await.unwrap();
            for client in lab.clients() {
                assert_eq!(status_with(&client, in_use, &get("/v1/hosts")).await, 200);
            }
        }
        let expected = if also.is_empty() { 401 } else { 200 };
        assert_eq!(status_with(&lab.client(0), old, &get("/v1/hosts")).await, expected);
    }
}

fn keyed(key: &str, body: Value) -> Request {
    post("/v1/tokens").json(&body).header("idempotency-key", key)
}

/// W1522.
#[tokio::test]
async fn a_tokens_create_that_is_repeated_with_its_key_gets_the_first_answer_while_that_stands() {
    let lab = Lab::start(2).await;
    let operator = lab.client(0);
    let acme = crate::projects::project(&operator, "acme", json!({})).await;
    let made: Value = operator.call_json(&keyed("k", json!({"project": "acme"}))).await.unwrap();
    let acmes = made["token"].as_str().unwrap();
    acme.make("pup").await;
    for (caller, body) in [
        (&*lab.spec().token, json!({"machines": ["vole"]})),
        (&*lab.spec().token, json!({"project": "acme", "expires_in_s": 60})),
        (acmes, json!({"machines": ["pup"]})),
    ] {
        let make = async |host: usize, key| -> Value {
            let client = lab.client(host % 2).with_token(caller);
            client.call_json(&keyed(key, body.clone())).await.unwrap()
        };
        let raced = join_all((0..8).map(|host| make(host, "k"))).await;
        let first = &raced[0];
        assert!(raced.iter().all(|it| it == first), "{raced:?}");
        assert_eq!(make(1, "k").await, *first);
        assert_ne!(make(0, "other").await["id"], first["id"]);
        let status = async |made: &Value| {
            status_with(&operator, made["token"].as_str().unwrap(), &get("/v1/hosts")).await
        };
        assert_eq!(status(first).await, 403);

        revoke(&operator, first["id"].as_str().unwrap()).await;
        let next = make(1, "k").await;
        assert_eq!((status(first).await, status(&next).await), (401, 403));
        assert_eq!(make(0, "k").await, next);
        crate::vault::demand_absent(&lab, &next["token"].as_str().unwrap()[8..40]).await;
    }
    until("two of each are left", async || listed(&operator).await.len() == 8).await;
    crate::harness::processes::succeeds(&mut lab.on_bucket(&["fsck"])).await;
}

#[tokio::test]
async fn a_repeat_is_the_same_callers_same_request_and_opens_no_later_machine() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    let one = crate::projects::project(&operator, "acme", json!({})).await;
    let other = crate::vault::another_token(&operator, "acme").await;
    one.make("vole").await;
    let make = async |client: &Client, life_s: u64| -> Value {
        let body = json!({"machines": ["vole"], "expires_in_s": life_s});
        client.call_json(&keyed("k", body)).await.unwrap()
    };
    let first = make(&one, 600).await;
    for made in [make(&other, 600).await, make(&operator, 600).await, make(&one, 601).await] {
        assert_ne!(made["id"], first["id"]);
    }
    one.delete("vole").await.unwrap();
    assert_eq!(make(&one, 600).await, first);
    one.make("vole").await;
    assert_eq!(make(&one, 600).await, first);
    assert_ne!(status_with(&operator, first["token"].as_str().unwrap(), &visit("vole")).await, 200);
}

#[tokio::test]
async fn a_token_shows_which_of_its_machines_have_been_deleted_whoever_has_their_names_now() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    for name in ["kept", "gone", "replaced"] {
        client.make(name).await;
    }
    let names = ["kept", "gone", "replaced", "later", "unborn"];
    let show = get(format!("/v1/tokens/{}", client.create_token(&names, 3600).await.unwrap().id));
    assert_eq!(client.call_json::<Value>(&show).await.unwrap().get("deleted_machines"), None);
    for name in ["gone", "replaced"] {
        client.delete(name).await.unwrap();
    }
    for name in ["replaced", "later"] {
        client.make(name).await;
    }
    let shown: Value = client.call_json(&show).await.unwrap();
    assert_eq!(shown["machines"], json!(names));
    assert_eq!(shown["deleted_machines"], json!(["gone", "replaced"]));
}
