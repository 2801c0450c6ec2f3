//! Cuts a stream off whether or not it is read.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_peer::{Broken, ContentStream};
use roost_types::Env;

/// Drops `pieces` when `end` completes, and the returned stream then breaks off. A stream whose client
/// reads nothing is not polled, and would go on holding its guest.
pub fn cut_off(
    env: &Env,
    pieces: ContentStream,
    end: impl Future<Output = ()> + Send + 'static,
) -> ContentStream {
    let kept = Arc::new(Mutex::new((Some(pieces), None::<Waker>)));
    // The pieces go with the stream and not later, since what their client has is judged at that moment.
    let to_drop = Arc::downgrade(&kept);
    let watching = env.spawn_owned(async move {
        end.await;
        let Some(to_drop) = to_drop.upgrade() else { return };
        let (pieces, reader) = std::mem::take(&mut *to_drop.lock());
        drop(pieces);
        reader.into_iter().for_each(Waker::wake);
    });
    let poll = move |context: &mut Context| match (&mut *kept.lock(), &watching) {
        ((Some(pieces), reader), _) => {
            *reader = Some(context.waker().clone());
            pieces.poll_next_unpin(context)
        }
        ((None, _), _) => Poll::Ready(Some(Err(Broken))),
    };
    stream::poll_fn(poll).boxed()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use roost_types::TokioTimeRuntime;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_is_waiting_hears_of_the_cut_at_once() {
        let (env, began) = (Env::new(TokioTimeRuntime::seeded(0)), Instant::now());
        let mut pieces = cut_off(&env, stream::pending().boxed(), sleep(Duration::from_secs(1)));
        let next = timeout(Duration::from_secs(60), pieces.next()).await;
        assert!(matches!(next, Ok(Some(Err(Broken)))));
        assert_eq!(began.elapsed().as_secs(), 1);
    }
}
