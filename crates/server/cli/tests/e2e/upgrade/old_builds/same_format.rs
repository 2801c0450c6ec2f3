//! The build before has this one's format, so each must read and rewrite whatever the other stores.

use std::cell::Cell;

use tokio::sync::RwLock;

use super::*;
use crate::upgrade::rolling::{HOSTS, fork_through_each_host, load, old_fleet};

/// Has `client` write each kind of document, and returns calls with what their answers must contain.
async fn make_one_of_each(client: &Client, name: &str) -> Vec<(Request, String)> {
    let rules = json!({"allow": [], "headers": {"api.test": {"X-Key": "telltale"}}});
    let mut made = Vec::new();
    for (kind, fields, shown) in [
        ("machines", json!({"name": name, "outbound": true, "egress": rules}), "telltale"),
        ("secrets", json!({"name": name, "value": "value"}), name),
        ("webhooks", json!({"name": name, "url": "http://w.invalid", "enabled": false}), name),
    ] {
        client.call(&post(format!("/v1/{kind}"), fields)).await.unwrap();
        made.push((get(format!("/v1/{kind}/{name}")), shown.into()));
    }
    let build: Value =
        client.call_json(&post("/v3/templates", json!({"name": name}))).await.unwrap();
    made.push((get(format!("/v1/builds/{}", build["buildID"].as_str().unwrap())), name.into()));
    made
}

async fn check(client: &Client, (call, shown): &(Request, String)) {
    until(&format!("{call:?} shows {shown}"), async || {
        let answer: Value = retried(async || client.call_json(call).await).await;
        answer.to_string().contains(shown)
    })
    .await;
}

