//! The command line, when the first of its hosts loses power and so resets no connection.

use std::os::fd::AsFd;
use std::process::Stdio;
use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::harness::*;

const RETURN: u16 = 6;

/// Drops every packet that comes for the socket.
fn go_dark(socket: &impl AsFd) {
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

#[tokio::test]
async fn a_read_turns_to_another_host_if_only_the_first_ones_kernel_answers() {
    let lab = Lab::start(1).await;
    let stopped = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = format!("http://{},http://{}", stopped.local_addr().unwrap(), lab.client(0).addr());
    let mut command = lab.cli("ls");
    let listing = timeout(Duration::from_secs(60), command.env("ROOST_URL", urls).output());
    let output = listing.await.expect("it hung").unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_call_that_was_given_up_does_not_arrive_once_the_host_is_back() {
    const LOAD_LENGTH: u16 = 0x80;
    const JUMP_IF_GREATER: u16 = 0x25;
    const MAX_HEADER_BYTES: u32 = 60;
    let lab = Lab::start(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let only_headers = [
        SockFilter::new(LOAD_LENGTH, 0, 0, 0),
        SockFilter::new(JUMP_IF_GREATER, 0, 1, MAX_HEADER_BYTES),
        SockFilter::new(RETURN, 0, 0, 0),
        SockFilter::new(RETURN, 0, 0, u32::MAX),
    ];
    SockRef::from(&listener).attach_filter(&only_headers).unwrap();
    let mut command = lab.cli("rm vole");
    command.env("ROOST_URL", format!("http://{}", listener.local_addr().unwrap()));
    let host = async {
        let (stream, _) = listener.accept().await.unwrap();
        go_dark(&listener);
        stream
    };
    let both = async { tokio::join!(host, command.output()) };
    let (mut stream, output) = timeout(Duration::from_secs(60), both).await.unwrap();
    let complaint = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(complaint.contains("look before you repeat it"), "{complaint}");
    SockRef::from(&stream).detach_filter().unwrap();
    let late = timeout(Duration::from_secs(60), stream.read(&mut [0; 4096])).await;
    assert!(!matches!(late, Ok(Ok(1..))), "the call arrived after all");
}

/// H3252.
#[tokio::test]
async fn a_tunnel_breaks_though_its_host_has_not_acknowledged_its_last_bytes() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = tokio::process::Command::new(ROOST);
    command.args(["proxy", "vole", "80"]).env("ROOST_TOKEN", "any").kill_on_drop(true);
    command.env("ROOST_URL", format!("http://{}", listener.local_addr().unwrap()));
    let mut proxy = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut input = proxy.stdin.take().unwrap();
    input.write_all(b"hello").await.unwrap();
    let next_request = async || {
        let (mut stream, _) = listener.accept().await.unwrap();
        assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
        stream
    };
    let machine = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}";
    next_request().await.write_all(machine).await.unwrap();
    let mut stream = next_request().await;
    go_dark(&listener);
    go_dark(&stream);
    let opened = b"HTTP/1.1 101 OK\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n";
    stream.write_all(opened).await.unwrap();
    let output = timeout(Duration::from_secs(90), proxy.wait_with_output()).await.expect("it hung");
    let complaint = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(complaint.contains("its host has gone"), "{complaint}");
}
