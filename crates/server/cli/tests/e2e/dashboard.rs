//! The dashboard, in headless Chromium.

use std::path::Path;

use tokio::process::Command;

use crate::harness::*;

#[tokio::test]
async fn an_operator_finds_and_works_a_machine_and_watches_a_rescue() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    let mut victims_machines = 0;
    for index in 0..40 {
        let machine = client.create(&sleepless(&format!("vole-{index:02}"))).await.unwrap();
        victims_machines += usize::from(machine.host == Some(lab.name(1)));
    }

    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut browse = Command::new(here.join("../../../.tools/venv/bin/python"));
    browse.arg(here.join("tests/e2e/dashboard.py"));
    browse.args([format!("http://{}/", client.addr()), lab.spec().token.clone(), lab.name(1)]);
    browse.args([lab.pid(1).unwrap().to_string(), victims_machines.to_string()]);
    let status = browse.status().await.expect("scripts/test installs Python's packages");
    assert!(status.success());
}
