//! Nothing that is derived from a token does more, or lasts longer, than that token.

use tokio::io::AsyncReadExt;

use crate::harness::*;
use crate::links::{cookie_of, status_with};
use crate::projects::project;

/// A client with another token for the project `alpha`, and the call that revokes that token.
pub async fn another_token(operator: &Client) -> (Client, Request) {
    let ask = post("/v1/tokens").json(&json!({"project": "alpha", "expires_in_s": 600}));
    let made: Value = operator.call_json(&ask).await.unwrap();
    let revoke = delete(format!("/v1/tokens/{}", made["id"].as_str().unwrap()));
    (operator.with_token(made["token"].as_str().unwrap()), revoke)
}

async fn expiries(client: &Client) -> Vec<u64> {
    let page: Value = client.call_json(&get("/v1/tokens")).await.unwrap();
    let tokens = page["tokens"].as_array().unwrap().iter();
    let mut all = Vec::from_iter(tokens.map(|it| it["expires_unix_ms"].as_u64().unwrap()));
    all.sort_unstable();
    all
}

#[tokio::test]
async fn tokens_links_streams_and_upload_urls_end_with_the_projects_token_behind_them() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    let kept = project(&operator, "alpha", json!({})).await;
    kept.make("vole").await;
    let (doomed, revoke) = another_token(&operator).await;
    let ask = post("/v1/tokens").json(&json!({"machines": ["vole"], "expires_in_s": 1 << 30}));
    let made: Value = doomed.call_json(&ask).await.unwrap();
    assert_eq!(made["expires_unix_ms"], expiries(&kept).await[0]);
    let child = doomed.with_token(made["token"].as_str().unwrap());
    let other: Value = kept.call_json(&ask).await.unwrap();
    let cookie = cookie_of(&child, "vole", "vole", json!({})).await;
    assert_eq!(status_with(&operator, &cookie, "vole").await, 200);
    let echo = as_websocket(Request::machine("vole", Method::GET, "/echo"));
    let (_, mut socket) = child.upgrade(&echo).await.unwrap();
    let offer = get(format!("/templates/app/files/{}", "a".repeat(64)));
    let offer: Value = doomed.call_json(&offer).await.unwrap();
    let url = offer["url"].as_str().unwrap();
    let upload = Request::api(Method::PUT, &url[url.find("/template-files").unwrap()..]);

    operator.call(&revoke).await.unwrap();
    assert_eq!(refusal(child.machine("vole").await), 401);
    assert_eq!(status_with(&operator, &cookie, "vole").await, 401);
    assert_eq!(operator.without_token().send(&upload).await.unwrap().status, 401);
    tokio::time::timeout(TEST_TIMEOUT, socket.read_u8()).await.unwrap().unwrap_err();
    assert_eq!(expiries(&kept).await.len(), 2);
    kept.with_token(other["token"].as_str().unwrap()).machine("vole").await.unwrap();
}

#[tokio::test]
async fn a_token_for_a_free_name_opens_a_projects_machine_only_if_it_has_made_that_itself() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    let alpha = project(&operator, "alpha", json!({})).await;
    alpha.make("vole").await;
    let ask = post("/v1/tokens").json(&json!({"machines": ["vole", "made", "forked", "own"]}));
    let made: Value = operator.call_json(&ask).await.unwrap();
    let holder = operator.with_token(made["token"].as_str().unwrap());
    let fork = |name: &str| post("/v1/machines/vole/fork").json(&json!({"name": name}));
    alpha.make("made").await;
    alpha.call(&fork("forked")).await.unwrap();
    holder.call(&fork("own")).await.unwrap();
    for name in ["made", "forked"] {
        assert_eq!(refusal(holder.status(name).await), 403);
        assert_eq!(refusal(holder.delete(name).await), 403);
    }
    holder.status("own").await.unwrap();
}

#[tokio::test]
async fn a_new_token_for_the_operator_ends_only_the_operators_links() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    let alpha = project(&operator, "alpha", json!({})).await;
    alpha.make("vole").await;
    let operators = cookie_of(&operator, "vole", "vole", json!({})).await;
    let projects = cookie_of(&alpha, "vole", "vole", json!({})).await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    lab.set_env(0, &[("ROOST_TOKEN", "the-operators-new-long-token")]);
    lab.restart(0).await.unwrap();
    let client = lab.client(0).with_token(alpha.token().unwrap());
    retried(async || client.status("vole").await).await;
    assert_eq!(status_with(&client, &operators, "vole").await, 401);
    assert_eq!(status_with(&client, &projects, "vole").await, 200);
}
