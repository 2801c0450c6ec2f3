//! `roost logs` on Linux machines.

use crate::harness::processes::succeeds;
use crate::harness::*;

async fn as_root(lab: &Lab, script: &str) {
    succeeds(lab.cli("exec vole --user root -- sh -c").arg(script)).await;
}

async fn logs_once_they_have(lab: &Lab, text: &str) -> String {
    let logs = async || succeeds(&mut lab.cli("logs vole")).await;
    until(&format!("the console has {text:?}"), async || logs().await.contains(text)).await;
    logs().await
}

#[tokio::test]
async fn the_console_outlasts_sleep_and_a_panic_and_a_flood_is_cut_short() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "--idle-timeout-ms 0").await;
    as_root(&lab, "seq 100000 105500 >/dev/console").await;
    let logs = logs_once_they_have(&lab, "\n105500\n").await;
    assert!(logs.len() <= 32 << 10 && !logs.contains("100000"));

    lab.client(0).suspend("vole").await.unwrap();
    as_root(&lab, r"printf 'awake\033[2Jagain\n' >/dev/console").await;
    logs_once_they_have(&lab, "105500\nawake\\u{1b}[2Jagain\n").await;

    // It fails, since its machine does.
    let mut crash = lab.cli("exec vole --user root --retry-s 0 -- sh -c");
    crash.arg("echo c >/proc/sysrq-trigger").output().await.unwrap();
    let logs = logs_once_they_have(&lab, "[roost] the guest was lost (crashed)").await;
    assert!(logs.contains("Kernel panic"), "{logs}");
}
