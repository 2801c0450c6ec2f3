//! Takes in what an agent sends, which root in its guest may have made up. Every message that is gathered passes
//! through here: it is bounded, its room is asked for as it comes, and an error's text is cut short.

use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use anyhow::{Context as _, anyhow};
use bytes::Bytes;
use http::Response;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use roost_agent::protocol::process::EventMessage;
use roost_agent::protocol::{Code, Envelopes, RpcError};

use crate::excerpt::Excerpt;

/// How much is read at a time, so that little of a later message is counted with an earlier one.
const PIECE_BYTES: usize = 8 << 10;
/// How much of an error's text is kept.
const MAX_ERROR_BYTES: usize = 2 << 10;

/// The memory of a reader that is shared, as a host's is.
pub trait Room: Send + Sync {
    /// Fails unless a message may be kept that has this many bytes.
    fn make_room_for(&self, message_bytes: usize) -> roost_types::Result<()>;
}

/// The same `answer`, whose messages take up `room`.
pub fn charged_to<B>(room: Arc<dyn Room>, mut answer: Response<B>) -> Response<B> {
    answer.extensions_mut().insert(room);
    answer
}

/// A body that gives no more of a message than there is room for.
struct Metered<B> {
    body: B,
    unread: Bytes,
    meter: Arc<Meter>,
}

struct Meter {
    room: Option<Arc<dyn Room>>,
    /// How much has been given since the last whole message.
    message_bytes: AtomicUsize,
    refusal: OnceLock<roost_types::Error>,
}

impl<B> Metered<B> {
    fn new(answer: Response<B>) -> Self {
        let (room, (message_bytes, refusal)) =
            (answer.extensions().get().cloned(), Default::default());
        let meter = Arc::new(Meter { room, message_bytes, refusal });
        Self { body: answer.into_body(), unread: Bytes::new(), meter }
    }
}

impl<B: Body<Data = Bytes, Error: Into<anyhow::Error>> + Unpin> Body for Metered<B> {
    type Data = Bytes;
    type Error = anyhow::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<anyhow::Result<Frame<Bytes>>>> {
        let Self { body, unread, meter } = self.get_mut();
        if unread.is_empty() {
            let Some(frame) = ready!(Pin::new(body).poll_frame(context)) else {
                return Poll::Ready(None);
            };
            *unread = frame.map_err(Into::into)?.into_data().unwrap_or_default();
        }
        let piece = unread.split_to(unread.len().min(PIECE_BYTES));
        let bytes = meter.message_bytes.fetch_add(piece.len(), Relaxed) + piece.len();
        Poll::Ready(Some(match meter.room.as_ref().map(|it| it.make_room_for(bytes)) {
            Some(Err(refusal)) => Err(anyhow!(meter.refusal.get_or_init(|| refusal).clone())),
            _ => Ok(Frame::data(piece)),
        }))
    }
}

/// Reads all of an answer's body. If it has over `max_bytes`, the error is the agent's `invalid_argument`.
pub async fn whole<B>(answer: Response<B>, max_bytes: usize) -> anyhow::Result<Bytes>
where
    B: Body<Data = Bytes, Error: Into<anyhow::Error>> + Unpin,
{
    let (mut body, mut all) = (Metered::new(answer), Vec::new());
    while let Some(frame) = body.frame().await {
        all.extend_from_slice(
            &frame.context("the answer was cut short")?.into_data().unwrap_or_default(),
        );
        if all.len() > max_bytes {
            return Err(Code::InvalidArgument
                .because(format!("it has over {max_bytes} bytes"))
                .into());
        }
    }
    Ok(all.into())
}

/// The events of a command.
pub struct Events<B = Incoming> {
    envelopes: Envelopes<Metered<B>>,
    meter: Arc<Meter>,
}

impl<B: Body<Data = Bytes, Error: Into<anyhow::Error>> + Unpin> Events<B> {
    pub fn new(answer: Response<B>) -> Self {
        let body = Metered::new(answer);
        Self { meter: body.meter.clone(), envelopes: Envelopes::new(body) }
    }

    /// The next one, unless the stream has ended. This is cancel-safe.
    pub async fn next(&mut self) -> Result<Option<EventMessage>, RpcError> {
        let event = self.envelopes.next().await;
        self.meter.message_bytes.store(0, Relaxed);
        event.map_err(|fault| match self.meter.refusal.get() {
            Some(refusal) => Code::DataLoss.because(&refusal.message),
            None => shortened(fault),
        })
    }
}

/// The beginning and the end of an error, which may quote a path or an argument.
pub fn shortened(RpcError { code, message }: RpcError) -> RpcError {
    let mut excerpt = Excerpt::new(MAX_ERROR_BYTES);
    message.as_bytes().chunks(MAX_ERROR_BYTES).for_each(|piece| excerpt.push(piece));
    code.because(excerpt.into_text())
}

/// Reads one message. The parser's errors quote it.
pub fn parse<T: serde::de::DeserializeOwned>(json: &[u8]) -> Result<T, RpcError> {
    roost_agent::protocol::parse(json)
        .map_err(|fault| shortened(RpcError { code: Code::Internal, ..fault }))
}

#[cfg(test)]
mod tests {
    use http_body_util::Full;
    use roost_agent::protocol::process::{Event, Output};
    use roost_agent::protocol::{Blob, envelope, last_envelope};

    use super::*;

    struct UpTo(usize);

    impl Room for UpTo {
        fn make_room_for(&self, bytes: usize) -> roost_types::Result<()> {
            (bytes <= self.0).then_some(()).ok_or(roost_types::Code::Overloaded.because("no room"))
        }
    }

    fn answer(room: usize, body: impl Into<Bytes>) -> Response<Full<Bytes>> {
        charged_to(Arc::new(UpTo(room)), Response::new(Full::new(body.into())))
    }

    #[tokio::test]
    async fn a_stream_may_be_endless_but_none_of_its_messages_may_outgrow_its_room() {
        let output = |bytes| {
            envelope(&EventMessage { event: Event::Data(Output::Stdout(Blob(vec![0; bytes]))) })
        };
        let stream = [output(32 << 10).repeat(100), output(1 << 20).into()].concat();
        let mut events = Events::new(answer(64 << 10, stream));
        for _ in 0..100 {
            events.next().await.unwrap().unwrap();
        }
        assert_eq!(events.next().await, Err(Code::DataLoss.because("no room")));
    }

    #[tokio::test]
    async fn an_answer_that_is_read_whole_needs_room_too() {
        assert!(whole(answer(100, vec![0; 100]), 1000).await.is_ok());
        let refusal = whole(answer(99, vec![0; 100]), 1000).await.unwrap_err();
        assert!(refusal.is::<roost_types::Error>());
    }

    #[tokio::test]
    async fn an_error_keeps_only_its_two_ends() {
        let long = format!("head{}tail", "x".repeat(1 << 20));
        let mut events =
            Events::new(answer(usize::MAX, last_envelope(Some(Code::NotFound.because(&long)))));
        let told = events.next().await.unwrap_err().message;
        assert!(
            told.starts_with("head") && told.ends_with("tail") && told.len() < 2 * MAX_ERROR_BYTES
        );
        assert!(
            parse::<u8>(format!("{long:?}").as_bytes()).unwrap_err().message.len()
                < 2 * MAX_ERROR_BYTES
        );
    }
}
