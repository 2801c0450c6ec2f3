//! A server that ignores bodies, closes unannounced or has one thread serves each client as it would
//! with no Roost between.

use futures::future::join_all;

use super::*;

/// A machine that runs `careless_server.py`, its owner and another host.
async fn careless_machine() -> (Lab, [usize; 2]) {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    serve(&lab, "vole", include_str!("careless_server.py")).await;
    let owner = lab.owner("vole").await;
    (lab, [owner, 1 - owner])
}

/// A client that has connections of its own.
fn newcomer(lab: &Lab, host: usize) -> Client {
    Client::new(lab.client(host).addr()).with_token(&lab.spec().token)
}

fn to_vole(method: Method, path: &str) -> Request {
    Request::machine("vole", method, path)
}

async fn text(client: &Client, request: Request) -> String {
    String::from_utf8(client.call(&request).await.unwrap().body.into()).unwrap()
}

#[tokio::test]
async fn what_one_client_leaves_on_a_connection_to_a_guest_never_touches_another_client() {
    let (lab, hosts) = careless_machine().await;
    let unread = "GET /smuggled HTTP/1.1\r\nIgnored: ";
    // The first three must not touch a balancer's next client either, which comes on the same connection.
    let spoilers = [
        (to_vole(Method::GET, "/").body(unread), true),
        (to_vole(Method::POST, "/").body(unread), true),
        (to_vole(Method::GET, "/fail"), true),
        (to_vole(Method::GET, "/close"), false),
        (to_vole(Method::GET, "/twice"), false),
    ];
    for host in hosts {
        for (spoiler, is_noticed) in &spoilers {
            for is_same in [false, *is_noticed] {
                let first = newcomer(&lab, host);
                let next = if is_same { first.clone() } else { newcomer(&lab, host) };
                first.send(spoiler).await.unwrap();
                assert_eq!(text(&next, to_vole(Method::POST, "/mine")).await, "/mine");
            }
        }
    }
}

#[tokio::test]
async fn a_server_that_hangs_up_is_asked_once_and_its_host_is_not_taken_for_lost() {
    let (lab, hosts) = careless_machine().await;
    for host in hosts {
        for method in [Method::GET, Method::POST] {
            let answer = newcomer(&lab, host).send(&to_vole(method, "/hang-up")).await.unwrap();
            assert_eq!(error_status(&answer), 502);
            assert!(String::from_utf8_lossy(&answer.body).contains("the guest closed"));
        }
        // A GET that crosses the close of a kept connection is sent again, as its client would do.
        let client = newcomer(&lab, host);
        for path in ["/close", "/mine"] {
            assert_eq!(text(&client, to_vole(Method::GET, path)).await, path);
        }
    }
    assert_eq!(text(&lab.client(0), to_vole(Method::GET, "/hang-ups")).await, "GET POST GET POST");
}

#[tokio::test]
async fn a_client_that_never_rests_does_not_keep_others_from_a_server_with_one_thread() {
    let (lab, [_, entry]) = careless_machine().await;
    let request = |path: &str| Request::machine("8081-vole", Method::GET, path);
    let busy = newcomer(&lab, entry);
    text(&busy, request("/")).await;
    let others = join_all(["/a", "/b", "/c"].map(async |path| {
        assert_eq!(text(&newcomer(&lab, entry), request(path)).await, path);
    }));
    let asking = async {
        loop {
            assert_eq!(text(&busy, request("/busy")).await, "/busy");
        }
    };
    tokio::select! {
        _ = others => {}
        () = asking => {}
    }
}

/// It counts its connections, and fails at one that has no request.
const BARE_SOCKET: &str = r"
import itertools, socket
listener = socket.create_server(('', 8080))
for count in itertools.count():
    with listener.accept()[0] as connection:
        path = connection.recv(65536).split()[1]
        connection.sendall(b'HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n%04d' % count)
";

#[tokio::test]
async fn a_server_on_a_bare_socket_gets_no_connection_without_a_request() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    serve(&lab, "vole", BARE_SOCKET).await;
    let mut counts: Vec<u32> = Vec::new();
    for _ in 0..20 {
        counts.push(text(&newcomer(&lab, 0), to_vole(Method::GET, "/")).await.parse().unwrap());
    }
    assert!(counts.windows(2).all(|pair| pair[1] == pair[0] + 1), "{counts:?}");
}
