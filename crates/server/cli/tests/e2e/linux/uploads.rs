//! Request bodies that end oddly, or later than their responses.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::frames::*;
use crate::harness::processes::succeeds;
use crate::harness::*;

/// Sends all of an upload of no stated length in HTTP/2.
async fn upload(client: &Client, text: &str) -> TcpStream {
    let fields = [
        (":path", "/files?path=/tmp/keep"),
        (":authority", "49983-vole.localhost"),
        ("content-type", "application/octet-stream"),
    ];
    send_post(client, &fields, frame(DATA, END_STREAM, 1, text.as_bytes())).await
}

/// Node does this when a body's source fails. Here the reset comes as late as it can.
#[tokio::test]
async fn an_upload_that_is_ended_and_then_reset_leaves_the_old_file() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    for (client, old) in lab.clients().iter().zip(["one", "two"]) {
        let mut socket = upload(client, old).await;
        while let Some(answer) = next_ping(&mut socket).await {
            socket.write_all(&answer).await.unwrap();
        }
        for fragment in ["fragment", ""] {
            let mut socket = upload(client, fragment).await;
            if let Some(first) = next_ping(&mut socket).await {
                socket.write_all(&first).await.unwrap();
                let second = next_ping(&mut socket).await.unwrap_or_default();
                socket
                    .write_all(&[frame(RST_STREAM, 0, 1, &[0; 4]), second].concat())
                    .await
                    .unwrap();
            }
            assert_eq!(lab.sh("vole", "cat /tmp/keep").await, old);
        }
    }
}

/// It answers at once, with little room for a body, and reads that only after 3 s.
const SLOW_SERVER: &str = r#"
import http.server as h, socket, time
class Handler(h.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 202 OK\r\nContent-Length: 0\r\n\r\n")
    def do_POST(self):
        self.do_GET()
        time.sleep(3)
        left = int(self.headers["Content-Length"])
        try:
            while left and (piece := self.rfile.read1(left)):
                left -= len(piece)
        finally:
            with open("/tmp/missing", "a") as missing:
                print(left, file=missing)
class Server(h.ThreadingHTTPServer):
    def server_bind(self):
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        super().server_bind()
Server(("", 8080), Handler).serve_forever()
"#;

/// Both bodies fit in the host's buffer for the guest. The smaller is written there with its head.
#[tokio::test]
async fn a_machine_stays_awake_until_it_has_taken_the_end_of_an_upload_that_it_accepted() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 500 --pause false").await;
    succeeds(lab.cli("exec vole -d -- python3 -c").arg(SLOW_SERVER)).await;
    retried(async || lab.client(0).call(&Request::machine("vole", Method::GET, "/")).await).await;
    for (client, length) in lab.clients().iter().zip([50_000, 120_000]) {
        let mut socket = TcpStream::connect(client.addr()).await.unwrap();
        let head = format!(
            "POST / HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n\
             Content-Length: {length}\r\n\r\n",
            lab.spec().token
        );
        socket.write_all(&[head.into_bytes(), vec![0; length]].concat()).await.unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 202");
        until("it sleeps", async || client.machine("vole").await.unwrap().state == "asleep").await;
        let script =
            "until [ -s /tmp/missing ]; do sleep 0.1; done; cat /tmp/missing; rm /tmp/missing";
        assert_eq!(lab.sh("vole", script).await, "0");
    }
}

