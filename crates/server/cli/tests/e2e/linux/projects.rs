//! A project's sandboxes, snapshots and images.

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};

use super::*;
use crate::projects::project;

#[tokio::test]
async fn a_projects_sandboxes_snapshots_and_images_are_its_own_and_it_may_use_the_operators_images()
{
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let (alpha, beta) =
        (project(&operator, "alpha", json!({})).await, project(&operator, "beta", json!({})).await);
    let as_alpha = async |words: String| {
        succeeds(lab.cli(&words).env("ROOST_TOKEN", alpha.token().unwrap())).await
    };
    let from = |template: &str| post("/sandboxes").json(&json!({"templateID": template}));
    let made: Value = alpha
        .without_token()
        .call_json(&from("base").header("x-api-key", alpha.token().unwrap()))
        .await
        .unwrap();
    let sandbox = made["sandboxID"].as_str().unwrap();
    let for_sandbox = alpha.with_token(made["envdAccessToken"].as_str().unwrap());
    assert_eq!(refusal(for_sandbox.machines().await), 401);
    as_alpha(format!("exec {sandbox} -- touch private")).await;
    let signed = format!("private:read::{}", for_sandbox.token().unwrap());
    let hash = ring::digest::digest(&ring::digest::SHA256, signed.as_bytes());
    let signature = BASE64_STANDARD_NO_PAD.encode(hash).replace('+', "%2B");
    let download = get(format!("/files?path=private&signature=v1_{signature}"));
    alpha.without_token().call(&download).await.unwrap();
    let snapshot = post(format!("/sandboxes/{sandbox}/snapshots")).json(&json!({"name": "kept"}));
    let keyed = snapshot.clone().header("idempotency-key", "key");
    retried(async || alpha.call(&keyed).await).await;
    as_alpha(format!("image commit {sandbox} golden")).await;
    let image: Value = alpha.call_json(&get("/v1/images/golden")).await.unwrap();
    let build = image["build"].as_str().unwrap();

    for (request, status) in [
        (from("golden"), 422),
        (from("alpha__golden"), 422),
        (from("kept"), 422),
        (post("/v1/machines").json(&json!({"image": "alpha__golden"})), 404),
        (get("/v1/images/golden"), 404),
        (get("/v1/images/alpha__golden"), 404),
        (delete("/v1/images/alpha__golden"), 404),
        (delete("/v1/images/base"), 404),
        (get(format!("/v1/builds/{build}")), 404),
        (get(format!("/templates/golden/builds/{build}/status")), 404),
        (post("/templates/tags").json(&json!({"target": "golden", "tags": ["v1"]})), 404),
        (delete("/templates/golden"), 404),
        (delete("/templates/kept"), 404),
        (post(format!("/sandboxes/{sandbox}/connect")), 404),
        (post(format!("/sandboxes/{sandbox}/fork")), 404),
        (delete(format!("/sandboxes/{sandbox}")), 404),
        (snapshot, 404),
    ] {
        assert_eq!(beta.send(&request).await.unwrap().status, status, "{request:?}");
    }
    for (list, name) in [
        ("/v2/sandboxes", sandbox),
        ("/snapshots", "kept"),
        ("/templates", "golden"),
        ("/v1/images", "golden"),
    ] {
        let has = async |client: &Client| {
            client.call_json::<Value>(&get(list)).await.unwrap().to_string().contains(name)
        };
        assert_eq!((has(&alpha).await, has(&beta).await), (true, false), "{list}");
    }
    as_alpha("create wren --image golden".into()).await;
    assert_eq!(as_alpha("exec wren -- ls private".into()).await.trim(), "private");
    assert_eq!(alpha.machine("wren").await.unwrap().image, "golden");
    as_alpha("image rm golden".into()).await;
}
