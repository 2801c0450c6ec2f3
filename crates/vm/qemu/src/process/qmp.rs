//! A client of QMP, the QEMU Machine Protocol: a line of JSON each way.

use std::io;
use std::sync::Weak;

use futures::{FutureExt, SinkExt, StreamExt};
use roost_driver::panics::contain;
use rustix::process::Pid;
use serde_json::{Value, json};
use tokio::net::UnixStream;
use tokio::sync::Mutex;
use tokio_util::codec::{Framed, LinesCodec};
use tokio_util::sync::CancellationToken;

use crate::tuning::{KVM_HEALTH_INTERVAL, MAX_REPLY_BYTES};

pub struct Qmp {
    lines: Framed<UnixStream, LinesCodec>,
    /// Numbers the commands, so that the answer to one that was given up on is passed over.
    sent: u64,
    is_running: bool,
    /// Whether the guest would be running if it were not halted.
    is_meant_to_run: bool,
    is_halted: bool,
    /// Whether the guest has stopped, and QEMU has yet to be asked why.
    has_new_stop: bool,
}

/// Cancels `stop` once the guest cannot run on. It ends when the client is dropped.
pub async fn watch_health(qmp: Weak<Mutex<Qmp>>, stop: CancellationToken) {
    while let Some(qmp) = qmp.upgrade() {
        if qmp.lock().await.check_health().await.is_err() {
            return stop.cancel();
        }
        drop(qmp);
        tokio::time::sleep(KVM_HEALTH_INTERVAL).await;
    }
}

impl Qmp {
    fn new(socket: UnixStream) -> Self {
        Self {
            lines: Framed::new(socket, LinesCodec::new_with_max_length(MAX_REPLY_BYTES)),
            sent: 0,
            is_running: false,
            is_meant_to_run: false,
            is_halted: false,
            has_new_stop: false,
        }
    }

    /// Returns once QEMU has set up its machine.
    pub async fn open(socket: UnixStream) -> io::Result<Self> {
        let mut qmp = Self::new(socket);
        qmp.next().await?;
        qmp.call("qmp_capabilities", json!({})).await?;
        Ok(qmp)
    }

    /// Goes on where the last binary has left a stopped guest.
    pub fn reopen(socket: UnixStream) -> Self {
        let sent = u64::from(rand::random::<u32>()) << 16;
        Self { sent, has_new_stop: true, ..Self::new(socket) }
    }

    pub async fn call(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.sent += 1;
        let line = json!({"execute": command, "arguments": arguments, "id": self.sent});
        self.lines.send(line.to_string()).await.map_err(io::Error::other)?;
        loop {
            let message = self.next().await?;
            if message["id"] == self.sent {
                let failed = || format!("{command}: {}", message["error"]["desc"]);
                return message.get("return").cloned().ok_or_else(|| io::Error::other(failed()));
            }
        }
    }

    /// The threads that run the guest's processors.
    pub async fn processor_threads(&mut self) -> io::Result<Vec<Pid>> {
        let processors = self.call("query-cpus-fast", json!({})).await?;
        let thread = |it: &Value| Pid::from_raw(it["thread-id"].as_u64()?.try_into().ok()?);
        Ok(processors.as_array().into_iter().flatten().filter_map(thread).collect())
    }

    /// Lets the guest run, and waits until it does: its state may still be loading. One that is halted
    /// runs once that is over.
    pub async fn run(&mut self) -> io::Result<()> {
        self.is_meant_to_run = true;
        if self.is_halted {
            return Ok(());
        }
        self.call("cont", json!({})).await?;
        while !self.is_running {
            self.next().await?;
        }
        Ok(())
    }

    /// Whether the guest is neither stopped nor halted.
    pub fn lets_guest_run(&self) -> bool {
        self.is_meant_to_run && !self.is_halted
    }

    /// Stops the guest. This fails if KVM had given up on it, so that no such guest is saved.
    pub async fn stop(&mut self) -> io::Result<()> {
        self.is_meant_to_run = false;
        self.call("stop", json!({})).await?;
        self.check_health().await
    }

    /// Keeps the guest's processors stopped whatever else is asked, or ends that. Says whether the guest has
    /// begun to run again.
    pub async fn set_halted(&mut self, is_halted: bool) -> io::Result<bool> {
        if std::mem::replace(&mut self.is_halted, is_halted) == is_halted || !self.is_meant_to_run {
            return Ok(false);
        }
        match is_halted {
            true => self.call("stop", json!({})).await.map(|_| false),
            false => self.run().await.map(|()| true),
        }
    }

    /// Fails if KVM has given up on the guest, since QEMU then only stops it. This makes no system call
    /// unless QEMU has said something.
    pub async fn check_health(&mut self) -> io::Result<()> {
        while self.next().now_or_never().transpose()?.is_some() {}
        if self.has_new_stop
            && self.call("query-status", json!({})).await?["status"] == "internal-error"
        {
            tracing::warn!("KVM has given up on a guest, which counts as its crash");
            return Err(io::Error::other("KVM has given up on it"));
        }
        self.has_new_stop = false;
        Ok(())
    }

    async fn next(&mut self) -> io::Result<Value> {
        let line = self.lines.next().await.ok_or_else(|| io::Error::other("QEMU has exited"))?;
        let line = line.map_err(io::Error::other)?;
        let message: Value = contain(|| serde_json::from_str(&line))??;
        match message["event"].as_str() {
            Some("RESUME") => self.is_running = true,
            Some("STOP") => (self.is_running, self.has_new_stop) = (false, true),
            _ => {}
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_stop_fails_only_if_kvm_has_given_up() {
        for (status, is_well) in [("paused", true), ("internal-error", false)] {
            let (ours, mut qemus) = UnixStream::pair().unwrap();
            let reply = |id| json!({"id": id, "return": {"status": status}});
            let said = format!("{{}}\n{}\n{}\n{}\n", reply(1), json!({"event": "STOP"}), reply(2));
            qemus.write_all(said.as_bytes()).await.unwrap();
            let mut qmp = Qmp::open(ours).await.unwrap();
            let mut stopping = std::pin::pin!(qmp.stop());
            let mut commands = Framed::new(qemus, LinesCodec::new());
            tokio::select! {
                stopped = &mut stopping => panic!("it did not ask why: {stopped:?}"),
                _ = commands.by_ref().take(3).count() => commands.send(reply(3).to_string()).await.unwrap(),
            }
            assert_eq!(stopping.await.is_ok(), is_well);
        }
    }
}