/// It answers in the way that its path names, and then stores how much of the body it got.
const EARLY_SERVER: &str = r#"
import http.server as h
ANSWERS = {
    "/empty": b"202 OK\r\nContent-Length: 0\r\n\r\n",
    "/none": b"204 OK\r\n\r\n",
    "/length": b"200 OK\r\nContent-Length: 4\r\n\r\nhi\r\n",
    "/chunks": b"200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n",
    "/shut": b"200 OK\r\nContent-Length: 4\r\n\r\nhi\r\n",
    "/shut-to-end": b"200 OK\r\n\r\nhi",
}
class Handler(h.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 " + ANSWERS["/length"])
    def do_POST(self):
        self.wfile.write(b"HTTP/1.1 " + ANSWERS[self.path])
        if self.path.startswith("/shut"):
            self.connection.shutdown(1)
        got = len(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        while self.headers["Transfer-Encoding"] and (size := int(self.rfile.readline() or "0", 16)):
            got += len(self.rfile.read(size + 2)) - 2
        with open("/tmp/stored", "a") as stored:
            print(got, file=stored)
        if self.headers["Transfer-Encoding"]:
            self.rfile.readline()
h.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"#;

#[tokio::test]
async fn a_guest_that_accepts_an_upload_before_reading_it_gets_all_of_it() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    succeeds(lab.cli("exec vole -d -- python3 -c").arg(EARLY_SERVER)).await;
    retried(async || lab.client(0).call(&Request::machine("vole", Method::GET, "/")).await).await;
    let ends = [
        ("empty", "\r\n\r\n"),
        ("none", "\r\n\r\n"),
        ("length", "hi\r\n"),
        ("chunks", "\n0\r\n\r\n"),
        ("shut", "hi\r\n"),
        ("shut-to-end", "\n0\r\n\r\n"),
    ];
    let mut sockets = Vec::new();
    for (client, (path, end)) in lab.clients().iter().flat_map(|it| ends.map(|end| (it, end))) {
        let mut socket = TcpStream::connect(client.addr()).await.unwrap();
        let (framing, last) = match path {
            "none" => ("Transfer-Encoding: chunked\r\n\r\nf4240", "\r\n0\r\n\r\n"),
            _ => ("Content-Length: 1000000\r\n", ""),
        };
        let head = format!(
            "POST /{path} HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n{framing}\r\nx",
            lab.spec().token
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        // The end of the response does not wait for the end of the body.
        let mut answer = Vec::new();
        while !answer.ends_with(end.as_bytes()) {
            answer.push(socket.read_u8().await.unwrap());
        }
        assert!(answer.starts_with(b"HTTP/1.1 20"), "{}", answer.escape_ascii());
        socket.write_all(&[&vec![0; 999_999], last.as_bytes()].concat()).await.unwrap();
        sockets.push(socket);
    }
    let stored = async || lab.sh("vole", "cat /tmp/stored").await;
    until("every body has ended", async || stored().await.lines().count() == sockets.len()).await;
    assert_eq!(Vec::from_iter(stored().await.lines()), ["1000000"; 12]);
}

/// A host that leaves finishes its connections as it does those that it takes for idle.
#[tokio::test]
async fn an_upload_that_was_accepted_with_its_connections_last_answer_is_not_closed_on() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    succeeds(lab.cli("exec vole -d -- python3 -c").arg(EARLY_SERVER)).await;
    let owner = lab.owner("vole").await;
    let entry = lab.besides(owner);
    retried(async || entry.call(&Request::machine("vole", Method::GET, "/")).await).await;
    let mut socket = TcpStream::connect(entry.addr()).await.unwrap();
    let head = format!(
        "POST /length HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n\
         Connection: close\r\nContent-Length: 1000000\r\n\r\nx",
        lab.spec().token
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    while !answer.ends_with(b"hi\r\n") {
        answer.push(socket.read_u8().await.unwrap());
    }
    lab.signal(1 - owner, Signal::TERM);
    until("it takes no connections", async || TcpStream::connect(entry.addr()).await.is_err())
        .await;
    socket.write_all(&vec![0; 999_999]).await.expect("it was closed on");
    let url = format!("http://{}", lab.client(owner).addr());
    let mut read = lab.cli("exec vole -- sh -c");
    read.arg("until [ -s /tmp/stored ]; do sleep 0.1; done; cat /tmp/stored").env("ROOST_URL", url);
    assert_eq!(read.output().await.unwrap().stdout, b"1000000\n");
}

/// The client hangs up as soon as it has sent all of it.
#[tokio::test]
async fn an_upload_in_http_2_that_is_accepted_early_reaches_its_guest_whole() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    succeeds(lab.cli("exec vole -d -- python3 -c").arg(EARLY_SERVER)).await;
    retried(async || lab.client(0).call(&Request::machine("vole", Method::GET, "/")).await).await;
    let paths = ["/empty", "/none", "/length", "/chunks"];
    for (client, path) in lab.clients().iter().flat_map(|it| paths.map(|path| (it, path))) {
        let fields =
            [(":path", path), (":authority", "vole.localhost"), ("content-length", "240001")];
        let fields = if path == "/none" { &fields[..2] } else { &fields };
        let mut socket = send_post(client, fields, frame(DATA, 0, 1, b"x")).await;
        while !matches!(next_frame(&mut socket).await.0[3..5], [DATA | HEADERS, flags] if flags & END_STREAM != 0)
        {
        }
        let body = frame(DATA, 0, 1, &[0; 16_000]).repeat(15);
        let rest = [frame(SETTINGS, ACK, 0, &[]), body, frame(DATA, END_STREAM, 1, &[])];
        socket.write_all(&rest.concat()).await.unwrap();
        socket.write_all(&frame(PING, 0, 0, &[0; 8])).await.unwrap();
        next_ping(&mut socket).await;
    }
    let stored = async || lab.sh("vole", "cat /tmp/stored").await;
    until("every body has ended", async || stored().await.lines().count() == 8).await;
    assert_eq!(Vec::from_iter(stored().await.lines()), ["240001"; 8]);
}

/// It accepts a body and ends its output. It then stores how much it got, and how that ended.
const HALF_CLOSING_SERVER: &str = r#"
import http.server as h
class Handler(h.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    def do_POST(self):
        self.wfile.write(b"HTTP/1.1 202 OK\r\n\r\nhi")
        self.connection.shutdown(1)
        try:
            got = len(self.rfile.read(int(self.headers["Content-Length"])))
        except ConnectionError:
            got = "reset"
        with open("/tmp/stored", "a") as stored:
            print(got, file=stored)
h.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"#;

/// Sends half of a body to that server, and reads all of the answer. In HTTP/1.0 only the end of
/// the output ends that.
async fn send_half(lab: &Lab, client: &Client, version: &str) -> TcpStream {
    let mut socket = TcpStream::connect(client.addr()).await.unwrap();
    let head = format!(
        "POST / HTTP/{version}\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n\
         Content-Length: 200000\r\n\r\n",
        lab.spec().token
    );
    socket.write_all(&[head.into_bytes(), vec![0; 100_000]].concat()).await.unwrap();
    let mut answer = Vec::new();
    while !answer.ends_with(b"\n0\r\n\r\n") && socket.read_buf(&mut answer).await.unwrap() > 0 {}
    assert_eq!(&answer[8..12], b" 202");
    socket
}

#[tokio::test]
async fn an_accepted_upload_may_pause_and_whatever_cuts_it_short_resets_both_sides() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    succeeds(lab.cli("exec vole -d -- python3 -c").arg(HALF_CLOSING_SERVER)).await;
    retried(async || lab.client(0).call(&Request::machine("vole", Method::GET, "/")).await).await;
    let take_stored = async |count| {
        let stored = async || lab.sh("vole", "touch /tmp/stored; cat /tmp/stored").await;
        until("every body has ended", async || stored().await.lines().count() == count).await;
        lab.sh("vole", "cat /tmp/stored; rm /tmp/stored").await
    };

    let mut sockets = Vec::new();
    for (host, version) in [(0, "1.0"), (0, "1.1"), (1, "1.0"), (1, "1.1")] {
        sockets.push(send_half(&lab, &lab.client(host), version).await);
    }
    tokio::time::sleep(std::time::Duration::from_secs(9)).await;
    for socket in &mut sockets {
        socket.write_all(&[0; 100_000]).await.unwrap();
    }
    assert_eq!(Vec::from_iter(take_stored(4).await.lines()), ["200000"; 4]);

    for client in lab.clients() {
        drop(send_half(&lab, &client, "1.1").await);
    }
    assert_eq!(Vec::from_iter(take_stored(2).await.lines()), ["reset"; 2]);

    let first = send_half(&lab, &lab.client(0), "1.1").await;
    let second = send_half(&lab, &lab.client(1), "1.1").await;
    let mut streams = Vec::new();
    for client in lab.clients() {
        let fields =
            [(":path", "/"), (":authority", "vole.localhost"), ("content-length", "200000")];
        let mut socket = send_post(&client, &fields, frame(DATA, 0, 1, b"x")).await;
        while next_frame(&mut socket).await.0[3..5] != [DATA, END_STREAM] {}
        streams.push(socket);
    }
    succeeds(&mut lab.cli("suspend vole")).await;
    for mut socket in streams {
        let (header, code) = next_frame(&mut socket).await;
        assert_eq!((header[3], code), (RST_STREAM, vec![0, 0, 0, 2]));
    }
    for mut socket in [first, second] {
        let error = socket.read_u8().await.unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    assert_eq!(Vec::from_iter(take_stored(4).await.lines()), ["reset"; 4]);
}
