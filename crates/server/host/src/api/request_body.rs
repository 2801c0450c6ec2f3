//! Reading a call's body whole. It is charged as it comes, and a long one is timed only by its pauses.

use axum::body::Body;
use http::Extensions;
use http_body::Body as _;
use http_body_util::BodyExt;
use roost_node::{Node, REQUEST_DEADLINE};
use roost_types::{Code, Env, Error, Instant, Result};

use super::Api;
use super::extract::{MAX_BODY_BYTES, deadline};
use crate::tuning::LONG_BODY_TIMEOUT;

/// The body of `call`, and the call's deadline. If the body is a long one, that counts from its end.
pub async fn read(
    api: &Api,
    call: &Extensions,
    body: Body,
    max_bytes: usize,
) -> Result<(Vec<u8>, Instant)> {
    let (deadline, charge) = (deadline(api, call), |from, to| api.calls.admit_body(call, from, to));
    let may_be_long = max_bytes > MAX_BODY_BYTES;
    let give_up_at = if may_be_long { api.env.now() + LONG_BODY_TIMEOUT } else { deadline };
    let body = gather(&api.env, body, max_bytes, give_up_at, charge).await?;
    match call.get::<Node>().filter(|_| body.len() > MAX_BODY_BYTES) {
        Some(node) => Ok((body, node.put_off_deadline(REQUEST_DEADLINE))),
        None if may_be_long && api.env.now() >= deadline => Err(late()),
        None => Ok((body, deadline)),
    }
}

fn late() -> Error {
    Code::Unavailable.because("the body did not arrive in time")
}

async fn gather(
    env: &Env,
    mut body: Body,
    max_bytes: usize,
    give_up_at: Instant,
    charge: impl Fn(usize, usize) -> Result<()>,
) -> Result<Vec<u8>> {
    let length = body.size_hint().exact().unwrap_or(0).min(max_bytes as u64);
    let mut whole = Vec::with_capacity(length as usize);
    loop {
        let heard = env.now();
        let due = give_up_at.min(heard + REQUEST_DEADLINE);
        let frame = env.timeout_at(due, body.frame()).await.map_err(|_| late())?;
        // After a stall of this host the piece is there, though its client may have given up.
        if env.now() >= heard + REQUEST_DEADLINE {
            return Err(late());
        }
        let Some(frame) = frame else { return Ok(whole) };
        let frame = frame.map_err(|_| Code::BadRequest.because("the body ended early"))?;
        let piece = frame.into_data().unwrap_or_default();
        let length = whole.len() + piece.len();
        if length > max_bytes {
            return Err(Code::TooLarge.because(format!("a body may have {max_bytes} bytes")));
        }
        if length > whole.capacity() {
            let capacity = length.next_power_of_two().min(max_bytes);
            charge(whole.capacity(), capacity)?;
            whole.reserve_exact(capacity - whole.len());
        }
        whole.extend_from_slice(&piece);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{StreamExt, stream};
    use roost_types::TokioTimeRuntime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_body_may_come_slowly_but_may_neither_stall_nor_trickle_for_ever() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        for (pause_s, pieces, expected) in [
            (2, 30, (true, Duration::from_secs(60))),
            (1000, 1, (false, REQUEST_DEADLINE)),
            (2, 1000, (false, LONG_BODY_TIMEOUT)),
        ] {
            let body = stream::iter(0..pieces).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(pause_s)).await;
                std::io::Result::Ok("x")
            });
            let began = env.now();
            let is_read = gather(
                &env,
                Body::from_stream(body),
                1 << 20,
                began + LONG_BODY_TIMEOUT,
                |_, _| Ok(()),
            )
            .await
            .is_ok();
            assert_eq!((is_read, env.now() - began), expected);
        }
    }
}
