//! The limit on what peers have streamed here for guests that have not read it.
//!
//! The hosts that the clients came to have passed it on, so their limits do not count it.

use std::sync::Arc;
use std::task::Poll;

use futures::{StreamExt, stream};
use roost_node::{FairLimit, Standing};
use roost_peer::{Broken, Content};
use roost_types::Name;

use crate::tuning::{BACKLOG_BYTES, BODY_READ_BYTES, UPSTREAM_BYTES};

/// A piece that a guest has not taken, and what may gather behind it.
const STREAM_BYTES: usize = BODY_READ_BYTES + UPSTREAM_BYTES;

/// Counted as the requests in flight are.
pub struct Backlog(Arc<FairLimit<(Name, Standing)>>);

impl Default for Backlog {
    fn default() -> Self {
        Self(Arc::new(FairLimit::new(BACKLOG_BYTES)))
    }
}

impl Backlog {
    /// Makes a stream take up room from when it gives a piece until it waits for its client again.
    /// If there is none, it breaks.
    pub fn limit(&self, holder: &(Name, Standing), content: Content) -> Content {
        let Content::Stream(mut pieces) = content else { return content };
        let (limit, holder, mut room) = (self.0.clone(), holder.clone(), None);
        let limited = stream::poll_fn(move |context| {
            let polled = pieces.poll_next_unpin(context);
            if !matches!(polled, Poll::Ready(Some(Ok(_)))) {
                room = None;
                return polled;
            }
            room = room.take().or_else(|| limit.acquire(holder.clone(), STREAM_BYTES));
            if room.is_some() { polled } else { Poll::Ready(Some(Err(Broken))) }
        });
        Content::Stream(limited.boxed())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use roost_peer::Piece;

    use super::*;

    #[test]
    fn only_streams_whose_guest_is_behind_take_room_and_only_their_machines() {
        let backlog = Backlog::default();
        let begin = |name: &str| {
            let pieces = stream::iter([Ok(Piece::Data("piece".into()))]).chain(stream::pending());
            let holder = (name.parse().unwrap(), Standing::Holder);
            let mut pieces = backlog.limit(&holder, Content::Stream(pieces.boxed())).into_stream();
            pieces.next().now_or_never()??.ok().map(|_| pieces)
        };
        let mut stuck: Vec<_> = (0..1000).map_while(|_| begin("deaf")).collect();
        assert_eq!(stuck.len(), BACKLOG_BYTES.each / STREAM_BYTES);
        assert!(begin("neighbour").is_some());
        assert!(stuck.iter_mut().all(|pieces| pieces.next().now_or_never().is_none()));
        assert!(backlog.0.is_empty());
    }
}
