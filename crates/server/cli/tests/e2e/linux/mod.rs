//! Linux machines under QEMU. `scripts/test linux` installs what these need.

mod any_image;
mod build_faults;
mod builds;
mod callers;
mod careless_servers;
pub mod commands;
mod console;
mod copies;
mod cuts;
mod dashboard;
mod e2b;
mod e2b_control;
mod egress;
mod ended_uploads;
pub mod exec;
mod exhaustion;
mod flushing;
mod freeing;
mod grpc;
mod headers;
mod images;
mod in_place;
mod internet;
mod interruptions;
mod isolation;
mod kvm;
mod late_and_refused;
mod limits;
mod long_polls;
mod operating;
mod overhead;
mod projects;
mod readers;
mod reboot;
mod recipes;
mod restores;
mod sdk;
mod service;
mod shortage;
mod silent_clients;
mod sizes;
mod ssh;
mod starting;
mod state;
mod superseded;
mod supplied;
mod thawing;
mod trouble;
mod tunnels;
mod uploads;
mod volumes;
mod waiting;
mod webhooks;
mod working;

use serde::Deserialize;

use self::copies::Copies;
use crate::harness::processes::{children, succeeds};
use crate::harness::*;

/// What `counter.py` answers.
#[derive(Debug, Deserialize)]
struct Counter {
    count: u64,
    identity: String,
    name: String,
    time: f64,
    random: String,
}

/// Starts a Python program, and waits until it answers at the machine's address.
async fn serve(lab: &Lab, name: &str, program: &str) {
    succeeds(lab.cli(&format!("exec {name} --detach -- python3 -c")).arg(program)).await;
    let request = Request::machine(name, Method::GET, "/");
    retried(async || lab.client(lab.running()[0]).call(&request).await).await;
}

async fn start_counter(lab: &Lab, name: &str, flags: &str) {
    lab.create_linux(name, flags).await;
    serve(lab, name, include_str!("counter.py")).await;
}

async fn ask(client: &Client, name: &str, method: Method) -> (Counter, Answer) {
    let answer = client.call(&Request::machine(name, method, "/")).await;
    let answer = answer.unwrap_or_else(|error| panic!("{name}: {error}"));
    (answer.json().unwrap(), answer)
}

/// Makes `root.tar` in the fleet's directory: this computer's `sh`, and whatever `more` adds.
async fn make_tar(lab: &Lab, more: &str) {
    let script = format!(
        "rm -rf root && mkdir root && cp -L --parents /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') root &&
         cd root && {more} && tar --owner 7 --group 7 -cf ../root.tar ."
    );
    let mut shell = tokio::process::Command::new("sh");
    succeeds(shell.args(["-c", &script]).current_dir(lab.dir())).await;
}

/// Imports the image `base` from a few of this computer's programs. It is quick to make even on an
/// emulated computer.
async fn import_small_image(lab: &Lab, flags: &str) {
    make_tar(lab, "cp --parents /bin/cat /bin/dd /bin/sync /usr/bin/nproc .").await;
    let words = format!("import base root.tar --memory-mib 128 --disk-mib 200 {flags}");
    let output = lab.image_command(&words).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

async fn until_paused(client: &Client, name: &str) {
    until("it is paused", async || client.machine(name).await.unwrap().state == "paused").await;
}

async fn until_moved(client: &Client, name: &str, from: &str) {
    let host = async || client.machine(name).await.unwrap().host;
    until("it has moved", async || host().await.is_some_and(|host| host != from)).await;
}

/// The QEMU processes of a host, spares included.
fn qemus(lab: &Lab, host: usize) -> Vec<u32> {
    let name = |pid| std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
    children(lab.pid(host).unwrap())
        .into_iter()
        .filter(|&pid| name(pid).starts_with("qemu"))
        .collect()
}
