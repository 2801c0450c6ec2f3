//! Restarts in place that do not go as planned.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

async fn with_a_running_machine(flags: &[&str]) -> Lab {
    let lab = Lab::start(1).await;
    lab.set_args(0, flags);
    lab.make_upgradable().await;
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    lab
}

#[tokio::test]
async fn a_new_binary_that_does_not_run_is_refused_and_disturbs_no_guest() {
    let lab = with_a_running_machine(&[]).await;
    lab.install("echo no such flag >&2; exit 2");
    lab.signal(0, Signal::USR2);
    until("it says why it stays", async || lab.times_logged(0, "no such flag") == 1).await;
    assert_eq!(lab.client(0).check_mark("vole", 1).await.wake(), Some(Wake::None));

    lab.install_roost();
    lab.restart_in_place(0).await;
    lab.client(0).check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_new_binary_that_fails_only_once_it_has_taken_over_loses_nothing() {
    let lab = with_a_running_machine(&[]).await;
    lab.install("[[ $* == *=check ]]");
    lab.signal(0, Signal::USR2);
    assert!(!lab.wait_exit(0, TEST_TIMEOUT).await.unwrap().success());

    lab.install_roost();
    lab.restart(0).await.unwrap();
    lab.client(0).check_mark("vole", 1).await;
}

#[tokio::test]
async fn sigterm_during_a_restart_in_place_saves_the_machines_and_stops_the_host() {
    let lab = with_a_running_machine(&["--linger-s", "3600"]).await;
    lab.signal(0, Signal::USR2);
    until("it is lingering", async || !lab.client(0).is_healthy().await).await;
    lab.client(0).mark("vole", 2).await;
    // The first signal has it leave, and a later one ends the lingering.
    until("it has stopped", async || {
        lab.signal(0, Signal::TERM);
        lab.wait_exit(0, std::time::Duration::from_secs(5)).await.is_some()
    })
    .await;
    assert!(lab.exit_status(0).unwrap().success());

    lab.restart(0).await.unwrap();
    lab.client(0).check_mark("vole", 2).await;
}

#[tokio::test]
async fn a_follower_of_events_holds_up_neither_a_restart_in_place_nor_an_exit() {
    let lab = with_a_running_machine(&[]).await;
    for is_in_place in [true, false] {
        let mut socket = TcpStream::connect(lab.client(0).addr()).await.unwrap();
        let request = format!(
            "GET /v1/events HTTP/1.1\r\nAccept: text/event-stream\r\nAuthorization: Bearer {}\r\n\r\n",
            lab.spec().token
        );
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_u8().await.unwrap();
        if is_in_place {
            lab.restart_in_place(0).await;
        } else {
            assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
        }
        let mut text = String::new();
        socket.read_to_string(&mut text).await.unwrap();
        assert!(text.contains("id: ") && text.ends_with("\r\n0\r\n\r\n"), "it was cut: {text}");
        assert_eq!(lab.times_logged(0, "cutting off unfinished responses"), 0);
    }
}

#[tokio::test]
async fn no_stray_signal_kills_a_host_between_two_binaries() {
    let lab = with_a_running_machine(&[]).await;
    let strays = "[[ $* == *=check ]] || for name in HUP USR1 USR2; do kill -$name $$; done";
    lab.install(&format!(r#"{strays}; exec -a "$0" '{ROOST}' "$@""#));
    // The second shows that SIGUSR2 is not ignored for good.
    for _ in 0..2 {
        lab.restart_in_place(0).await;
    }
    lab.client(0).check_mark("vole", 1).await;
}

/// P1334. Each upload begins before the one before it ends.
#[tokio::test]
async fn clients_that_come_during_a_restart_in_place_do_not_shut_the_host() {
    let lab = with_a_running_machine(&[]).await;
    let begin_upload = async || {
        let mut socket = TcpStream::connect(lab.client(0).addr()).await.expect("it is shut");
        let head = format!(
            "POST /work HTTP/1.1\r\nHost: vole.localhost\r\nRoost-Token: {}\r\n\
             Expect: 100-continue\r\nContent-Length: 2\r\n\r\n",
            lab.spec().token
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_u8().await.unwrap();
        socket.write_all(b"{").await.unwrap();
        socket
    };
    let finish = async |mut socket: TcpStream| {
        socket.write_all(b"}").await.unwrap();
        let mut text = String::new();
        socket.read_to_string(&mut text).await.unwrap();
        assert!(text.contains("HTTP/1.1 200"), "{text}");
    };
    let mut upload = begin_upload().await;
    let clients = async {
        until("it has begun", async || lab.times_logged(0, "restarting in place") > 0).await;
        for _ in 0..3 {
            tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
            finish(std::mem::replace(&mut upload, begin_upload().await)).await;
        }
        finish(upload).await;
    };
    tokio::join!(lab.restart_in_place(0), clients);
    lab.client(0).check_mark("vole", 1).await;
}

/// P1334. A third wait would be one with the port closed.
#[tokio::test]
async fn a_command_that_is_attached_during_a_restart_in_place_does_not_shut_the_host() {
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    lab.create_linux("vole", "").await;
    let attach = async || {
        let mut exec = lab.cli("exec vole -- sh -c");
        exec.arg("echo; sleep 3600").stdout(std::process::Stdio::piped()).kill_on_drop(true);
        let mut exec = exec.spawn().unwrap();
        exec.stdout.as_mut().unwrap().read_u8().await.unwrap();
        exec
    };
    let waits = || lab.times_logged(0, "cutting off unfinished responses");
    let _early = attach().await;
    let watch = async {
        until("it has begun", async || lab.times_logged(0, "restarting in place") > 0).await;
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        let late = attach().await;
        until("it has waited long enough for both", async || {
            let (socket, has_waited) =
                (TcpStream::connect(lab.client(0).addr()).await, waits() > 1);
            assert!(has_waited || socket.is_ok(), "it was shut while it waited: {socket:?}");
            has_waited
        })
        .await;
        late
    };
    let _late = tokio::join!(lab.restart_in_place(0), watch);
    assert_eq!(waits(), 2);
}
