//! The guests of a stopped host, whose machines are taken meanwhile.

use super::*;
use crate::second_claim::superseded_checkpoint;

/// L24.
#[tokio::test]
async fn a_guest_is_taken_back_after_a_refused_request_and_kept_as_a_checkpoint_after_a_wake() {
    let lab = Lab::with_linux(1).await;
    let write = "echo disk >file; head -c 100M /dev/urandom >/dev/shm/large; cksum </dev/shm/large";
    let (read, mut sums) = ("cat file; cksum </dev/shm/large", Vec::new());
    for name in ["refused", "woken"] {
        lab.create_linux(name, "--idle-timeout-ms 0").await;
    }
    lab.add_host(HostSpec::default()).await.unwrap();
    lab.acquainted().await;
    for name in ["refused", "woken"] {
        sums.push(format!("disk\n{}", lab.sh(name, write).await));
    }

    let other = lab.client(1);
    lab.stop_past_its_lease(0).await;
    let closed_port = Request::machine("9999-refused", Method::GET, "/");
    let (refused, _) =
        tokio::join!(other.call(&closed_port), retried(async || other.wake("woken").await));
    assert_eq!((refusal(refused), other.machine("refused").await.unwrap().epoch), (503, 2));
    lab.signal(0, Signal::CONT);

    until("it is taken back", async || {
        other.machine("refused").await.is_ok_and(|it| it.epoch == 3)
    })
    .await;
    assert_eq!(lab.sh("refused", read).await, sums[0]);

    assert_eq!(superseded_checkpoint(&other, "woken").await, "superseded-1");
    assert_eq!(lab.sh("woken", "ls /dev/shm").await, "");
    succeeds(&mut lab.cli("fork woken pup --checkpoint superseded-1")).await;
    assert_eq!(lab.sh("pup", read).await, sums[1]);
}
