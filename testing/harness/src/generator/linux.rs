//! Installs a server in a Linux machine.

use std::path::Path;

use anyhow::ensure;
use roost_client::Client;

/// Writes the source, has every boot run the command, runs it now, and waits for its port.
const INSTALL: &str = r#"printf %s "$2" >"/$1"
printf '#!/bin/sh\nsetsid %s >/dev/console 2>&1 &\n' "$3" >/etc/rc.local
chmod +x /etc/rc.local; sync; /etc/rc.local </dev/null
until curl -s 127.0.0.1:8080 >/dev/null; do sleep 0.5; done"#;

/// A program that serves HTTP on port 8080.
pub struct Service {
    /// Its name in the root folder.
    pub file: &'static str,
    pub source: &'static str,
    pub command: String,
}

impl Service {
    /// Installs and starts it in `machine`, with the `roost` command and through `host`.
    pub async fn install(&self, roost: &Path, host: &Client, machine: &str) -> anyhow::Result<()> {
        let mut exec = tokio::process::Command::new(roost);
        exec.args(["exec", machine, "--", "sudo", "sh", "-ec", INSTALL, "sh"]);
        exec.args([self.file, self.source, &self.command]).kill_on_drop(true);
        exec.env_clear().env("ROOST_URL", format!("http://{}", host.addr()));
        let output = exec.env("ROOST_TOKEN", host.token().unwrap_or_default()).output().await?;
        ensure!(output.status.success(), "{machine}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
