//! The dashboard: a few static files, built into the binary. It uses only the public API.

use axum::Router;
use axum::routing::get;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};

/// The page holds the operator's token, so it may load nothing else, and nothing may frame it.
const POLICY: &str =
    "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

macro_rules! asset {
    ($file:literal, $type:literal) => {
        (concat!("/dashboard/", $file), $type, include_str!(concat!("../../dashboard/", $file)))
    };
}

/// Path, type and text.
const FILES: [(&str, &str, &str); 18] = [
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    asset!("style.css", "text/css; charset=utf-8"),
    asset!("main.js", "text/javascript"),
    asset!("page.js", "text/javascript"),
    asset!("presses.js", "text/javascript"),
    asset!("hosts.js", "text/javascript"),
    asset!("machines.js", "text/javascript"),
    asset!("plots.js", "text/javascript"),
    asset!("lists.js", "text/javascript"),
    asset!("images.js", "text/javascript"),
    asset!("resources.js", "text/javascript"),
    asset!("machine.js", "text/javascript"),
    asset!("identity.js", "text/javascript"),
    asset!("rows.js", "text/javascript"),
    asset!("agent.js", "text/javascript"),
    asset!("files.js", "text/javascript"),
    asset!("terminal.js", "text/javascript"),
    asset!("screen.js", "text/javascript"),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, text)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
