//! A guest that answers whatever it likes. The test freezes a real one, and speaks on its socket.

use std::os::fd::OwnedFd;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::harness::*;

fn descriptors(pid: u32) -> Vec<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(pid as i32).unwrap(), PidfdFlags::empty()).unwrap();
    (0..64).filter_map(|fd| pidfd_getfd(&process, fd, PidfdGetfdFlags::empty()).ok()).collect()
}

/// Sends `request` to the machine, and answers with `forged` in its guest's place. Gives what the
/// guest was sent, and what the client got.
async fn impersonate(client: &Client, request: Request, forged: &str) -> (String, Answer) {
    let (seen, answer) = forge_answer(client, client.send(&request), forged).await;
    (seen, answer.unwrap())
}

/// The same for any way of `asking` for `POST /forge`.
pub async fn forge_answer<T>(
    client: &Client,
    asking: impl Future<Output = T>,
    forged: &str,
) -> (String, T) {
    // This leaves a kept connection to the guest, which the next request takes.
    let pid = client.status("vole").await.unwrap().0.pid;
    processes::freeze(pid).await;
    let (sockets, mut seen) = (descriptors(pid), String::new());
    let answer_it = until("the guest has the request", async || {
        let mut bytes = [0; 4096];
        sockets.iter().any(|socket| {
            let peeked = recv(socket, &mut bytes, RecvFlags::DONTWAIT | RecvFlags::PEEK);
            let is_it = peeked.is_ok() && bytes.starts_with(b"POST /forge");
            if is_it {
                let (length, _) = recv(socket, &mut bytes, RecvFlags::DONTWAIT).unwrap();
                seen = String::from_utf8_lossy(&bytes[..length]).to_lowercase();
                assert_eq!(send(socket, forged.as_bytes(), SendFlags::NOSIGNAL), Ok(forged.len()));
            }
            is_it
        })
    });
    let (answer, ()) = tokio::join!(asking, answer_it);
    processes::signal(pid, Signal::CONT);
    (seen, answer)
}

fn forge() -> Request {
    Request::machine("vole", Method::POST, "/forge")
}

/// A fleet with one machine, and clients of its owner and of another host.
async fn fleet() -> (Lab, [Client; 2]) {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    let owner = lab.owner("vole").await;
    let clients = [lab.client(owner), lab.besides(owner)];
    (lab, clients)
}

#[tokio::test]
async fn neither_a_guest_nor_its_client_can_say_anything_in_roosts_name() {
    let (lab, clients) = fleet().await;
    let names = ["host", "epoch", "wake", "error", "bounce", "failure", "clock", "request-id"];
    let lies = names.map(|name| format!("Roost-{name}: forged\r\n")).concat();
    let forged = format!(
        "HTTP/1.1 103 Early Hints\r\n{lies}\r\nHTTP/1.1 200 OK\r\n{lies}Server-Timing: db;dur=7\r\n\
         Connection: Roost-Epoch\r\nX-Own: kept\r\nContent-Length: 2\r\n\r\nhi"
    );
    for client in &clients {
        let names = ["ticket", "deadline", "onward", "purpose", "epoch", "request-id"];
        let lie = |request: Request, name| request.header(&format!("roost-{name}"), "forged");
        let (seen, answer) =
            impersonate(client, names.into_iter().fold(forge(), lie), &forged).await;
        assert!(!seen.contains("forged") && !seen.contains(&lab.spec().token), "{seen}");
        assert!(!format!("{:?}", answer.headers).contains("forged"), "{:?}", answer.headers);
        assert_eq!((answer.epoch(), answer.header("x-own")), (Some(1), Some("kept")));
        let steps = Vec::from_iter(answer.server_timing().map(|(name, _)| name));
        assert_eq!(steps, ["wake", "guest", "total", "db"]);
        assert_eq!(answer.body, "hi");
    }
}

/// S1523.
#[tokio::test]
async fn a_guests_answer_sets_no_cookie_for_other_machines() {
    let (_lab, clients) = fleet().await;
    let cookies = ["a=1", "b=2; Domain=localhost", "c=3; Domain=vole.localhost"];
    let lines = cookies.map(|it| format!("Set-Cookie: {it}\r\n")).concat();
    let forged = format!("HTTP/1.1 200 OK\r\n{lines}Content-Length: 0\r\n\r\n");
    for client in &clients {
        let (_, answer) = impersonate(client, forge(), &forged).await;
        assert_eq!(Vec::from_iter(answer.headers.get_all("set-cookie")), [cookies[0], cookies[2]]);
    }
}

#[tokio::test]
async fn an_answer_with_two_lengths_is_read_in_one_way_only() {
    let (_lab, clients) = fleet().await;
    let hidden = "HTTP/1.1 200 OK\r\nRoost-Epoch: 99\r\nContent-Length: 0\r\n\r\n";
    for (client, length) in clients.iter().flat_map(|it| [(it, "0"), (it, "999"), (it, "x")]) {
        let forged = format!(
            "HTTP/1.1 200 OK\r\nContent-Length: {length}\r\nTransfer-Encoding: chunked\r\n\r\n\
             {:x}\r\n{hidden}\r\n0\r\n\r\n",
            hidden.len()
        );
        assert_eq!(impersonate(client, forge(), &forged).await.1.body, hidden, "{length}");
        assert_eq!(client.status("vole").await.unwrap().1.epoch(), Some(1));
    }
}

#[tokio::test]
async fn a_head_that_no_other_host_could_read_is_blamed_on_the_guest() {
    let (_lab, clients) = fleet().await;
    let heads = ["X-Many: 1\r\n".repeat(98), format!("X-Long: {}\r\n", "x".repeat(100 << 10))];
    for (client, head) in
        clients.iter().rev().flat_map(|it| heads.iter().map(move |head| (it, head)))
    {
        let forged = format!("HTTP/1.1 200 OK\r\n{head}Content-Length: 0\r\n\r\n");
        let (_, answer) = impersonate(client, forge(), &forged).await;
        assert_eq!(error_status(&answer), 502);
        assert!(answer.error().unwrap().message.contains("headers"), "{answer}");
    }
}

#[tokio::test]
async fn a_guest_is_passed_its_applications_credentials_and_none_of_roosts() {
    let (lab, clients) = fleet().await;
    let machine_token = clients[0].create_token(&["other"], 600).await.unwrap().token;
    let carrying = |token: &str| {
        let login = BASE64_STANDARD.encode(format!("user:{token}"));
        let request = forge()
            .header("x-api-key", token)
            .header("x-access-token", token)
            .header("authorization", format!("Bearer {token}"))
            .header("authorization", format!("Basic {login}"))
            .header("cookie", format!("a=1; key=\"{token}\"; b=2"))
            .header("sec-websocket-protocol", format!("chat, {token}"));
        (request, login.to_lowercase())
    };
    let empty = "HTTP/1.1 204 No Content\r\n\r\n";
    for client in &clients {
        for token in [&lab.spec().token, &machine_token] {
            let (request, login) = carrying(token);
            let (seen, _) = impersonate(client, request, empty).await;
            assert!(!seen.contains(&token.to_lowercase()) && !seen.contains(&login), "{seen}");
            assert!(seen.contains("cookie: a=1; b=2\r\n"), "{seen}");
        }
        // This has the shape of a key to E2B's own service.
        let own = format!("e2b_{}", "5a".repeat(20));
        let (request, login) = carrying(&own);
        let (seen, _) = impersonate(client, request, empty).await;
        assert!(seen.matches(&own).count() == 5 && seen.contains(&login), "{seen}");
    }
}
