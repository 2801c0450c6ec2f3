//! Egress rules as the API keeps them. `linux::egress` has what they do to a guest.

use crate::backups::on_bucket;
use crate::harness::processes::succeeds;
use crate::harness::*;

fn create(rules: &Value) -> Request {
    post("/v1/machines").json(&json!({"name": "vole", "outbound": true, "egress": rules}))
}

async fn rules_of(client: &Client, name: &str) -> Value {
    client.call_json::<Value>(&get(format!("/v1/machines/{name}"))).await.unwrap()["egress"].take()
}

#[tokio::test]
async fn bad_rules_and_a_machines_token_change_nothing_and_good_ones_write_no_row() {
    let lab = Lab::start(2).await;
    let (client, rules) = (lab.client(0), json!({"allow": ["*.a.test", "203.0.113.7"]}));
    let without_outbound = post("/v1/machines").json(&json!({"name": "vole", "egress": rules}));
    assert_eq!(refusal(client.call(&without_outbound).await), 422);
    let first = create(&rules).header("idempotency-key", "k");
    assert_eq!(client.call_json::<Value>(&first).await.unwrap()["egress"], rules);
    for (bad, telling) in [
        (json!({"allow": ["https://a.test/"]}), "no scheme"),
        (json!({"allow": "a.test"}), "egress.allow"),
        (json!({"alow": []}), "unknown field"),
        (json!({"deny": ["a.test"]}), "Only `allow` takes domains"),
        (json!({"deny": vec!["10.0.0.1"; 1001]}), "1000 entries"),
    ] {
        for request in [create(&bad), update("vole", json!({"egress": bad, "public": true}))] {
            let answer = client.send(&request).await.unwrap();
            assert_eq!(error_status(&answer), 400);
            assert!(answer.error().unwrap().message.contains(telling), "{answer}");
        }
    }
    let own = client.with_token(&client.create_token(&["vole", "pup"], 600).await.unwrap().token);
    let lift = Request::api(Method::PUT, "/sandboxes/vole/network");
    for request in [update("vole", json!({"egress": {}})), lift] {
        assert_eq!(own.send(&request).await.unwrap().status, 403);
    }
    own.call(&post("/v1/machines/vole/fork").json(&json!({"name": "pup"}))).await.unwrap();
    for name in ["vole", "pup"] {
        assert_eq!(rules_of(&lab.client(1), name).await, rules);
    }

    lab.converged(2).await;
    let before = client.replica().await.unwrap();
    for (new, shown) in [(json!({"allow": []}), json!({"allow": []})), (json!({}), Value::Null)] {
        let answer: Value =
            client.call_json(&update("vole", json!({"egress": new}))).await.unwrap();
        assert_eq!([&answer["egress"], &rules_of(&lab.client(1), "vole").await], [&shown; 2]);
    }
    assert_eq!(client.replica().await.unwrap(), before);
    assert_eq!(client.call_json::<Value>(&first).await.unwrap()["egress"], rules);

    let (other, file) = (Lab::start(0).await, lab.dir().join("all.tar").display().to_string());
    succeeds(&mut on_bucket(&lab, &format!("export {file}"))).await;
    succeeds(&mut on_bucket(&other, &format!("import {file}"))).await;
    other.add_host(HostSpec::default()).await.unwrap();
    assert_eq!(rules_of(&other.client(0), "pup").await, rules);
}

#[tokio::test]
async fn a_header_that_is_given_alone_lets_a_machine_reach_nothing_more() {
    let (lab, header) = (Lab::start(1).await, "--header a.test=X-Key:1");
    succeeds(&mut lab.cli("create shut")).await;
    for command in ["egress set shut", "update shut", "create new"] {
        let complaint = processes::fails(&mut lab.cli(&format!("{command} {header}"))).await;
        assert!(complaint.contains("--allow"), "{complaint}");
    }
    succeeds(&mut lab.cli(&format!("create vole {header} --outbound"))).await;
    for command in ["egress set", "update"] {
        for mut rules in
            [json!({"allow": ["a.test"]}), json!({"allow": []}), json!({"deny": ["0.0.0.0/0"]})]
        {
            lab.client(0).call(&update("vole", json!({"egress": rules}))).await.unwrap();
            succeeds(&mut lab.cli(&format!("{command} vole {header}"))).await;
            rules["headers"] = json!({"a.test": {"X-Key": "1"}});
            assert_eq!(rules_of(&lab.client(0), "vole").await, rules);
        }
    }
}

/// S1152. The narrowing has not landed when the headers are changed, so whoever reads the lists gets the wide one.
#[tokio::test]
async fn new_headers_do_not_undo_a_narrowing_that_they_overlap() {
    let lab = Lab::start(2).await;
    let client = lab.client(1);
    client.call(&create(&json!({"allow": ["a.test", "wide.test"]}))).await.unwrap();
    let writes = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let narrow = update("vole", json!({"egress": {"allow": ["a.test"]}}));
    let (narrowed, ()) = tokio::join!(client.call(&narrow), async {
        writes.caught_one().await;
        let mut set_header = lab.cli("egress set vole --header a.test=X-Key:1");
        tokio::join!(succeeds(&mut set_header), async {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            lab.tap.stop_catching();
            writes.release().await;
        });
    });
    narrowed.unwrap();
    let both = json!({"allow": ["a.test"], "headers": {"a.test": {"X-Key": "1"}}});
    assert_eq!(rules_of(&client, "vole").await, both);
    let ambiguous = update("vole", json!({"egress": {}, "egress_headers": {}}));
    assert_eq!(refusal(client.call(&ambiguous).await), 422);
}
