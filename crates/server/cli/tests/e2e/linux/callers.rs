//! Whom a call on a guest is put down to, what it is charged, and what is said of its outcome.

use futures::future::{join_all, select_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;
use crate::projects::project;

/// It answers a GET at once. A POST to `/wait` leaves a file, and is never answered.
const SERVER: &str = "
import http.server, tempfile, threading
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(204), self.end_headers()
    def do_POST(self):
        if self.path == '/wait':
            tempfile.mkstemp(prefix='waiting'), threading.Event().wait()
        self.do_GET()
    def log_message(*_): pass
http.server.ThreadingHTTPServer.request_queue_size = 256
serve = lambda port: http.server.ThreadingHTTPServer(('', port), Handler).serve_forever
threading.Thread(target=serve(49999)).start(), serve(8080)()
";

fn exec(command: Value) -> Request {
    post("/v1/machines/vole/exec").json(&command)
}

/// Sends a request by hand, with the token of `client`.
async fn begin(client: &Client, line: &str, rest: &str) -> TcpStream {
    let token = client.token().unwrap();
    let head = format!(
        "{line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nRoost-Token: {token}\r\n{rest}"
    );
    let mut socket = TcpStream::connect(client.addr()).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    socket
}

#[tokio::test]
async fn a_token_that_is_no_good_at_a_public_machine_has_neither_its_owners_room_nor_an_audit_line()
{
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let new = json!({"name": "vole", "image": "base", "public": true, "public_ports": [49999]});
    operator.call(&post("/v1/machines").json(&new)).await.unwrap();
    serve(&lab, "vole", SERVER).await;

    let revoked = operator.create_token(&["vole"], 600).await.unwrap();
    operator.call(&delete(format!("/v1/tokens/{}", revoked.id))).await.unwrap();
    let run = Request::machine("49999-vole", Method::POST, "/execute");
    for client in [operator.with_token(&revoked.token), operator.without_token(), operator.clone()]
    {
        client.call(&run).await.unwrap();
    }
    let lines = || lab.times_logged(0, r#"path="/execute" status"#);
    until("the operator's is logged", async || lines() > 0).await;
    assert_eq!(lines(), 1);

    let visitor = project(&operator, "visitor", json!({})).await;
    let wait =
        || begin(&visitor, "POST /wait", "Host: vole.localhost\r\nContent-Length: 0\r\n\r\n");
    let mut waiting = Vec::new();
    until("the visitor has all the room that it can have", async || {
        let count: usize = lab.sh("vole", "ls /tmp | grep -c waiting; true").await.parse().unwrap();
        waiting.extend(join_all((count..128).take(32).map(|_| wait())).await);
        count == 128
    })
    .await;
    retried(async || operator.call(&Request::machine("vole", Method::GET, "/")).await).await;
}

#[tokio::test]
async fn a_change_is_logged_before_its_guest_has_it_and_is_not_called_refused_if_its_client_leaves()
{
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    let client = lab.client(0);
    let impatient = client.with_timeout(std::time::Duration::from_secs(1));
    let script =
        "until [ -e /tmp/go ]; do sleep 0.1; done; kill -STOP $PPID; echo halted >/dev/console";
    client
        .call(&exec(json!({"argv": ["sh", "-c", script], "user": "root", "detach": true})))
        .await
        .unwrap();
    let go = Request::api(Method::PUT, "/v1/machines/vole/files?path=/tmp/go");
    until("the agent is stopped", async || {
        drop(impatient.send(&go).await);
        succeeds(&mut lab.cli("logs vole")).await.contains("halted")
    })
    .await;

    let socket = begin(&client, "DELETE /v1/machines/vole/files?path=a", "Host: api\r\n\r\n").await;
    let logged = |rest: &str| {
        lab.times_logged(0, &format!(r#""DELETE" path="/v1/machines/vole/files"{rest}"#))
    };
    until("its intent is logged", async || logged("\n") == 1).await;
    drop(socket);
    until("its outcome is too", async || logged(" ") == 1).await;
    assert_eq!(logged(r#" outcome="abandoned""#), 1);
}

#[tokio::test]
async fn an_agents_long_messages_are_charged_and_its_long_errors_are_cut_short() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    let (client, program) = (lab.client(0), include_str!("../../sdks/hostile_agent.py"));
    lab.sh("vole", "true").await;
    let late = format!("import time; time.sleep(1)\n{program}");
    let replace = exec(json!({"argv": ["python3", "-c", late], "user": "root", "detach": true}));
    drop(client.send(&replace).await);
    let echo = Request::machine("49983-vole", Method::GET, "/echo");
    let impatient = client.with_timeout(std::time::Duration::from_secs(5));
    until("it has the agent's place", async || impatient.call(&echo).await.is_ok()).await;

    let answer = client.send(&delete("/v1/machines/vole/files?path=a")).await.unwrap();
    assert!(error_status(&answer) == 502 && answer.body.len() < 4096);
    until("it is logged", async || lab.times_logged(0, &"x".repeat(500)) == 1).await;
    assert_eq!(lab.times_logged(0, &"x".repeat(600)), 0);

    let (run, patient) =
        (exec(json!({"argv": ["true"], "stdin": ""})), client.with_timeout(TEST_TIMEOUT));
    let told = select_all([0; 2].map(|_| Box::pin(patient.send(&run)))).await.0.unwrap();
    assert!(told.error().unwrap().message.contains("too many large answers"), "{told:?}");
}

#[tokio::test]
async fn short_commands_in_chunks_are_charged_for_what_they_hold_and_name_the_host_that_they_end_on()
 {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "true").await;
    let (owner, operator) = (lab.name(lab.owner("vole").await), lab.client(0));
    let holder = operator.with_token(&operator.create_token(&["vole"], 600).await.unwrap().token);
    let body = json!({"argv": ["sh", "-c", "echo >>began; until [ -e go ]; do sleep 1; done"], "timeout_s": 0}).to_string();
    let rest = format!(
        "Host: api\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n",
        body.len()
    );
    let sockets =
        join_all([0; 9].map(|_| begin(&holder, "POST /v1/machines/vole/exec", &rest))).await;
    until("all run", async || lab.sh("vole", "cat began | wc -l").await == "9").await;
    retried(async || operator.call(&post("/v1/machines/vole/move")).await).await;
    let go = Request::api(Method::PUT, "/v1/machines/vole/files?path=go");
    let went = retried(async || operator.call(&go).await).await;
    assert_ne!(went.host(), Some(&*owner));
    for mut socket in sockets {
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains(&format!("roost-host: {}\r\n", went.host().unwrap())), "{answer}");
    }
}
