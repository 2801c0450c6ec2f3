//! Guests that outlast their host's restart in place.

use super::thawing::{PAGE, PAGES, assert_holds, scribble};
use super::*;

async fn adopted(lab: &Lab) -> f64 {
    let metrics = lab.client(0).metrics().await.unwrap();
    metrics.sum("roost_linux_guests_adopted_total", "").unwrap_or(0.0)
}

#[tokio::test]
async fn a_guest_keeps_its_process_and_every_byte_through_restarts_in_place_and_dies_with_its_host()
{
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    let (client, mut expected) = (lab.client(0), vec![0; PAGE * PAGES]);
    client.create_volume("data", 16).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    serve(&lab, "vole", include_str!("scribbler.py")).await;
    for (round, idle_timeout_ms) in [300, 0, 300].into_iter().enumerate() {
        client.call(&update("vole", json!({"idle_timeout_ms": idle_timeout_ms}))).await.unwrap();
        client.call(&Request::machine("vole", Method::POST, format!("/{round}"))).await.unwrap();
        scribble(&mut expected, round);
        if idle_timeout_ms > 0 {
            until_paused(&client, "vole").await;
        }
        let earlier = children(lab.pid(0).unwrap());
        lab.restart_in_place(0).await;

        let state = if idle_timeout_ms > 0 { "paused" } else { "running" };
        until("it is as it was", async || client.machine("vole").await.unwrap().state == state)
            .await;
        let left = || earlier.iter().filter(|&&pid| processes::exists(pid)).count();
        until("all the other children have been reaped", async || left() == 1).await;
        assert_holds(&client, "vole", &expected).await;
        assert_eq!(adopted(&lab).await, 1.0);
        lab.sh("vole", &format!("echo {round} | tee -a rounds /volume/rounds")).await;
    }
    client.call(&post("/v1/machines/vole/checkpoints")).await.unwrap();
    until_paused(&client, "vole").await;
    let guests = qemus(&lab, 0);
    lab.signal(0, Signal::KILL);
    lab.wait_exit(0, TEST_TIMEOUT).await.unwrap();
    until("they have died", async || !guests.iter().any(|&pid| processes::is_alive(pid))).await;

    lab.wipe_cache(0).unwrap();
    lab.restart(0).await.unwrap();
    retried(async || client.wake("vole").await).await;
    assert_holds(&client, "vole", &expected).await;
    succeeds(&mut lab.cli("reboot vole")).await;
    assert_eq!(lab.sh("vole", "echo $(cat rounds /volume/rounds)").await, "0 1 2 0 1 2");
}

