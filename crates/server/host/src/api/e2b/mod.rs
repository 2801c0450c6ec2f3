//! E2B's control API. A sandbox is a Linux machine, and its id is the machine's name.
//!
//! These routes are E2B's to describe, so they are not in `/openapi.json`.

mod sandboxes;
mod search;
mod snapshots;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::routing::{any, delete, get, post};
use http::header::AUTHORIZATION;
use http::{HeaderValue, Method, StatusCode};
use roost_node::MachineInfo;
use roost_types::{Code, Error, Profile, Result};

use super::Api;
use super::extract::{Call, Reply};
use crate::error::add_e2b_error_fields;

pub fn routes() -> Router<Arc<Api>> {
    let mut router = Router::new();
    // SDKs before 2.51 create and connect without the prefix.
    for prefix in ["", "/v2"] {
        router = router
            .route(&format!("{prefix}/sandboxes"), post(sandboxes::create).get(search::sandboxes))
            .route(&format!("{prefix}/sandboxes/{{name}}/connect"), post(sandboxes::connect));
    }
    for (path, what) in [
        ("/sandboxes/{name}/metrics", "metrics of sandboxes"),
        ("/sandboxes/{name}/network", "changing a sandbox's network"),
        ("/sandboxes/{name}/paused-retention", "paused retention"),
        ("/sandboxes/{name}/{*rest}", "this call on a sandbox"),
        ("/v2/sandboxes/{name}/{*rest}", "this call on a sandbox"),
        ("/templates", "E2B's templates; use `roost image`"),
        ("/templates/{name}/{*rest}", "E2B's templates; use `roost image`"),
        ("/v2/templates", "E2B's templates; use `roost image`"),
        ("/v2/templates/{*rest}", "E2B's templates; use `roost image`"),
        ("/v3/templates", "E2B's templates; use `roost image`"),
        ("/volumes", "E2B's volumes; use `roost volume`"),
        ("/volumes/{*rest}", "E2B's volumes; use `roost volume`"),
        ("/secrets", "secrets"),
        ("/secrets/{*rest}", "secrets"),
    ] {
        let refuse = move |_: Call| async move { Reply::<()>::Err(unsupported(what).into()) };
        router = router.route(path, any(refuse));
    }
    router
        .route("/sandboxes/{name}", get(sandboxes::show).delete(sandboxes::kill))
        .route("/sandboxes/{name}/pause", post(sandboxes::pause))
        .route("/sandboxes/{name}/timeout", post(sandboxes::set_timeout))
        .route("/sandboxes/{name}/fork", post(snapshots::fork))
        .route("/sandboxes/{name}/snapshots", post(snapshots::create))
        .route("/files", any(async || Reply::<()>::Err(unsupported("signed URLs").into())))
        .route("/snapshots", get(search::snapshots))
        .route("/templates/{name}", delete(snapshots::delete))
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

fn unsupported(what: &str) -> Error {
    Code::Unprocessable.because(format!("Roost does not support {what} (see docs/guide/e2b.md)"))
}

/// Refuses the first of the `options` that was asked for.
fn refuse_any<const N: usize>(options: [(bool, &str); N]) -> Result<()> {
    let asked = options.into_iter().find(|(is_asked, _)| *is_asked);
    asked.map_or(Ok(()), |(_, what)| Err(unsupported(what)))
}

fn profile_of(machine: &MachineInfo) -> Result<&Profile> {
    let why = || format!("neither the host of {} nor the bucket can be reached", machine.name);
    machine.profile.as_deref().ok_or_else(|| Code::Unavailable.because(why()))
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
