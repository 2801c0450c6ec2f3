//! Understudies: guests that are woken from an image ahead of need.
//!
//! An emulated guest's first command is nearly all translation, which no snapshot keeps. So once a
//! machine has started from an image, another copy is woken, runs a command, and is parked. The next
//! machine of that image carries on from there. Until then it has no disk, no way out and no name.

use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::{Guest, GuestError};
use roost_types::Settings;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::task::AbortOnDropHandle;

use crate::vm::Vm;

/// How many images have one: those most recently used. Each takes some 60 MiB.
const MAX_IMAGES: usize = 2;
/// One that takes longer is waiting for the disk that it does not have.
const REHEARSAL_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_ANSWER_BYTES: u64 = 1 << 16;

/// Tells one image's snapshot from every other.
pub type ImageId = u128;

/// Oldest first.
#[derive(Default)]
pub struct Understudies(Mutex<Vec<(ImageId, AbortOnDropHandle<Option<Vm>>)>>);

impl Understudies {
    /// One that is still rehearsing is not waited for.
    pub async fn take(&self, image: ImageId) -> Option<Vm> {
        let is_ready =
            |(its, task): &mut (_, AbortOnDropHandle<_>)| *its == image && task.is_finished();
        let (_, task) = self.0.lock().extract_if(.., is_ready).next()?;
        task.await.ok()?.filter(Vm::is_alive)
    }

    /// Unless the image has one, has `wake` give a running guest, and prepares that.
    pub fn keep(&self, image: ImageId, wake: impl Future<Output = Option<Vm>> + Send + 'static) {
        let mut kept = self.0.lock();
        if kept.iter().all(|(its, _)| *its != image) {
            let rehearse = async {
                let vm = wake.await?;
                run_a_command(&vm).await.ok()?;
                vm.stand_by().await.then_some(vm)
            };
            let task = async { tokio::time::timeout(REHEARSAL_TIMEOUT, rehearse).await.ok()? };
            kept.push((image, AbortOnDropHandle::new(tokio::spawn(task))));
            let excess = kept.len().saturating_sub(MAX_IMAGES);
            kept.drain(..excess);
        }
    }
}

/// Has the agent run a command as the SDKs do, which tests an image and uses what commands use.
pub async fn run_a_command(guest: &dyn Guest) -> anyhow::Result<()> {
    let mut agent = loop {
        match guest.connect(Some(Settings::AGENT_PORT)).await {
            Err(GuestError::NoSuchPort(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
            connected => break connected?,
        }
    };
    let script = "if [ -x /bin/bash ]; then exec /bin/bash -l -c true; fi";
    let message = serde_json::json!({"process": {"cmd": "/bin/sh", "args": ["-c", script]}});
    let message = message.to_string();
    let head = format!(
        "POST /process.Process/Start HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\
         content-type: application/connect+json\r\ncontent-length: {}\r\n\r\n\0",
        5 + message.len(),
    );
    let length = (message.len() as u32).to_be_bytes();
    agent.write_all(&[head.as_bytes(), &length, message.as_bytes()].concat()).await?;
    let mut answer = Vec::new();
    agent.take(MAX_ANSWER_BYTES).read_to_end(&mut answer).await?;
    let answer = String::from_utf8_lossy(&answer);
    let reason = answer.split("\"message\":\"").nth(1).and_then(|rest| rest.split('"').next());
    let reason = reason.unwrap_or_default().escape_debug();
    anyhow::ensure!(answer.contains("\"end\""), "it boots, but cannot run /bin/sh: {reason}");
    Ok(())
}
