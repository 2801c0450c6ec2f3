use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::*;
use crate::tuning::MIN_TRANSFERS;

/// Sends `request` on a new connection, which takes little of an answer until that is read.
async fn send(agent: &Arc<Agent>, request: &[u8]) -> DuplexStream {
    let (agent, (mut host, socket)) = (agent.clone(), tokio::io::duplex(1000));
    tokio::spawn(async move {
        let connection = Connection::default();
        let service = service_fn(async |request| {
            Ok::<_, Infallible>(agent.answer(request, &connection).await)
        });
        let http = hyper::server::conn::http1::Builder::new();
        drop(http.serve_connection(TokioIo::new(socket), service).await);
    });
    host.write_all(request).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    host
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_input_that_is_refused_ends_its_connection_and_says_so() {
    let agent = Arc::new(Agent::new(0, &std::env::temp_dir()));
    let start = envelope(&serde_json::json!({"start": {"process": {"pid": 1}}}));
    let data = envelope(&serde_json::json!({"data": {"input": {"stdin": "eA=="}}}));
    let head = b"POST /process.Process/StreamInput HTTP/1.1\r\nContent-Length: 9999\r\n\r\n";
    let (mut host, mut answer) =
        (send(&agent, &[&head[..], &start, &data].concat()).await, String::new());
    let ended = host.read_to_string(&mut answer).now_or_never();
    assert!(ended.is_some(), "the rest of the stream is still read");
    assert!(answer.contains("not_found") && answer.contains("connection: close"), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_memory_does_not_allow_is_refused_at_once_and_other_calls_are_not() {
    let (agent, file) =
        (Arc::new(Agent::new(0, &std::env::temp_dir())), tempfile::NamedTempFile::new().unwrap());
    file.as_file().set_len(1 << 20).unwrap();
    let download =
        format!("GET /files?username=root&path={} HTTP/1.1\r\n\r\n", file.path().display());
    let input = b"POST /process.Process/SendInput HTTP/1.1\r\nContent-Length: 9\r\n\r\n";
    let list = b"POST /process.Process/List HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
    let mut stalled = Vec::new();
    for request in [download.as_bytes(), input].into_iter().cycle().take(MIN_TRANSFERS) {
        stalled.push(send(&agent, request).await);
    }
    let status = async |request| {
        let mut line = [0; 12];
        send(&agent, request).await.read_exact(&mut line).await.unwrap();
        String::from_utf8_lossy(&line[9..]).into_owned()
    };
    assert_eq!([status(download.as_bytes()).await, status(input).await], ["429"; 2]);
    assert_eq!(status(list).await, "200");
    stalled.pop();
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(status(download.as_bytes()).await, "200");
}
