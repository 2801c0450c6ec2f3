//! E2B's control API. A sandbox is a Linux machine, and its id is the machine's name.
//!
//! These routes are E2B's to describe, so they are not in `/openapi.json`.

pub mod events;
mod network;
mod observing;
mod sandboxes;
mod search;
mod secrets;
mod snapshots;
mod template_builds;
mod templates;
mod unsupported;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::{get, post, put};
use http::header::AUTHORIZATION;
use http::{HeaderValue, Method, StatusCode};
use roost_node::MachineInfo;
use roost_types::{Code, Profile, Result};

use self::unsupported::{refuse_any, unsupported};
use super::Api;
use crate::error::add_e2b_error_fields;

pub fn routes() -> Router<Arc<Api>> {
    let mut router = unsupported::routes().merge(events::routes());
    // SDKs before 2.51 create and connect without the prefix.
    for prefix in ["", "/v2"] {
        router = router
            .route(&format!("{prefix}/sandboxes"), post(sandboxes::create).get(search::sandboxes))
            .route(&format!("{prefix}/sandboxes/{{name}}/connect"), post(sandboxes::connect))
            .route(&format!("{prefix}/sandboxes/{{name}}/logs"), get(observing::logs));
    }
    router
        .route("/sandboxes/{name}", get(observing::show_or_measure_many).delete(sandboxes::kill))
        .route("/sandboxes/{name}/metrics", get(observing::metrics))
        .route("/sandboxes/{name}/network", put(network::update))
        .route("/sandboxes/{name}/pause", post(sandboxes::pause))
        .route("/sandboxes/{name}/timeout", post(sandboxes::set_timeout))
        .route("/sandboxes/{name}/fork", post(snapshots::fork))
        .route("/sandboxes/{name}/snapshots", post(snapshots::create))
        .route("/health", get(super::fleet::health))
        .route("/secrets", post(secrets::create).get(secrets::list))
        .route("/secrets/{name}", get(secrets::show).post(secrets::update).delete(secrets::delete))
        .route("/snapshots", get(search::snapshots))
        .route("/templates", get(templates::list))
        .route("/v2/templates", get(templates::list))
        .route("/v3/templates", post(template_builds::order))
        .route("/templates/tags", post(templates::assign_tags).delete(templates::remove_tags))
        .route("/templates/aliases/{*name}", get(templates::exists))
        .route("/templates/{name}", get(templates::show).delete(templates::delete))
        .route("/v2/templates/{name}", get(templates::show))
        .route("/templates/{name}/tags", get(templates::tags))
        .route("/templates/{name}/builds", get(templates::builds))
        .route("/templates/{name}/files/{hash}", get(template_builds::offer_upload))
        .route("/template-files", put(template_builds::upload))
        .route("/v2/templates/{name}/builds/{id}", post(template_builds::start))
        .route("/templates/{name}/builds/{id}/status", get(template_builds::status))
        .method_not_allowed_fallback(super::no_method)
        .layer(from_fn(translate))
}

/// Makes E2B's key into Roost's token, and Roost's errors into E2B's.
async fn translate(mut request: Request, next: Next) -> Response {
    let headers = request.headers_mut();
    let key = headers.remove("x-api-key");
    let bearer = key.map(|key| HeaderValue::from_bytes(&[b"Bearer ", key.as_bytes()].concat()));
    if let Some(Ok(bearer)) = bearer {
        headers.insert(AUTHORIZATION, bearer);
    }
    let (path, headers) = (request.uri().path(), request.headers());
    // A repeat would make another sandbox, or save one that has gone back and say that all is well.
    let must_not_repeat = request.method() == Method::POST
        && (["/pause", "/fork", "/snapshots"].iter().any(|end| path.ends_with(end))
            || path.ends_with("/sandboxes") && !headers.contains_key("idempotency-key"));
    let is_javascript = headers.get("lang").is_some_and(|it| it == "js");
    let mut response = next.run(request).await;
    if must_not_repeat && response.status() == StatusCode::BAD_GATEWAY {
        response.headers_mut().insert("should-retry", HeaderValue::from_static("false"));
        // That SDK does not read the header, and repeats every 502.
        if is_javascript {
            *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        }
    }
    add_e2b_error_fields(response, Into::into)
}

fn profile_of(machine: &MachineInfo) -> Result<&Profile> {
    let why = || format!("neither the host of {} nor the bucket can be reached", machine.name);
    machine.profile.as_deref().ok_or_else(|| Code::Unavailable.because(why()))
}

/// A list keeps its items as text, since a tree with thousands of short keys takes twenty times as much.
fn as_text(item: &serde_json::Value) -> Box<serde_json::value::RawValue> {
    serde_json::value::to_raw_value(item).expect("a tree of JSON can be written")
}

#[cfg(test)]
mod tests {
    use tower_service::Service;

    use super::*;

    #[tokio::test]
    async fn neither_sdk_is_left_to_repeat_a_call_whose_repeat_would_mislead() {
        let mut router =
            Router::new().fallback(async || StatusCode::BAD_GATEWAY).layer(from_fn(translate));
        for (path, may_repeat) in [
            ("/sandboxes", false),
            ("/sandboxes/vole/pause", false),
            ("/sandboxes/vole/fork", false),
            ("/sandboxes/vole/snapshots", false),
            ("/sandboxes/vole/timeout", true),
        ] {
            for language in ["python", "js"] {
                let request = Request::post(path).header("lang", language);
                let answer = router.call(request.body(String::new()).unwrap()).await.unwrap();
                let is_forbidden =
                    language != "js" && answer.headers().contains_key("should-retry");
                let is_repeated = answer.status() == StatusCode::BAD_GATEWAY && !is_forbidden;
                assert_eq!(is_repeated, may_repeat, "{path} from {language}");
            }
        }
    }
}
