//! A Linux machine's page of the dashboard, and its links, in headless Chromium.

use super::*;
use crate::dashboard::{browser, browser_at};

#[tokio::test]
async fn a_developer_uses_the_terminal_a_link_and_the_files_and_reads_a_builds_log() {
    let lab = Lab::with_linux(1).await;
    succeeds(&mut lab.cli("create vole --image base")).await;
    assert!(browser(&lab, "dashboard_machine.py").status().await.unwrap().success());
}

#[tokio::test]
async fn the_files_and_the_terminal_follow_their_machine_and_lose_nothing_unasked() {
    let lab = Lab::with_linux(1).await;
    succeeds(&mut lab.cli("create vole --image base")).await;
    assert!(browser(&lab, "dashboard_files.py").status().await.unwrap().success());
}

#[tokio::test]
async fn an_image_is_pulled_and_a_machine_is_made_from_it() {
    let registry = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = registry.local_addr().unwrap().to_string();
    let lab = Lab::with_flags(1, &["--registry-allow", &address]).await;
    lab.add_base_image().await;
    make_tar(&lab, "true").await;
    let mut browse = browser(&lab, "dashboard_pull.py");
    browse.arg(lab.dir().join("root.tar")).stdin(std::os::fd::OwnedFd::from(registry));
    assert!(browse.status().await.unwrap().success());
}

#[tokio::test]
async fn a_link_opens_a_page_that_has_a_service_worker_and_no_other_page_can_frame_that() {
    let lab = Lab::with_flags(1, &["--domain", "fleet.localhost"]).await;
    lab.add_base_image().await;
    let service = "printf welcome >index.html; \
        echo 'onfetch = it => it.respondWith(fetch(it.request))' >worker.js; \
        touch -d tomorrow index.html; exec python3 -m http.server 8080";
    let new = json!({"name": "vole", "image": "base", "service": service});
    lab.client(0).call(&post("/v1/machines").json(&new)).await.unwrap();
    lab.sh("vole", "until curl -sf localhost:8080; do sleep 0.2; done").await;
    let url = succeeds(&mut lab.cli("url vole --expires-in-s 600")).await;
    let address = lab.client(0).addr().ip().to_string();
    succeeds(&mut browser_at(url.trim(), &address, "links_worker.py")).await;
}
