//! An upload that its guest has closed, and that a slow server is still reading as the host exits (P1432).

use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use super::internet::{is_inside_namespaces, start_far};
use super::*;

/// For each line of its input, it reads one connection to its end, and says how that went.
const SERVER: &str = r#"
import socket, sys
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
listener.bind(("", 8000)), listener.listen()
for _ in sys.stdin:
    client, count, end = listener.accept()[0], 0, "close"
    try:
        while piece := client.recv(65536):
            count += len(piece)
    except OSError:
        end = "reset"
    print(count, end)
"#;

#[tokio::test]
async fn a_restart_in_place_and_an_exit_wait_for_an_upload_that_a_guest_has_closed() {
    if !is_inside_namespaces().await {
        return;
    }
    let mut server = Command::new("unshare");
    server.args(["--net", "python3", "-uc", SERVER]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = start_far(&mut server, "203.0.113").await;
    let (mut told, said) = (server.stdin.take().unwrap(), server.stdout.take().unwrap());
    let mut said = BufReader::new(said).lines();
    let mut read = async || {
        told.write_all(b"\n").await.unwrap();
        assert_eq!(said.next_line().await.unwrap().unwrap(), "100000 close");
    };
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    lab.create_linux("vole", "--allow 203.0.113.2").await;
    let upload = "bash -c 'head -c 100000 /dev/zero >/dev/tcp/203.0.113.2/8000'";
    // Either would be over by then, if it did not wait.
    let stall = || tokio::time::sleep(Duration::from_secs(4));

    lab.sh("vole", upload).await;
    tokio::join!(lab.restart_in_place(0), async {
        stall().await;
        read().await;
    });

    retried(async || lab.client(0).wake("vole").await).await;
    lab.sh("vole", upload).await;
    let (exit, ()) = tokio::join!(lab.terminate(0, TEST_TIMEOUT), async {
        stall().await;
        read().await;
    });
    assert!(exit.unwrap().success());
}
