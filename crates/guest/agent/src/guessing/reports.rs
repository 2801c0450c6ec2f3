//! What a host says about a command's output, in the connection that carries it.

use http::{HeaderMap, HeaderValue};
use http_body_util::BodyExt;
use parking_lot::Mutex;

use super::Reset;
use crate::protocol::{
    CONFIRMATION, CONFIRMS_AT_CLOSE, CONFIRMS_HEADER, DOUBT, HEARS_DOUBT_HEADER,
};
use crate::server::Answer;

/// Those of one connection.
#[derive(Default)]
pub struct Reports {
    pub reset: Reset,
    /// What has come of the host's next report, from a command's stream until the next request.
    report: Mutex<Option<Vec<u8>>>,
}

impl Reports {
    /// The request has been read to its end, and is answered with a command's output.
    pub fn begin_stream(&self, request: &HeaderMap, mut answer: Answer) -> Answer {
        *self.report.lock() = Some(Vec::new());
        answer.headers_mut().insert(HEARS_DOUBT_HEADER, HeaderValue::from_static("1"));
        let Some(offer) = request.get(CONFIRMS_HEADER) else { return answer };
        if offer == CONFIRMS_AT_CLOSE {
            self.reset.expect_last_confirmation();
        }
        answer.headers_mut().insert(CONFIRMS_HEADER, HeaderValue::from_static("1"));
        let (reset, mut sent_bytes) = (self.reset.clone(), 0);
        answer.map(|body| {
            let counted = body.map_frame(move |frame| {
                sent_bytes += frame.data_ref().map_or(0, |data| data.len() as u64);
                reset.expect_confirmation(sent_bytes);
                frame
            });
            counted.boxed_unsync()
        })
    }

    /// Acts on the host's reports at the start of `bytes`, and says how many bytes those were.
    pub fn take_reports(&self, bytes: &[u8]) -> usize {
        let mut expected = self.report.lock();
        let Some(report) = &mut *expected else { return 0 };
        for (taken, &byte) in bytes.iter().enumerate() {
            report.push(byte);
            match report[..] {
                [DOUBT] => self.reset.set(),
                [CONFIRMATION, ref count @ ..] => match count.try_into() {
                    Ok(count) => self.reset.confirm(u64::from_be_bytes(count)),
                    Err(_) => continue,
                },
                _ => {
                    *expected = None;
                    return taken;
                }
            }
            report.clear();
        }
        bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use http_body_util::Full;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::connection::{Connection, Socket};
    use crate::tuning::DELIVERY_TIME;

    /// A connection that has sent an answer of three bytes, some time ago.
    async fn answered(is_offered: bool) -> Reports {
        let (reports, mut request) = (Reports::default(), HeaderMap::new());
        if is_offered {
            request.insert(CONFIRMS_HEADER, HeaderValue::from_static("1"));
        }
        let body = Full::new(Bytes::from("abc")).map_err(|never| match never {});
        let answer = reports.begin_stream(&request, Answer::new(body.boxed_unsync()));
        assert_eq!(answer.headers().contains_key(CONFIRMS_HEADER), is_offered);
        answer.into_body().collect().await.unwrap();
        tokio::time::sleep(DELIVERY_TIME).await;
        reports
    }

    #[tokio::test(start_paused = true)]
    async fn a_close_leaves_in_doubt_what_is_unconfirmed_unless_the_host_is_an_older_one() {
        for (offer, confirmed, is_in_doubt) in
            [(CONFIRMS_AT_CLOSE, 2, true), (CONFIRMS_AT_CLOSE, 3, false), ("1", 2, false)]
        {
            let (reports, mut request) = (Reports::default(), HeaderMap::new());
            request.insert(CONFIRMS_HEADER, HeaderValue::from_static(offer));
            let body = Full::new(Bytes::from("abc")).map_err(|never| match never {});
            let answer = reports.begin_stream(&request, Answer::new(body.boxed_unsync()));
            answer.into_body().collect().await.unwrap();
            reports.take_reports(&confirmation(confirmed));
            reports.reset.close();
            assert_eq!(reports.reset.get().is_some(), is_in_doubt, "{offer}, {confirmed}");
        }
    }

    fn confirmation(bytes: u64) -> Vec<u8> {
        [&[CONFIRMATION][..], &bytes.to_be_bytes()].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn an_older_host_is_not_expected_to_confirm_and_can_still_doubt() {
        let reports = answered(false).await;
        assert!(reports.reset.get().is_none());
        assert_eq!(reports.take_reports(&[DOUBT]), 1);
        assert!(reports.reset.get().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_in_doubt_until_all_of_it_is_confirmed_however_that_is_split() {
        let reports = answered(true).await;
        for byte in [confirmation(2), confirmation(3)].concat() {
            assert!(reports.reset.get().is_some());
            assert_eq!(reports.take_reports(&[byte]), 1);
        }
        assert!(reports.reset.get().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_follows_a_confirmation_is_read_whole() {
        let connection = Connection::new(answered(true).await, Default::default());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut host = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let mut socket = Socket(&stream, &connection);
        let request = [b'P', DOUBT, CONFIRMATION];
        host.write_all(&[&confirmation(3)[..], &request].concat()).await.unwrap();
        let mut read = [0; 64];
        let length = socket.read(&mut read).await.unwrap();
        assert_eq!(read[..length], request);
        host.write_all(&[DOUBT]).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), DOUBT);
        assert!(connection.reports.reset.get().is_none());
    }
}
