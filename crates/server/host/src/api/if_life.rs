//! `Roost-If-Life`, with which a call spares a later machine of its name.
//!
//! An owner checks that life as it does a token's, and refuses both alike. Only this host knows which it was.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http::{HeaderMap, HeaderValue};
use roost_types::{Code, Epoch, Error, Life};

use super::extract::{Reply, bad};
use crate::error::{Reason, error_response};

const IF_LIFE: &str = "roost-if-life";

/// The life that a call with these `headers` names. If its token is for one too, they must be the same.
pub fn read(headers: &HeaderMap, of_token: Option<Life>) -> Reply<Option<Life>> {
    let parse = |value: &HeaderValue| u64::from_str_radix(value.to_str().ok()?, 16).ok();
    let Some(named) = headers.get(IF_LIFE).map(parse) else { return Ok(None) };
    let named = Life(Epoch(named.ok_or_else(|| bad("Roost-If-Life must be a `Roost-Life`"))?));
    named.check(of_token).map_err(|_| gone())?;
    // Either may lack the mark, which is in the high bits.
    Ok(Some(of_token.map_or(named, |it| Life(it.0.max(named.0)))))
}

fn gone() -> Error {
    Code::NotFound.because("the machine that Roost-If-Life names has been deleted")
}

/// Tells a caller who has named another life that its machine is not found. A token may be for a life that has
/// yet to begin, but a status gives only one that has.
pub async fn reword(call: Request, next: Next) -> Response {
    let names_life = call.headers().contains_key(IF_LIFE);
    let answer = next.run(call).await;
    let is_of_life = |reason: &Reason| {
        [Life::is_over(), Life::is_to_come()].iter().any(|it| it.message == reason.message)
    };
    match answer.extensions().get::<Reason>() {
        Some(reason) if names_life && is_of_life(reason) => error_response(&gone()).into_response(),
        _ => answer,
    }
}
