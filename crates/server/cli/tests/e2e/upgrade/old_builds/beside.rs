//! The build before runs beside this one, so each must read and rewrite whatever the other stores.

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
    run_with(&old_build(7).await, &on_bucket(&restored, &format!("import {backup}"))).await;
    retried(async || client.count("vole").await).await;
    retried(async || client.suspend("vole").await).await;
    assert!(restored.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    restored.set_binary(0, None);
    restored.restart(0).await.unwrap();
    until("an alarm comes", async || restored.total_so_far("roost_alarms_total").await > 0.0).await;
}

#[tokio::test]
async fn a_fleet_of_format_7_is_upgraded_under_load_with_its_documents_and_its_backup() {
    let old = old_build(7).await;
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

/// P970.
#[tokio::test]
async fn credentials_cross_between_this_build_and_format_7_and_end_with_their_key_on_both() {
    let (old, lab, mut host) = (old_build(7).await, Lab::start(0).await, HostSpec::default());
    run_with(&old, &lab.image_command("build base")).await;
    host.process.binary = Some(old);
    for host in [host, HostSpec::default()] {
        lab.add_host(host).await.unwrap();
    }
    lab.acquainted().await;
    let call = async |client: &Client, path: &str, body| -> Value {
        let call = post(path, body);
        retried(async || client.call_json(&call).await).await
    };
    call(&lab.client(0), "/v1/projects", json!({"name": "acme"})).await;
    for (maker, revoker) in [(0, 1), (1, 0)] {
        let key = call(&lab.client(maker), "/v1/tokens", json!({"project": "acme"})).await;
        let holder = lab.client(maker).with_token(key["token"].as_str().unwrap());
        let sandbox = make_sandbox(&holder, "base", &format!("on-{maker}")).await;
        let connect = format!("/sandboxes/{sandbox}/connect");
        let fetched = call(&holder, &connect, json!({"timeout": 900})).await;
        let made = call(&holder, "/v1/tokens", json!({"machines": [sandbox]})).await;
        let tokens = [&fetched["envdAccessToken"], &fetched["trafficAccessToken"], &made["token"]];
        let visit = Request::machine(&format!("8000-{sandbox}"), Method::GET, "/");
        let all_get = async |expected: u16| {
            for (host, token) in [0, 1].into_iter().flat_map(|host| tokens.map(|it| (host, it))) {
                let client = lab.client(host).with_token(token.as_str().unwrap());
                let gets = async || client.send(&visit).await.unwrap().status == expected;
                until(&format!("host {host} answers {expected}"), gets).await;
            }
        };
        // They let it in, and find that nothing listens there.
        all_get(503).await;
        let revoke = delete(format!("/v1/tokens/{}", key["id"].as_str().unwrap()));
        lab.client(revoker).call(&revoke).await.unwrap();
        all_get(401).await;
    }
}
