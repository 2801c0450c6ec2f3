//! Clients that read a command's events slowly, or not at all for a while.

use std::time::Duration;

use roost_agent::RETURN_TIMEOUT;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};

use super::exec::{exec, json_of, numbers, process, stdout_in, with_vole};
use super::*;

/// Longer than a command waits for a reader that is away.
const LONG_PAUSE: Duration = RETURN_TIMEOUT.saturating_add(Duration::from_secs(8));

/// An event stream, from which nothing is read but what is asked for.
struct Events(Lines<BufReader<TcpStream>>);

impl Events {
    /// Gives its first event too.
    async fn open(client: &Client, method: &str, call: &str, body: &str) -> (Self, Value) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut stream = socket.connect(client.addr()).await.unwrap();
        let (token, length) = (client.token().unwrap(), body.len());
        // An answer in this version has no chunks.
        let request = format!(
            "{method} /v1/machines/vole/{call} HTTP/1.0\r\nHost: api\r\nAuthorization: Bearer {token}\r\n\
             Accept: text/event-stream\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut events = Self(BufReader::new(stream).lines());
        let start = events.next().await.unwrap();
        (events, start)
    }

    async fn run(client: &Client, query: &str, command: Value) -> (Self, Value) {
        Self::open(client, "POST", &format!("exec{query}"), &command.to_string()).await
    }

    async fn next(&mut self) -> Option<Value> {
        loop {
            if let Some(data) = self.0.next_line().await.unwrap()?.strip_prefix("data: ") {
                return Some(data.parse().unwrap());
            }
        }
    }

    async fn rest(mut self) -> Vec<Value> {
        let mut all = Vec::new();
        while let Some(event) = self.next().await {
            all.push(event);
        }
        all
    }
}

/// Returns once these commands all wait for their readers.
async fn until_held_up(client: &Client, pids: &[&Value]) {
    let mut before = Vec::new();
    until("they write no more", async || {
        sleep(Duration::from_secs(2)).await;
        let all = json_of(client, get("/v1/machines/vole/processes")).await;
        let own =
            all["processes"].as_array().unwrap().iter().filter(|it| pids.contains(&&it["pid"]));
        let written = Vec::from_iter(own.map(|it| it["output_bytes"].as_u64().unwrap()));
        let is_ahead = written.iter().all(|it| *it >= roost_agent::MAX_OUTPUT_BYTES as u64);
        std::mem::replace(&mut before, written) == before && is_ahead
    })
    .await;
}

/// L3280, L3281 and W3287.
#[tokio::test]
async fn a_move_costs_readers_that_pause_no_output_and_a_command_no_part_of_its_result() {
    let (lab, client) = with_vole(2).await;
    let count = 1_500_000;
    let command = json!({"argv": ["seq", count.to_string()], "timeout_s": 0});
    let (paused, first) = Events::run(&client, "", command.clone()).await;
    let (acknowledging, second) = Events::run(&client, "?reader=7", command).await;
    until_held_up(&client, &[&first["pid"], &second["pid"]]).await;
    let sleeper = exec(json!({"script": "touch began; exec sleep 999", "timeout_s": 25}));
    let sleeper = || json_of(&client, sleeper.clone().header("idempotency-key", "k"));
    let (ran, ()) = tokio::join!(sleeper(), async {
        lab.sh("vole", "until [ -e began ]; do sleep 0.1; done").await;
        client.call(&post("/v1/machines/vole/move")).await.unwrap();
        sleep(LONG_PAUSE).await;
    });
    assert_eq!([&ran["timed_out"], &sleeper().await["timed_out"]], [true, true]);

    drop(acknowledging);
    let call = format!("processes/{}/output?reader=7", second["pid"]);
    assert_eq!(Events::open(&client, "GET", &call, "").await.1["offset"], 0);
    let events = paused.rest().await;
    assert!(stdout_in(&events) == numbers(count), "{:?}", events.last());
    assert_eq!(events.last().unwrap()["exit_code"], 0);
}

/// L3283, L3284 and W3286.
#[tokio::test]
async fn polls_take_nothing_from_a_reader_that_is_away_and_a_sleep_nothing_from_a_timeout() {
    let (lab, client) = with_vole(1).await;
    let script = "until [ -e go ]; do sleep 0.1; done; exec yes";
    let command = json!({"argv": ["sh", "-c", script], "timeout_s": 0});
    let (away, start) = Events::run(&client, "?reader=7", command).await;
    let poll = || json_of(&client, process(Method::GET, &start["pid"], "/output?reader=7"));
    drop(away);
    futures::future::join_all([0; 80].map(|_| poll())).await;
    lab.sh("vole", "touch go").await;
    until_held_up(&client, &[&start["pid"]]).await;
    let call = format!("processes/{}/output?reader=7", start["pid"]);
    assert_eq!(Events::open(&client, "GET", &call, "").await.1["offset"], 0);
    client.call(&process(Method::DELETE, &start["pid"], "")).await.unwrap();

    let (paused, start) = Events::run(&client, "", json!({"argv": ["yes"], "timeout_s": 40})).await;
    let overdue = Instant::now() + Duration::from_secs(41);
    until_held_up(&client, &[&start["pid"]]).await;
    client.suspend("vole").await.unwrap();
    sleep_until(overdue).await;
    let last = paused.rest().await.pop().unwrap();
    assert!(last["message"].as_str().is_some_and(|it| it.contains("suspended")), "{last}");
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
}