#[tokio::test]
async fn a_kept_guest_is_ended_if_its_machine_has_run_elsewhere_meanwhile() {
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    start_counter(&lab, "vole", "--idle-timeout-ms 0").await;
    let (before, _) = ask(&lab.client(0), "vole", Method::POST).await;
    let other = lab.add_host(HostSpec::default()).await.unwrap();
    let (earlier, go_on) = (qemus(&lab, 0), lab.dir().join("go-on"));

    let hold = format!("until [[ $* == *=check || -e {go_on:?} ]]; do sleep 0.1; done");
    lab.install(&format!(r#"{hold}; exec '{ROOST}' "$@""#));
    lab.signal(0, Signal::USR2);
    let client = lab.client(other);
    let request = Request::machine("vole", Method::GET, "/");
    let has_moved = async || {
        retried(async || client.call(&request).await).await.host() == Some(&lab.name(other))
    };
    until("it has moved", has_moved).await;
    let (moved, _) = ask(&client, "vole", Method::POST).await;
    assert!(lab.terminate(other, TEST_TIMEOUT).await.unwrap().success());
    assert!(earlier.iter().any(|&pid| processes::is_alive(pid)));
    std::fs::write(&go_on, "").unwrap();
    until("it is back", async || lab.client(0).is_healthy().await).await;

    retried(async || lab.client(0).wake("vole").await).await;
    let (after, _) = ask(&lab.client(0), "vole", Method::POST).await;
    assert_eq!((after.identity, after.count), (before.identity, moved.count + 1));
    assert_eq!(adopted(&lab).await, 0.0);
    until("it is gone", async || !earlier.iter().any(|&pid| processes::exists(pid))).await;
}

#[tokio::test]
async fn a_restart_in_place_is_refused_if_the_new_binary_would_not_emulate_the_guests() {
    let lab = Lab::start(0).await;
    let mut host = HostSpec::default();
    host.process.env.push(("ROOST_ACCEL".into(), "tcg".into()));
    lab.add_host(host).await.unwrap();
    lab.add_base_image().await;
    lab.make_upgradable().await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    lab.sh("vole", "echo kept >/dev/shm/note").await;
    lab.install(&format!(r#"unset ROOST_ACCEL; exec '{ROOST}' "$@""#));
    lab.signal(0, Signal::USR2);
    until("it refuses", async || lab.log_tail(0, 50).contains("only with `--accel auto`")).await;
    assert_eq!(lab.sh("vole", "cat /dev/shm/note").await, "kept");
}

#[tokio::test]
async fn a_kept_guest_does_not_outlive_the_move_or_the_delete_of_its_machine() {
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    for name in ["vole", "mole"] {
        lab.create_linux(name, "").await;
        lab.sh(name, "true").await;
    }
    let other = lab.add_host(HostSpec::default()).await.unwrap();
    let (earlier, waits) = (qemus(&lab, 0), lab.dir().join("waits"));
    let hold = format!("touch {waits:?}; while [[ -e {waits:?} ]]; do sleep 0.1; done");
    lab.install(&format!(r#"[[ $* == *=check ]] || {{ {hold}; }}; exec '{ROOST}' "$@""#));
    lab.signal(0, Signal::USR2);
    until("it is between two binaries", async || waits.exists()).await;
    retried(async || lab.client(other).wake("vole").await).await;
    retried(async || lab.client(other).delete("mole").await).await;
    std::fs::remove_file(&waits).unwrap();
    until("it is back", async || lab.client(0).is_healthy().await).await;
    // Guests that nobody has taken are ended anyway after twice this time.
    let are_gone = async || !earlier.iter().any(|&pid| processes::exists(pid));
    until_within(std::time::Duration::from_secs(30), "they are gone", are_gone).await;
}

#[tokio::test]
async fn an_attached_command_does_not_shut_a_host_that_restarts_in_place_and_is_followed_through_it()
 {
    use tokio::io::AsyncReadExt;

    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    lab.create_linux("vole", "").await;
    let mut exec = lab.cli("exec vole -- sh -c");
    exec.arg("echo; until [ -e go-on ]; do sleep 0.2; done; echo done");
    let mut exec = exec.stdout(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    exec.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let watch = until("it has waited long enough for the command", async || {
        let socket = tokio::net::TcpStream::connect(lab.client(0).addr()).await;
        let has_waited = lab.times_logged(0, "cutting off unfinished responses") > 0;
        assert!(has_waited || socket.is_ok(), "it was shut while it waited: {socket:?}");
        has_waited
    });
    tokio::join!(lab.restart_in_place(0), watch);
    lab.sh("vole", "touch go-on").await;
    let output = exec.wait_with_output().await.unwrap();
    assert!(output.status.success() && output.stdout == b"done\n", "{output:?}");
}

#[tokio::test]
async fn an_answer_of_no_stated_length_gets_its_15_s_before_a_restart_in_place() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    const SERVER: &str = r"
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b'HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n')
        while self.path == '/endless':
            self.wfile.write(b'1\r\nx\r\n')
            time.sleep(0.5)
        self.wfile.write(b'0\r\n\r\n')
http.server.ThreadingHTTPServer(('127.0.0.1', 8080), Handler).serve_forever()";
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    lab.create_linux("vole", "").await;
    serve(&lab, "vole", SERVER).await;
    let mut socket = tokio::net::TcpStream::connect(lab.client(0).addr()).await.unwrap();
    let token = &lab.spec().token;
    let head =
        format!("GET /endless HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {token}\r\n\r\n");
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    let began = std::time::Instant::now();
    let read = async {
        drop(socket.read_to_end(&mut Vec::new()).await);
        began.elapsed()
    };
    let ((), lasted) = tokio::join!(lab.restart_in_place(0), read);
    assert!(lasted.as_secs() >= 15, "it was cut after {lasted:?}");
}
