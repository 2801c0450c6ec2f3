//! A host that has its lease, and has yet to catch up with the fleet.

use futures::future::join_all;

use crate::harness::*;

/// E2B's calls that read, and that are not about one sandbox.
const OF_E2B: &[&str] = &[
    "/sandboxes",
    "/v2/sandboxes",
    "/sandboxes/metrics?sandbox_ids=vole",
    "/events/sandboxes",
    "/secrets",
    "/snapshots",
    "/templates",
    "/templates/vole",
    "/templates/aliases/vole",
];

#[tokio::test]
async fn a_host_that_has_not_caught_up_answers_only_what_one_machines_log_can_tell() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "vole").await;
    let document: Value = client.call_json(&get("/openapi.json")).await.unwrap();
    let paths = document["paths"].as_object().unwrap().iter();
    let reads = paths.filter(|(path, item)| path.starts_with("/v1/") && item.get("get").is_some());
    let reads = reads.map(|it| it.0.replace("{name}", "vole").replace("{port}", "80"));
    let reads = reads.map(|path| path.replace("{id}", "01900000-0000-7000-8000-000000000000"));
    let (of_one, others): (Vec<_>, _) = reads.partition(|it| it.starts_with("/v1/machines/"));
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());

    // With no peer, it has to read the index.
    let hold = lab.tap.hold_scans();
    lab.spawn(0).unwrap();
    let client = lab.client(0);
    let status = async |request: Request| client.send(&request).await.map(|it| it.status.as_u16());
    until("it has a lease", async || {
        status(get("/v1/machines/vole")).await.is_ok_and(|it| it == 200)
    })
    .await;
    let others = others.iter().map(String::as_str).chain(OF_E2B.iter().copied()).map(get);
    let refused = async |request: Request| {
        assert_eq!(status(request.clone()).await.unwrap(), 503, "{request:?}");
    };
    join_all(others.chain([delete("/v1/hosts/another/drain")]).map(refused)).await;
    let early = join_all(of_one.iter().map(|path| status(get(path)))).await;

    lab.tap.stop_catching();
    hold.release().await;
    lab.wait_ready(0).await.unwrap();
    for (path, early) in of_one.iter().zip(early) {
        let early = early.unwrap();
        until(path, async || early >= 500 || status(get(path)).await.unwrap() == early).await;
    }
    assert_eq!(client.replica().await.unwrap().machines, 1);
}
