//! The dashboard, in headless Chromium.

use std::path::Path;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::harness::*;

/// Runs a `script` that opens the page at `url`.
pub fn browser_at(url: &str, token: &str, script: &str) -> Command {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut browse = Command::new(here.join("../../../.tools/venv/bin/python"));
    browse.arg("-B").arg(here.join("tests/e2e").join(script)).args([url, token]).kill_on_drop(true);
    browse
}

/// Runs a `script` that opens the first host's page.
pub fn browser(lab: &Lab, script: &str) -> Command {
    browser_at(&format!("http://{}/", lab.client(0).addr()), &lab.spec().token, script)
}

/// Runs a `script` to its end, and does each action that it prints and then waits for.
async fn assist(lab: &Lab, script: &str, act: impl AsyncFn(&str)) {
    let mut browse = browser(lab, script);
    let mut child = browse.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut actions = BufReader::new(child.stdout.take().unwrap()).lines();
    while let Some(action) = actions.next_line().await.unwrap() {
        match action.as_str() {
            "stop the bucket" => lab.tap.set(Mode::Away),
            "resume the bucket" => lab.tap.set(Mode::Normal),
            other => act(other).await,
        }
        child.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    }
    assert!(child.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_click_acts_on_the_machine_that_was_shown_or_on_none() {
    let lab = Lab::start(1).await;
    assert!(browser(&lab, "dashboard_aim.py").status().await.unwrap().success());
}

#[tokio::test]
async fn a_resting_mouse_keeps_its_row_a_redrawn_button_its_guard_and_a_question_is_no_outage() {
    let lab = Lab::start(1).await;
    assert!(browser(&lab, "dashboard_at_rest.py").status().await.unwrap().success());
}

#[tokio::test]
async fn a_volume_a_project_or_a_checkpoint_that_has_taken_a_shown_name_is_spared() {
    let lab = Lab::start(1).await;
    assert!(browser(&lab, "dashboard_namesakes.py").status().await.unwrap().success());
}

#[tokio::test]
async fn a_press_does_what_its_label_said_once() {
    let lab = Lab::start(1).await;
    assert!(browser(&lab, "dashboard_presses.py").status().await.unwrap().success());
}

#[tokio::test]
async fn forms_pages_and_plots_keep_up_with_what_happens() {
    let lab = Lab::start(1).await;
    assert!(browser(&lab, "dashboard_lists.py").status().await.unwrap().success());
}

#[tokio::test]
async fn a_project_is_shown_only_what_is_its_own_and_is_warned_of_an_outage() {
    let lab = Lab::start(1).await;
    assist(&lab, "dashboard_project.py", async |other| panic!("{other}")).await;
}

#[tokio::test]
async fn an_operator_finds_and_works_a_machine_and_watches_a_rescue() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    let mut victims_machines = 0;
    for index in 0..40 {
        let machine = client.create(&sleepless(&format!("vole-{index:02}"))).await.unwrap();
        victims_machines += usize::from(machine.host == Some(lab.name(1)));
    }

    let mut browse = browser(&lab, "dashboard.py");
    browse.arg(lab.name(1));
    browse.args([lab.pid(1).unwrap().to_string(), victims_machines.to_string()]);
    let status = browse.status().await.expect("scripts/test installs Python's packages");
    assert!(status.success());
}

#[tokio::test]
async fn a_project_is_set_up_and_used_on_a_phone_where_a_double_click_acts_once() {
    let lab = Lab::start(1).await;
    assert!(browser(&lab, "dashboard_sharing.py").status().await.unwrap().success());
}

#[tokio::test]
async fn the_dashboard_counts_through_a_restart_and_a_drain_and_shows_an_outage_and_a_hang() {
    let lab = Lab::start(0).await;
    let add_host = async |slots: u32| {
        let mut spec = HostSpec::default();
        spec.process.args = vec![format!("--slots={slots}")];
        lab.add_host(spec).await.unwrap();
        lab.acquainted().await;
    };
    add_host(2).await;
    add_host(2).await;
    for index in 0..4 {
        let machine = sleepless(&format!("vole-{index}"));
        retried(async || lab.client(0).create(&machine).await).await;
    }
    assist(&lab, "dashboard_trouble.py", async |action| match action {
        "restart host-1 with no slots" => {
            lab.kill(1).await;
            lab.set_args(1, ["--slots=0"]);
            lab.restart(1).await.unwrap();
        }
        "add a host" => add_host(10).await,
        "drain it" => drop(lab.client(0).drain(&lab.name(2)).await.unwrap()),
        "stop host-0" => lab.signal(0, Signal::STOP),
        "resume host-0" => lab.signal(0, Signal::CONT),
        other => panic!("{other}"),
    })
    .await;
}
