//! HTTP/1. Each request's head is checked and edited, and bodies and answers pass as bytes.
//!
//! What frames a request leaves in its one strict spelling, so the server finds each request where the host
//! did. Answers are followed only to know when it is a refusal's turn, and whether an upgrade was granted.

use std::io;

use bytes::Buf;
use roost_types::{Code, Error};
use tokio::sync::{mpsc, watch};

use super::Interception;
use super::flow::{Flow, malformed};
use super::request::{self, Field, content_length, items, unclear, values};
use crate::tuning::MAX_INTERCEPTED_REQUESTS;

/// Where a body ends.
enum Body {
    Length(u64),
    Chunked,
}

/// What following an answer needs to know of its request.
struct Asked {
    is_head: bool,
}

/// How far the server's answers have been passed on.
#[derive(Clone, Copy, Default)]
struct Answered {
    count: u64,
    has_switched: bool,
}

struct Request {
    method: Vec<u8>,
    target: Vec<u8>,
    version: &'static str,
    fields: Vec<Field>,
}

/// Carries both directions to their ends, or to a request that is refused.
pub async fn serve(own: &Interception, mut out: Flow<'_>, mut back: Flow<'_>) -> io::Result<()> {
    let (asked, unanswered) = mpsc::channel(MAX_INTERCEPTED_REQUESTS);
    let (progress, answered) = watch::channel(Answered::default());
    let refused = {
        let answers = async {
            // An answer that cannot be followed is the guest's to judge, and so is all after it.
            let _ = follow_answers(&mut back, unanswered, progress).await;
            back.pass_rest().await?;
            std::future::pending().await
        };
        let requests = async {
            match pass_requests(own, &mut out, asked, answered).await {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => out.end().await?,
                refused => return refused,
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            failed = answers => return failed,
            refused = requests => refused?,
        }
    };
    let (mut fields, body) = request::refusal(&refused);
    fields.push(("content-length".into(), body.len().to_string().into()));
    fields.push(("connection".into(), "close".into()));
    let status = http::StatusCode::from_u16(refused.code.status()).map_err(io::Error::other)?;
    let answer = [format!("HTTP/1.1 {status}\r\n").into(), written(&fields), body].concat();
    // Either side may have gone by now, which must not hold up the other's end.
    let answering = async {
        back.send(&answer).await;
        back.end().await
    };
    let draining = async {
        out.end().await?;
        // A guest may read only once it has sent its whole body.
        let _ = out.skip(u64::MAX).await;
        Ok(())
    };
    tokio::try_join!(answering, draining).map(drop)
}

/// Gives the first refusal, once that is the next answer. The end of the guest's data is an error here.
async fn pass_requests(
    own: &Interception,
    out: &mut Flow<'_>,
    asked: mpsc::Sender<Asked>,
    mut answered: watch::Receiver<Answered>,
) -> io::Result<Error> {
    let mut sent = 0;
    loop {
        let prepared = match read_request(out).await {
            Ok(mut request) => request.prepare(own).await.map(|body| (request, body)),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Err(error),
            Err(error) => Err(Code::BadRequest.because(error.to_string())),
        };
        let (request, body) = match prepared {
            Ok(prepared) => prepared,
            Err(refused) => {
                let reset = own.clearance.refuse(&refused);
                return answered
                    .wait_for(|it| it.count == sent)
                    .await
                    .and(Ok(refused))
                    .or(Err(reset));
            }
        };
        let _ = asked.send(Asked { is_head: request.method == b"HEAD" }).await;
        sent += 1;
        out.send(&request.written()).await;
        match body {
            Body::Length(length) => out.pass(length).await?,
            Body::Chunked => pass_chunks(out).await?,
        }
        let upgrades = items(&request.fields, "upgrade");
        if !upgrades.is_empty()
            && out.has(1).await
            && answered.wait_for(|it| it.count == sent).await.is_ok_and(|it| it.has_switched)
        {
            if upgrades.iter().any(|it| ["h2", "http", "tls"].iter().any(|p| it.starts_with(p))) {
                return Err(malformed("it upgrades to a protocol whose requests are not checked"));
            }
            out.pass(u64::MAX).await?;
        }
    }
}

async fn read_request(out: &mut Flow<'_>) -> io::Result<Request> {
    while let ([], next) = out.peek_line(0).await? {
        out.held.advance(next);
    }
    let (line, next) = out.peek_line(0).await?;
    let words = Vec::from_iter(line.split(|it| b" \t".contains(it)).filter(|it| !it.is_empty()));
    let (method, target, version) = match words[..] {
        [method, target, b"HTTP/1.1"] => (method.into(), target.into(), "HTTP/1.1"),
        [method, target, b"HTTP/1.0"] => (method.into(), target.into(), "HTTP/1.0"),
        _ => return Err(malformed("its TLS carries something other than HTTP")),
    };
    let (fields, end) = peek_fields(out, next).await?;
    out.held.advance(end);
    Ok(Request { method, target, version, fields })
}

impl Request {
    async fn prepare(&mut self, own: &Interception) -> Result<Body, Error> {
        let Self { method, target, version, fields } = self;
        // The server would otherwise choose the site.
        if values(fields, "host").next().is_none() {
            fields.push(("Host".into(), own.name.as_str().into()));
        }
        request::check(&own.name, method, target, &Vec::from_iter(values(fields, "host")))?;
        let is_compression = |it: &String| ["gzip", "deflate", "compress"].contains(&it.as_str());
        let body = match items(fields, "transfer-encoding").split_last() {
            None => Body::Length(content_length(fields)?.unwrap_or(0)),
            Some((last, rest))
                if last == "chunked"
                    && rest.iter().all(is_compression)
                    && *version == "HTTP/1.1" =>
            {
                fields.retain(|it| !it.0.eq_ignore_ascii_case(b"content-length"));
                Body::Chunked
            }
            Some(_) => return Err(unclear("length")),
        };
        own.set_headers(fields).await.map(|()| body)
    }

    fn written(&self) -> Vec<u8> {
        let line = [&self.method, &self.target, self.version.as_bytes()].join(&b' ');
        [line, "\r\n".into(), written(&self.fields)].concat()
    }
}

fn written(fields: &[Field]) -> Vec<u8> {
    let lines = fields.iter().flat_map(|(name, value)| [name, &b": "[..], value, b"\r\n"]);
    Vec::from_iter(lines.chain([&b"\r\n"[..]])).concat()
}

/// The headers or trailers that begin `at` the held bytes, and where the empty line after them ends.
async fn peek_fields(flow: &mut Flow<'_>, mut at: usize) -> io::Result<(Vec<Field>, usize)> {
    let mut fields = Vec::<Field>::new();
    loop {
        let (line, next) = flow.peek_line(at).await?;
        match (line, fields.last_mut(), memchr::memchr(b':', line)) {
            ([], ..) => return Ok((fields, next)),
            ([b' ' | b'\t', ..], Some((_, folded)), _) => {
                folded.extend((!folded.is_empty()).then_some(b' '));
                folded.extend(line.trim_ascii());
            }
            (.., Some(colon)) => {
                let (name, value) =
                    (line[..colon].trim_ascii_end(), line[colon + 1..].trim_ascii());
                fields.push((name.into(), value.into()));
            }
            _ => return Err(malformed("its request has a header with no colon")),
        }
        at = next;
    }
}

fn chunk_size(line: &[u8]) -> io::Result<u64> {
    // Some servers would read on past the line's end, to close a quotation in an extension.
    let is_plain = line.first().is_some_and(u8::is_ascii_hexdigit)
        && !line.iter().any(|it| b"\r\\".contains(it))
        && memchr::memchr_iter(b'"', line).count().is_multiple_of(2);
    match httparse::parse_chunk_size(&[line, b"\r\n"].concat()) {
        Ok(httparse::Status::Complete((_, size))) if is_plain => Ok(size),
        _ => Err(malformed("its request has a malformed chunk")),
    }
}

async fn pass_chunks(out: &mut Flow<'_>) -> io::Result<()> {
    loop {
        let (line, next) = out.peek_line(0).await?;
        let (size, line) = (chunk_size(line)?, [line, b"\r\n"].concat());
        out.held.advance(next);
        out.send(&line).await;
        if size == 0 {
            break;
        }
        out.pass(size).await?;
        let ([], next) = out.peek_line(0).await? else {
            return Err(malformed("its request has a chunk that is longer than it says"));
        };
        out.held.advance(next);
        out.send(b"\r\n").await;
    }
    let (trailers, end) = peek_fields(out, 0).await?;
    super::check_trailers(&trailers)?;
    out.held.advance(end);
    out.send(&written(&trailers)).await;
    Ok(())
}

/// Passes answers on for as long as it is clear where each ends.
async fn follow_answers(
    back: &mut Flow<'_>,
    mut unanswered: mpsc::Receiver<Asked>,
    progress: watch::Sender<Answered>,
) -> io::Result<()> {
    while back.has(1).await
        && let Ok(asked) = unanswered.try_recv()
    {
        let (status, fields) = loop {
            match pass_answers_head(back).await? {
                (100 | 102..200, _) => {}
                head => break head,
            }
        };
        match (items(&fields, "transfer-encoding").last(), content_length(&fields)) {
            _ if asked.is_head || matches!(status, 101 | 204 | 304) => {}
            (Some(last), _) if last == "chunked" => follow_chunks(back).await?,
            (None, Ok(Some(length))) => back.pass(length).await?,
            _ => break,
        }
        progress
            .send_modify(|it| *it = Answered { count: it.count + 1, has_switched: status == 101 });
    }
    Ok(())
}

async fn pass_answers_head(back: &mut Flow<'_>) -> io::Result<(u16, Vec<Field>)> {
    let (line, next) = back.peek_line(0).await?;
    let status = line.strip_prefix(b"HTTP/1.").and_then(|it| it.get(2..5)).unwrap_or_default();
    let status = http::StatusCode::from_bytes(status).map_err(io::Error::other)?;
    let (fields, end) = peek_fields(back, next).await?;
    back.pass(end as u64).await.map(|()| (status.as_u16(), fields))
}

async fn follow_chunks(back: &mut Flow<'_>) -> io::Result<()> {
    loop {
        let (line, next) = back.peek_line(0).await?;
        // An empty line is the end of the chunk before.
        let size = if line.is_empty() { None } else { Some(chunk_size(line)?) };
        back.pass(size.unwrap_or(0).saturating_add(next as u64)).await?;
        if size == Some(0) {
            let (_, end) = peek_fields(back, 0).await?;
            return back.pass(end as u64).await;
        }
    }
}