#[tokio::test]
async fn a_schedule_that_an_import_held_and_a_host_of_format_6_began_outlasts_the_upgrade() {
    let (lab, restored) = tokio::join!(Lab::start(1), Lab::start(0));
    let new = post("/v1/machines", json!({"name": "vole", "wake_every_s": 5}));
    lab.client(0).call(&new).await.unwrap();
    let backup = lab.dir().join("backup.tar").display().to_string();
    succeeds(&mut on_bucket(&lab, &format!("export {backup}"))).await;
    let mut host = HostSpec::default();
    host.process.binary = Some(old_build(6).await);
    let client = restored.client(restored.add_host(host).await.unwrap());
    succeeds(&mut on_bucket(&restored, &format!("import {backup}"))).await;
    retried(async || client.count("vole").await).await;
    retried(async || client.suspend("vole").await).await;
    assert!(restored.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    restored.set_binary(0, None);
    restored.restart(0).await.unwrap();
    until("an alarm comes", async || restored.total_so_far("roost_alarms_total").await > 0.0).await;
}

#[tokio::test]
async fn a_fleet_of_format_6_is_upgraded_under_load_with_its_documents_and_its_backup() {
    let old = old_build(6).await;
    let (lab, names) = old_fleet(&Release { binary: Some(old.clone()), args: &[] }).await;
    lab.client(0)
        .call(&post("/v1/projects", json!({"name": "acme", "max_machines": 99})))
        .await
        .unwrap();
    let acme: Value =
        lab.client(0).call_json(&post("/v1/tokens", json!({"project": "acme"}))).await.unwrap();
    let acme = |host| lab.client(host).with_token(acme["token"].as_str().unwrap());
    let holders = Vec::from_iter(names.iter().map(String::as_str));
    let token = lab.client(0).create_token(&holders, 3600).await.unwrap().token;
    let mut made = make_one_of_each(&acme(0), "first").await;
    let backup = lab.dir().join("backup.tar").display().to_string();
    run_with(&old, &on_bucket(&lab, &format!("export {backup}"))).await;

    let (in_service, rounds) = ([(); HOSTS].map(RwLock::new), Cell::new(0));
    let upgrade = async {
        let steps = [(0, None), (1, None), (0, Some(old.clone())), (2, None), (0, None)];
        for (step, (host, binary)) in steps.into_iter().enumerate() {
            let out_of_service = in_service[host].write().await;
            assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
            lab.set_binary(host, binary);
            lab.restart(host).await.unwrap();
            drop(out_of_service);
            let enough = rounds.get() + 40;
            until("the fleet has done some work", async || rounds.get() > enough).await;
            fork_through_each_host(&lab).await;
            for host in 0..HOSTS {
                made.extend(make_one_of_each(&acme(host), &format!("at-{step}-on-{host}")).await);
                for thing in &made {
                    check(&acme(host), thing).await;
                }
            }
        }
    };
    tokio::select! {
        () = load(&lab, &names, &token, &in_service, &rounds) => {}
        () = upgrade => {}
    }
    succeeds(&mut on_bucket(&lab, "fsck")).await;
    succeeds(&mut on_bucket(&lab, &format!("export {backup}"))).await;

    // Each build restores the other's export.
    for (export, binary) in [(1, Path::new(ROOST)), (2, &old)] {
        let restored = Lab::start(0).await;
        run_with(binary, &on_bucket(&restored, &format!("import {backup} --export {export}")))
            .await;
        let mut host = HostSpec::default();
        host.process.env.push(("ROOST_CLUSTER_KEY_ALSO".into(), lab.spec().cluster_key.clone()));
        let client = restored.client(restored.add_host(host).await.unwrap());
        retried(async || client.count("first").await).await;
        check(&client, &made[0]).await;
    }
}

#[tokio::test]
async fn a_traffic_token_that_was_fetched_beside_a_host_of_format_6_ends_with_its_machine_token() {
    let (lab, mut host) = (Lab::with_linux(1).await, HostSpec::default());
    let operator = lab.client(0);
    let sandbox = make_sandbox(&operator, "base", "key").await;
    host.process.binary = Some(old_build(6).await);
    let old = lab.client(lab.add_host(host).await.unwrap());
    lab.acquainted().await;
    let key: Value =
        operator.call_json(&post("/v1/tokens", json!({"machines": [sandbox]}))).await.unwrap();
    let holder = operator.with_token(key["token"].as_str().unwrap());
    let connect = post(format!("/sandboxes/{sandbox}/connect"), json!({"timeout": 300}));
    let fetched: Value = retried(async || holder.call_json(&connect).await).await;
    let traffic = fetched["trafficAccessToken"].as_str().unwrap();
    let visit = Request::machine(&format!("8000-{sandbox}"), Method::GET, "/");
    let status = async |at: &Client| at.with_token(traffic).send(&visit).await.unwrap().status;
    // Both let it in, and find that nothing listens there.
    assert_eq!(futures::future::join_all([status(&operator), status(&old)]).await, [503; 2]);
    operator.call(&delete(format!("/v1/tokens/{}", key["id"].as_str().unwrap()))).await.unwrap();
    assert_eq!(status(&operator).await, 401);
}

#[tokio::test]
async fn what_a_host_of_format_6_has_derived_ends_with_any_token_that_could_have_asked_for_it() {
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let run = async |binary| {
        lab.terminate(0, TEST_TIMEOUT).await.unwrap();
        lab.set_binary(0, binary);
        lab.restart(0).await.unwrap();
    };
    let call = async |client: &Client, path: &str, body| -> Value {
        let call = post(path, body);
        retried(async || client.call_json(&call).await).await
    };
    let holder = |token: &Value| operator.with_token(token.as_str().unwrap());
    let new_key = async |project| call(&operator, "/v1/tokens", json!({"project": project})).await;
    let revoke = async |key: &Value| {
        operator.call(&delete(format!("/v1/tokens/{}", key["id"].as_str().unwrap()))).await.unwrap()
    };
    let derive = async |key: &Value, machine: &str| {
        call(&holder(&key["token"]), "/v1/tokens", json!({"machines": [machine]})).await["token"]
            .take()
    };
    let opens = async |token: &Value, machine: &str| {
        let visit = Request::machine(&format!("8000-{machine}"), Method::GET, "/");
        holder(token).send(&visit).await.unwrap().status != 401
    };

    run(Some(old_build(6).await)).await;
    for name in ["acme", "zenith"] {
        call(&operator, "/v1/projects", json!({"name": name})).await;
    }
    let (key, _spare, leaked) =
        (new_key("acme").await, new_key("acme").await, new_key("zenith").await);
    let sandbox = make_sandbox(&holder(&key["token"]), "base", "key").await;
    let connect = async |client| {
        call(&client, &format!("/sandboxes/{sandbox}/connect"), json!({"timeout": 900})).await
    };
    let fetched = connect(holder(&key["token"])).await;
    let old = [
        &fetched["envdAccessToken"],
        &fetched["trafficAccessToken"],
        &derive(&key, &sandbox).await,
    ];
    holder(&leaked["token"]).make("vole").await;
    let orphan = derive(&leaked, "vole").await;
    revoke(&leaked).await;

    run(None).await;
    new_key("zenith").await;
    assert!(!opens(&orphan, "vole").await);
    revoke(&new_key("acme").await).await;
    let operators = connect(operator.clone()).await;
    let open = || futures::future::join_all(old.map(|token| opens(token, &sandbox)));
    assert_eq!(open().await, [true; 3]);
    revoke(&key).await;
    assert_eq!(open().await, [false; 3]);
    run(None).await;
    assert_eq!(open().await, [false; 3]);
    assert!(opens(&operators["envdAccessToken"], &sandbox).await);
}

#[tokio::test]
async fn a_rotation_beside_a_host_of_format_6_ends_only_earlier_access_tokens_and_for_good() {
    let (lab, mut host) = (Lab::with_linux(1).await, HostSpec::default());
    let (operator, old_build) = (lab.client(0), old_build(6).await);
    let call = async |client: &Client, path: &str, body| -> Value {
        let call = post(path, body);
        retried(async || client.call_json(&call).await).await
    };
    let holder = |key: &Value| operator.with_token(key["token"].as_str().unwrap());
    let new_key = async || call(&operator, "/v1/tokens", json!({"project": "acme"})).await;
    let fetch = async |key: &Value, sandbox: String| {
        let path = format!("/sandboxes/{sandbox}/connect");
        let fetched = call(&holder(key), &path, json!({"timeout": 900})).await;
        (operator.with_token(fetched["envdAccessToken"].as_str().unwrap()), sandbox)
    };
    let opens = async |(client, sandbox): &(Client, String)| {
        let visit = Request::machine(&format!("8000-{sandbox}"), Method::GET, "/");
        client.send(&visit).await.unwrap().status != 401
    };
    call(&operator, "/v1/projects", json!({"name": "acme", "max_machines": 9})).await;
    let leaked = new_key().await;
    let sandbox = make_sandbox(&holder(&leaked), "base", "earlier").await;
    host.process.binary = Some(old_build);
    let old = lab.add_host(host).await.unwrap();
    lab.acquainted().await;
    let earlier = fetch(&leaked, sandbox).await;
    operator.call(&delete(format!("/v1/tokens/{}", leaked["id"].as_str().unwrap()))).await.unwrap();
    let key = new_key().await;
    let later = fetch(&key, make_sandbox(&holder(&key), "base", "later").await).await;
    // The quota has the old host rewrite the project's record.
    lab.client(old).with_token(key["token"].as_str().unwrap()).make("vole").await;
    assert!(opens(&later).await);

    lab.terminate(old, TEST_TIMEOUT).await.unwrap();
    until("the earlier token ends", async || !opens(&earlier).await).await;
    assert!(opens(&later).await);

    lab.restart(old).await.unwrap();
    lab.acquainted().await;
    assert_eq!((opens(&earlier).await, opens(&later).await), (false, true));
    assert!(opens(&fetch(&key, earlier.1.clone()).await).await);
}

/// S1152.
#[tokio::test]
async fn an_earlier_owner_refuses_a_change_of_only_the_headers() {
    let (lab, mut host) = (Lab::start(0).await, HostSpec::default());
    host.process.binary = Some(old_build(6).await);
    let old = lab.client(lab.add_host(host).await.unwrap());
    let rules = json!({"allow": ["a.test"]});
    let new = json!({"name": "vole", "outbound": true, "egress": rules});
    old.call(&post("/v1/machines", new)).await.unwrap();
    let client = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    lab.converged(1).await;
    let headers = json!({"egress_headers": {"a.test": {"X-Key": "1"}}});
    let answer = client.send(&update("vole", headers)).await.unwrap();
    assert!(answer.status == 503 && answer.to_string().contains("egress_headers"), "{answer}");
    let shown: Value = client.call_json(&get("/v1/machines/vole")).await.unwrap();
    assert_eq!(shown["egress"], rules);
}
