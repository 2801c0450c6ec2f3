//! What a Linux guest's own servers see of tunnels, links and clients.

use futures::{SinkExt, StreamExt};
use rand::RngCore;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

use super::*;
use crate::links::cookie_of;
use crate::tunnels::{cli_elsewhere, close_code, listening, open_tunnel, until_reset};

const ECHO_HEADERS: &str = "
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(self.headers).encode())
http.server.HTTPServer(('', 3000), Handler).serve_forever()";

#[tokio::test]
async fn each_direction_of_a_tunnel_ends_by_itself_and_a_cut_is_no_end() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    succeeds(lab.cli("exec vole -- python3 -c").arg(include_str!("tcp_server.py"))).await;
    let (_proxy, address) = listening(&mut cli_elsewhere(&lab, "proxy vole 7000").await).await;
    let greeted = async |line: &str| {
        let mut connection = TcpStream::connect(address).await.unwrap();
        assert_eq!(connection.read_u8().await.unwrap(), b'>');
        connection.write_all(line.as_bytes()).await.unwrap();
        connection
    };
    let (mut sent, mut echoed) = (vec![0; 8 << 20], Vec::new());
    rand::rng().fill_bytes(&mut sent);

    let mut connection = greeted("echo at the end\n").await;
    connection.write_all(&sent).await.unwrap();
    connection.shutdown().await.unwrap();
    connection.read_to_end(&mut echoed).await.unwrap();
    assert!(echoed == sent);

    let mut connection = greeted("end and then listen\n").await;
    assert_eq!(connection.read(&mut [0]).await.unwrap(), 0);
    connection.write_all(&sent).await.unwrap();
    drop(connection);
    let heard = lab.sh("vole", "until readlink /tmp/heard; do sleep 0.1; done").await;
    assert_eq!(heard, sent.len().to_string());

    let connection = greeted("echo at the end\nhalf").await;
    retried(async || lab.client(0).suspend("vole").await).await;
    assert_eq!(until_reset(connection).await, "");
}

#[tokio::test]
async fn a_tunnel_ends_well_only_once_its_guest_has_taken_all_whichever_side_closes_first() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    succeeds(lab.cli("exec vole -- python3 -c").arg(include_str!("tcp_server.py"))).await;
    let (end, close) = (Message::binary(""), Message::Close(None));
    let endings = [vec![close.clone()], vec![end.clone()], vec![end, close]];
    for (ending, is_cut) in endings.iter().flat_map(|it| [(it, true), (it, false)]) {
        let client_closes = ending.iter().any(Message::is_close);
        let mut tunnel = open_tunnel(&lab, "?port=7000").await;
        assert_eq!(tunnel.next().await.unwrap().unwrap().into_data(), ">");
        let line = if client_closes { "read when told\n" } else { "end, and read when told\n" };
        tunnel.send(Message::binary(line)).await.unwrap();
        for _ in 0..5 {
            tunnel.send(Message::binary(vec![0; 60_000])).await.unwrap();
        }
        for message in ending {
            tunnel.send(message.clone()).await.unwrap();
        }
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        if is_cut {
            retried(async || lab.client(0).suspend("vole").await).await;
        }
        lab.sh("vole", "touch /tmp/read").await;
        let expected = if is_cut { if client_closes { 1006 } else { 1011 } } else { 1000 };
        assert_eq!(close_code(tunnel).await, expected);
        if !is_cut {
            let heard = "until readlink /tmp/heard; do sleep 0.1; done; rm /tmp/heard";
            assert_eq!(lab.sh("vole", heard).await, "300000");
        }
        lab.sh("vole", "rm /tmp/read").await;
    }
}

#[tokio::test]
async fn a_guest_is_told_who_its_client_is_and_never_sees_a_links_cookie() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    succeeds(lab.cli("exec vole --detach -- python3 -c").arg(ECHO_HEADERS)).await;
    let cookie = cookie_of(&lab.client(0), "vole", "3000-vole", json!({"port": 3000})).await;
    let request = Request::machine("3000-vole", Method::GET, "/")
        .header("cookie", format!("own=1; {cookie}"))
        .header("x-forwarded-for", "192.0.2.7");
    let answer = retried(async || lab.client(0).without_token().call(&request).await).await;
    let seen = String::from_utf8_lossy(&answer.body);
    for line in ["cookie: own=1\n", "-for: 127.", "-host: 3000-vole.localhost\n", "-proto: http\n"]
    {
        assert!(seen.contains(line), "{line} is not in {seen}");
    }
    assert!(!seen.contains("roost-link") && !seen.contains("192.0.2.7"), "{seen}");
}
