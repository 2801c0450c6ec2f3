//! Labels, and the filters of a list.

use crate::harness::processes::succeeds;
use crate::harness::*;

/// The names in every page of a list, which is read two machines at a time.
async fn listed(client: &Client, query: &str) -> Vec<String> {
    let (mut names, mut after) = (Vec::new(), String::new());
    loop {
        let path = format!("/v1/machines?limit=2&after={after}&{query}");
        let page: Value = client.call_json(&get(path)).await.unwrap();
        let machines = page["machines"].as_array().unwrap();
        names.extend(machines.iter().map(|it| it["name"].as_str().unwrap().to_owned()));
        let Some(next) = page["next"].as_str() else { return names };
        assert_eq!(machines.len(), 2, "only the last page is short");
        after = next.to_owned();
    }
}

async fn await_list(lab: &Lab, query: &str, expected: &[&str]) {
    for host in lab.running() {
        until(query, async || listed(&lab.client(host), query).await == expected).await;
    }
}

#[tokio::test]
async fn every_host_lists_machines_by_label_state_and_host_and_labels_outlive_them_all() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    // The labels of `c` are too large for its row.
    let large = json!({"job": "1", "note": "é".repeat(4000)});
    for (name, labels) in [
        ("a", json!({"job": "1", "a b": "c=d&é"})),
        ("b", json!({"job": "2", "empty": ""})),
        ("c", large.clone()),
        ("d", json!({"job": "1"})),
        ("e", json!({})),
    ] {
        let create = post("/v1/machines").json(&json!({"name": name, "labels": labels}));
        assert_eq!(client.call_json::<Value>(&create).await.unwrap()["labels"], labels);
    }
    assert_eq!(listed(&client, "label=job%3D1").await, ["a", "c", "d"]);
    await_list(&lab, "label=job%3D1&label=a+b%3Dc%3Dd%26%C3%A9", &["a"]).await;
    await_list(&lab, "label=empty%3D", &["b"]).await;
    await_list(&lab, "label=job%3D1&label=job%3D2", &[]).await;
    await_list(&lab, "state=&search=", &["a", "b", "c", "d", "e"]).await;

    client.wake("d").await.unwrap();
    assert_eq!(listed(&client, "state=running").await, ["d"]);
    await_list(&lab, "state=running", &["d"]).await;
    await_list(&lab, "label=job%3D1&state=asleep", &["a", "c"]).await;
    let page: Value = client.call_json(&get("/v1/machines")).await.unwrap();
    let all = page["machines"].as_array().unwrap();
    assert_eq!((&all[3]["labels"], &all[4]["labels"]), (&json!({"job": "1"}), &json!({})));
    for host in all.iter().map(|it| it["host"].as_str().unwrap()) {
        let its = all.iter().filter(|it| it["host"] == host).filter_map(|it| it["name"].as_str());
        await_list(&lab, &format!("host={host}"), &Vec::from_iter(its)).await;
    }

    succeeds(&mut lab.cli("update b --label job=1")).await;
    succeeds(&mut lab.cli("update a --label none")).await;
    succeeds(&mut lab.cli("fork c f")).await;
    succeeds(&mut lab.cli("fork d g --label job=3")).await;
    await_list(&lab, "label=empty%3D", &[]).await;
    await_list(&lab, "label=job%3D3", &["g"]).await;
    let printed = succeeds(&mut lab.cli("ls --label job=3 --state asleep")).await;
    assert_eq!(Vec::from_iter(printed.lines().map(|line| &line[..2])), ["NA", "g "]);

    lab.replace_every_host().await;
    await_list(&lab, "label=job%3D1", &["b", "c", "d", "f"]).await;
    let shown = lab.client(lab.running()[0]).call_json::<Value>(&get("/v1/machines/f")).await;
    assert_eq!(shown.unwrap()["labels"], large);
}

#[tokio::test]
async fn bad_labels_and_filters_change_nothing_and_a_repeat_gets_the_first_labels() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let keyed = |path, body| post(path).json(&body).header("idempotency-key", "k");
    let create = keyed("/v1/machines", json!({"name": "a", "labels": {"job": "1"}}));
    for (call, name) in [(create, "a"), (keyed("/v1/machines/a/fork", json!({"name": "b"})), "b")] {
        let first: Value = client.call_json(&call).await.unwrap();
        client.call(&update(name, json!({"labels": {"of": name}}))).await.unwrap();
        assert_eq!(client.call_json::<Value>(&call).await.unwrap(), first);
    }

    let token = client.with_token(&client.create_token(&["a", "c"], 60).await.unwrap().token);
    for (caller, labels, status) in [
        (&client, json!({"job": 1}), 400),
        (&client, json!({"": "1"}), 400),
        (&client, json!({"a=b": "1"}), 400),
        (&client, json!({"job": "1".repeat(20_000)}), 413),
        (&token, json!({"job": "1"}), 403),
    ] {
        let named = json!({"name": "c", "labels": labels});
        let calls = ["/v1/machines", "/v1/machines/a/fork"].map(|path| post(path).json(&named));
        for call in calls.into_iter().chain([update("a", json!({"labels": labels}))]) {
            assert_eq!(refusal(caller.call(&call).await), status, "{labels}");
        }
    }
    for query in
        ["label=", "label=job", "label=%3D1", "state=up", "host=a+b", "state=asleep&state=paused"]
    {
        assert_eq!(refusal(client.call(&get(format!("/v1/machines?{query}"))).await), 400);
    }
    assert_eq!(listed(&client, "").await, ["a", "b"]);
    assert_eq!(listed(&client, "label=of%3Da").await, ["a"]);
}

/// W3295.
#[tokio::test]
async fn a_list_by_a_blank_host_or_project_is_refused() {
    let lab = Lab::start(1).await;
    for query in ["host=", "project=", "state=asleep&host="] {
        assert_eq!(refusal(lab.client(0).call(&get(format!("/v1/machines?{query}"))).await), 400);
    }
}
