//! Linux machines that answer as probes do, so that sequential clients can use them and be
//! replayed.

use anyhow::{Context, ensure};
use roost_client::{Method, Request};
use serde_json::Value;

use super::{Caller, on_machine};
use crate::nemesis::Rig;

const IMAGE: &str = "base";
/// Makes its argument the program that every boot starts, and starts it.
const INSTALL: &str = r#"printf %s "$1" >/probe.py
printf '#!/bin/sh\nsetsid python3 /probe.py >/dev/console 2>&1 &\n' >/etc/rc.local
chmod +x /etc/rc.local; sync; /etc/rc.local </dev/null
until curl -s 127.0.0.1:8080 >/dev/null; do sleep 0.2; done"#;

/// Builds the image, which takes a minute and needs Debian's mirror.
pub async fn build_image(rig: &Rig) -> anyhow::Result<()> {
    rig.recorder.say("building the Linux image");
    let output = rig.on_bucket(&["image", "build", IMAGE]).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Creates a Linux machine with these settings, and installs `probe.py` in it for good.
pub(super) async fn make_probe(
    roost: &std::path::Path,
    caller: &mut Caller,
    name: &str,
    mut settings: Value,
) -> anyhow::Result<()> {
    settings["image"] = IMAGE.into();
    let create = Request::api(Method::POST, "/v1/machines").json(&settings);
    caller.make(create).await.context("creating a Linux machine")?;
    caller.insist(&on_machine(Method::POST, name, "/wake")).await;
    let host = caller.balancer.any(caller.role);
    let mut exec = tokio::process::Command::new(roost);
    exec.args(["exec", name, "--", "sudo", "sh", "-ec", INSTALL, "sh", include_str!("probe.py")]);
    exec.env_clear().env("ROOST_URL", format!("http://{}", host.addr()));
    let output = exec.env("ROOST_TOKEN", host.token().unwrap_or_default()).output().await?;
    ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
    let flushed = caller.insist(&on_machine(Method::POST, name, "/flush")).await;
    ensure!(flushed.is_some_and(|answer| answer.status.is_success()), "{name} cannot be flushed");
    Ok(())
}
