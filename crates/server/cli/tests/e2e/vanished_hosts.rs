//! The command line, when the first of its hosts loses power and so resets no connection.

use std::os::fd::AsFd;
use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::harness::*;

/// Drops every packet that comes for the socket.
fn go_dark(socket: &impl AsFd) {
    const RETURN: u16 = 6;
    SockRef::from(socket).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

/// Runs `roost ls` with a first host that vanishes as it sends `last_words`, or before any call.
async fn list(lab: &Lab, last_words: Option<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = format!("http://{},http://{}", listener.local_addr().unwrap(), lab.client(0).addr());
    let host = async {
        let Some(words) = &last_words else { return None };
        let (mut stream, _) = listener.accept().await.unwrap();
        assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
        go_dark(&listener);
        go_dark(&stream);
        stream.write_all(words.as_bytes()).await.unwrap();
        // Its kernel would send the words again, which is a sign of life.
        SockRef::from(&stream).set_tcp_user_timeout(Some(Duration::from_millis(1))).unwrap();
        Some(stream)
    };
    if last_words.is_none() {
        go_dark(&listener);
    }
    let mut command = lab.cli("ls");
    let listing = timeout(Duration::from_secs(60), command.env("ROOST_URL", urls).output());
    let (_stream, output) = tokio::join!(host, listing);
    let output = output.unwrap_or_else(|_| panic!("it hung after {last_words:?}")).unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn the_command_line_turns_to_another_host_before_during_and_after_an_answer() {
    let lab = Lab::start(1).await;
    let page = r#"{"machines": [], "next": "a"}"#;
    let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", page.len());
    let whole = format!("{head}{page}");
    tokio::join!(list(&lab, None), list(&lab, Some(head)), list(&lab, Some(whole)));
}
