//! What an operator sees of Linux machines: their commands in the audit log, and their times.

use super::*;
use crate::admin::audit_lines;
use crate::fleet_doctor::steps_of_a_run;

#[tokio::test]
async fn commands_and_file_calls_are_audited_with_their_client_and_without_their_contents() {
    let lab = Lab::with_flags(1, &["--log-format", "json"]).await;
    lab.add_base_image().await;
    lab.create_linux("vole", "").await;
    let made = lab.client(0).create_token(&["vole"], 3600).await.unwrap();
    let read = get("/files?path=/tmp/telltale").header("e2b-sandbox-id", "vole");
    let send = async |token: &str| {
        let request = read.clone().header("x-access-token", token);
        lab.client(0).without_token().send(&request).await.unwrap().status
    };
    lab.sh("vole", "echo telltale >/tmp/telltale").await;
    assert_eq!(send("junk").await, 401);
    assert_eq!(send(&made.token).await, 200);

    let lines = || {
        let mut lines = audit_lines(&lab, 0, &["machine", "who", "client", "path", "status"]);
        lines.retain(|line| !line[0].is_null());
        lines
    };
    until("both are logged", async || lines().len() >= 2).await;
    let expected = [
        json!(["vole", "operator", "127.0.0.1", "/process.Process/Start", 200]),
        json!(["vole", made.id, "127.0.0.1", "/files", 200]),
    ];
    assert_eq!(lines(), expected);
    assert!(!std::fs::read_to_string(lab.log_path(0)).unwrap().contains("telltale"));
}

#[tokio::test]
async fn a_check_of_the_fleet_wakes_forks_and_moves_a_linux_machine() {
    let lab = Lab::with_linux(2).await;
    let steps = steps_of_a_run(&lab).await;
    assert!(steps.contains(&("request after idling".into(), "hot".into())), "{steps:?}");
    assert_eq!(steps.last().unwrap().0, "wake on the new host");
}
