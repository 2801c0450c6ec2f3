//! HTTPS on the listener, and a command line that speaks it.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use http_body_util::Empty;
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_client::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

/// A self-signed certificate for every machine's address, and for the first host's own.
pub struct Issued {
    chain: String,
    key: String,
    pub file: PathBuf,
}

impl Issued {
    fn new(lab: &Lab, name: &str) -> Self {
        let names = ["*.kestrel.test".to_owned(), lab.client(0).addr().ip().to_string()];
        let made = rcgen::generate_simple_self_signed(names).unwrap();
        let (chain, file) = (made.cert.pem(), lab.dir().join(name));
        std::fs::write(&file, &chain).unwrap();
        Self { chain, key: made.signing_key.serialize_pem(), file }
    }

    pub fn trusted(&self) -> Tls {
        Tls::new("vole.kestrel.test", Some(&self.file)).unwrap()
    }

    /// A client of the first host that has no connection yet, and trusts this certificate alone.
    pub fn client(&self, lab: &Lab) -> Client {
        lab.client(0).with_domain("kestrel.test").with_tls(self.trusted())
    }
}

fn put(lab: &Lab, file: &str, pem: &str) -> String {
    let path = lab.dir().join(file);
    std::fs::write(&path, pem).unwrap();
    path.display().to_string()
}

fn respawn_with(lab: &Lab, chain: &str, key: &str) {
    let (chain, key) = (put(lab, "chain.pem", chain), put(lab, "key.pem", key));
    lab.set_args(0, ["--tls-cert", &chain, "--tls-key", &key, "--domain", "kestrel.test"]);
    lab.spawn(0).unwrap();
}

/// Restarts the first host so that it serves HTTPS.
pub async fn secure(lab: &Lab) -> Issued {
    let issued = Issued::new(lab, "first.pem");
    lab.terminate(0, TEST_TIMEOUT).await.unwrap();
    respawn_with(lab, &issued.chain, &issued.key);
    let client = issued.client(lab);
    until("it serves HTTPS", async || client.is_healthy().await).await;
    issued
}

/// One host, which serves HTTPS, and has a machine.
async fn secure_host() -> (Lab, Issued) {
    let lab = Lab::start(1).await;
    let issued = secure(&lab).await;
    issued.client(&lab).make("vole").await;
    (lab, issued)
}

async fn connect(lab: &Lab) -> TcpStream {
    TcpStream::connect(lab.client(0).addr()).await.unwrap()
}

#[tokio::test]
async fn pipelined_requests_that_lay_in_a_stopped_hosts_kernel_never_reach_the_guest() {
    let (lab, issued) = secure_host().await;
    let token = &lab.spec().token;
    let request = |more| {
        format!(
            "POST /count HTTP/1.1\r\nHost: vole.kestrel.test\r\nRoost-Token: {token}\r\n{more}\r\n"
        )
    };
    // Once it has been used, the connection is not closed for being slow to open.
    let mut stream = issued.trusted().connect(connect(&lab).await).await.unwrap();
    stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: api\r\n\r\n").await.unwrap();
    stream.read_u8().await.unwrap();

    processes::freeze(lab.pid(0).unwrap()).await;
    let requests = request("").repeat(49) + &request("Connection: close\r\n");
    stream.write_all(requests.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    lab.signal(0, Signal::CONT);

    let mut answers = Vec::new();
    _ = tokio::time::timeout(TEST_TIMEOUT, stream.read_to_end(&mut answers)).await.unwrap();
    let answers = String::from_utf8_lossy(&answers);
    assert_eq!(answers.matches("HTTP/1.1 503").count(), 50, "{answers}");
    let client = issued.client(&lab);
    assert_eq!(retried(async || client.status("vole").await).await.0.counter, 0);
}

#[tokio::test]
async fn https_carries_http1_http2_and_websockets_and_nothing_in_the_clear() {
    let (lab, issued) = secure_host().await;
    let mut silent = connect(&lab).await;
    issued.client(&lab).mark("vole", 1).await;
    issued.client(&lab).check_mark("vole", 1).await;
    assert!(lab.client(0).send(&get("/healthz")).await.is_err());

    let mut tls = issued.trusted();
    Arc::make_mut(&mut tls.config).alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];
    let stream = tls.connect(connect(&lab).await).await.unwrap();
    assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
    let handshake =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::get("https://vole.kestrel.test/");
    let request = request.header("roost-token", &lab.spec().token).body(Empty::<Bytes>::new());
    assert_eq!(
        sender.send_request(request.unwrap()).await.unwrap().headers()["roost-wake"],
        "none"
    );

    let mut request = "ws://vole.kestrel.test/echo".into_client_request().unwrap();
    request.headers_mut().insert("roost-token", lab.spec().token.parse().unwrap());
    let stream = issued.trusted().connect(connect(&lab).await).await.unwrap();
    let (mut socket, _) = tokio_tungstenite::client_async(request, stream).await.unwrap();
    socket.send(Message::text("hello")).await.unwrap();
    assert_eq!(socket.next().await.unwrap().unwrap(), Message::text("hello"));

    let hung_up = tokio::time::timeout(TEST_TIMEOUT, silent.read(&mut [0; 64])).await;
    assert_eq!(hung_up.expect("a handshake that never begins is cut off").unwrap(), 0);
}

