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
use http::{HeaderValue, StatusCode};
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
    let would_make_another = !headers.contains_key("idempotency-key")
        && ["/sandboxes", "/fork", "/snapshots"]
            .iter()
            .any(|end| request.uri().path().ends_with(end));
    let mut response = add_e2b_error_fields(next.run(request).await, Into::into);
    if would_make_another && response.status() == StatusCode::BAD_GATEWAY {
        response.headers_mut().insert("should-retry", HeaderValue::from_static("false"));
    }
    response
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