#[tokio::test]
async fn a_new_certificate_is_served_without_a_restart_and_half_of_one_never() {
    let (lab, old) = secure_host().await;
    let (new, kept) = (Issued::new(&lab, "second.pem"), old.client(&lab));
    kept.count("vole").await.unwrap();

    put(&lab, "chain.pem", &new.chain);
    until("it has seen that the files do not fit", async || {
        kept.metrics().await.unwrap().sum("roost_tls_files_unusable", "") == Some(1.0)
    })
    .await;
    old.client(&lab).count("vole").await.unwrap();

    put(&lab, "key.pem", &new.key);
    until("it serves the new one", async || new.client(&lab).is_healthy().await).await;
    assert!(!old.client(&lab).is_healthy().await);
    assert_eq!(kept.count("vole").await.unwrap().0.counter, 3, "old connections go on");
}

#[tokio::test]
async fn a_client_of_http_1_0_is_answered_after_it_has_shut_down_its_sending_half() {
    let (lab, issued) = secure_host().await;
    let pid = issued.client(&lab).status("vole").await.unwrap().0.pid;
    let mut tls = issued.trusted();
    Arc::make_mut(&mut tls.config).alpn_protocols = vec![b"http/1.0".into()];
    let mut stream = tls.connect(connect(&lab).await).await.unwrap();
    let token = &lab.spec().token;
    let request =
        format!("GET / HTTP/1.0\r\nHost: vole.kestrel.test\r\nRoost-Token: {token}\r\n\r\n");
    processes::freeze(pid).await;
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    assert!(issued.client(&lab).is_healthy().await);
    processes::signal(pid, Signal::CONT);
    let mut answer = String::new();
    tokio::time::timeout(TEST_TIMEOUT, stream.read_to_string(&mut answer)).await.unwrap().unwrap();
    assert!(answer.starts_with("HTTP/1.0 200 "), "{answer}");
}

#[tokio::test]
async fn a_host_does_not_start_with_a_key_that_is_not_its_certificates() {
    let lab = Lab::start(1).await;
    respawn_with(&lab, &Issued::new(&lab, "one.pem").chain, &Issued::new(&lab, "other.pem").key);
    assert_eq!(lab.wait_exit(0, TEST_TIMEOUT).await.unwrap().code(), Some(1));
    assert!(lab.log_tail(0, 1).contains("is not the key of"), "{}", lab.log_tail(0, 5));
}

#[tokio::test]
async fn the_command_line_speaks_https_only_to_a_host_that_it_can_trust() {
    let (lab, issued) = secure_host().await;
    let list = |trusted: &Issued| {
        let mut command = roost(lab.dir(), &format!("ls --url https://{}", lab.client(0).addr()));
        command.env("ROOST_TOKEN", &lab.spec().token).env("ROOST_CA_CERT", &trusted.file);
        command
    };
    assert!(succeeds(&mut list(&issued)).await.contains("vole"));
    let complaint = fails(&mut list(&Issued::new(&lab, "other.pem"))).await;
    assert!(complaint.contains("certificate"), "{complaint}");
}
