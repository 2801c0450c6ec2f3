//! One task for each running guest, and the handle through which the host commands it.

use std::convert::Infallible;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use roost_probe::channel::{Inbox, ToGuest};
use roost_types::Name;
use roost_types::codec::Format;
use rustix::net::SocketType;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::channel::{Channel, socket_pair};
use super::connection::Connection;
use super::control::{Control, Disks, Outgoing};
use super::device_state::DeviceState;
use super::failure::{Failure, is_shortage};
use super::memory::{Captured, Pager};
use super::process::Process;
use super::zygote::Spawner;
use crate::tuning::{PROCESS_BYTES, QUEUE_DEPTH};
use crate::{Console, Guest, GuestError, Stream};

/// A guest that has been launched.
pub struct Parts {
    pub name: Name,
    /// A probe prints nothing, so this only tells how one ended.
    pub console: Console,
    pub process: Process,
    pub pid: u32,
    pub channel: Channel,
    pub inbox: Inbox,
    pub pager: Pager,
    pub disks: Disks,
}

enum Command {
    Capture(oneshot::Sender<Result<Bytes, GuestError>>),
    CopyAhead(usize, oneshot::Sender<Result<bool, GuestError>>),
    Resume,
}

/// The handle to a running probe.
pub struct ProbeGuest {
    pid: u32,
    process: Weak<Process>,
    first_connection: Mutex<Option<Connection>>,
    outbox: mpsc::Sender<Outgoing>,
    commands: mpsc::Sender<Command>,
    /// The memory that the guest had at its last capture.
    captured_bytes: Arc<AtomicU64>,
    stop: CancellationToken,
    gone: CancellationToken,
}

/// Starts the task. It holds `spawner` because guests end with it.
pub fn start(parts: Parts, first_connection: Connection, spawner: Arc<Spawner>) -> ProbeGuest {
    let Parts { name, console, process, pid, channel, inbox, pager, disks } = parts;
    let (control, outgoing) = Control::new(channel, disks);
    let (commands, queue) = mpsc::channel(QUEUE_DEPTH);
    let process = Arc::new(process);
    let guest = ProbeGuest {
        pid,
        process: Arc::downgrade(&process),
        first_connection: Mutex::new(Some(first_connection)),
        outbox: control.outbox(),
        commands,
        captured_bytes: Arc::default(),
        stop: CancellationToken::new(),
        gone: CancellationToken::new(),
    };
    let (stop, gone) = (guest.stop.clone(), guest.gone.clone().drop_guard());
    let captured_bytes = guest.captured_bytes.clone();
    tokio::spawn(async move {
        let supervisor = Supervisor { process, control, pager, captured_bytes };
        let failure = tokio::select! {
            biased;
            () = stop.cancelled() => None,
            () = supervisor.process.exited() => Some(Failure::Exited),
            Err(failure) = supervisor.pager.serve_faults() => Some(failure),
            Err(failure) = supervisor.handle_commands(queue) => Some(failure),
            Err(failure) = supervisor.control.run(inbox, outgoing) => Some(failure),
        };
        if let Some(failure) = failure {
            metrics::counter!("roost_guest_failures_total").increment(1);
            tracing::warn!(machine = %name, "a guest has ended: {failure}");
            console.note(format_args!("the probe has ended: {failure}"));
        }
        supervisor.process.kill().await;
        drop((supervisor, spawner, gone));
    });
    guest
}

struct Supervisor {
    process: Arc<Process>,
    control: Control,
    pager: Pager,
    captured_bytes: Arc<AtomicU64>,
}

impl Supervisor {
    async fn handle_commands(
        &self,
        mut queue: mpsc::Receiver<Command>,
    ) -> Result<Infallible, Failure> {
        // The guest is paused for as long as this holds a capture.
        let mut paused_at: Option<Captured> = None;
        while let Some(command) = queue.recv().await {
            match (command, &paused_at) {
                (Command::Capture(reply), None) => {
                    paused_at = self.capture(reply, &mut queue).await?
                }
                (Command::Capture(reply), Some(captured)) => {
                    drop(reply.send(Ok(device_state(captured))))
                }
                (Command::CopyAhead(max_pages, reply), None) => {
                    let copied = self.pager.copy_ahead(max_pages).await;
                    // Its pages were read by process id, which is good only while it lives.
                    if !self.process.is_alive() {
                        return Err(Failure::Exited);
                    }
                    drop(reply.send(copied.map_err(GuestError::unavailable)));
                }
                (Command::CopyAhead(_, reply), Some(_)) => drop(reply.send(Ok(true))),
                (Command::Resume, None) => {}
                (Command::Resume, Some(captured)) => {
                    self.pager.mark_clean(captured)?;
                    self.control.resume().await?;
                    paused_at = None;
                }
            }
        }
        // The handle has been dropped, and has asked for a stop.
        std::future::pending().await
    }

    /// Leaves the guest paused only if the caller has been given the capture.
    async fn capture(
        &self,
        reply: oneshot::Sender<Result<Bytes, GuestError>>,
        queue: &mut mpsc::Receiver<Command>,
    ) -> Result<Option<Captured>, Failure> {
        let (mut reply, mut pausing) = (Some(reply), std::pin::pin!(self.control.pause()));
        // A busy guest may outlast many captures. Only the last command counts once it has paused.
        loop {
            tokio::select! {
                biased;
                Some(command) = queue.recv() => match command {
                    Command::Capture(newer) => reply = Some(newer),
                    Command::CopyAhead(_, refused) => {
                        drop(refused.send(Err(GuestError::unavailable("it is being paused"))))
                    }
                    Command::Resume => reply = None,
                },
                paused = &mut pausing => break paused?,
            }
        }
        let Some(mut reply) = reply else { return self.control.resume().await.map(|()| None) };
        let captured = tokio::select! {
            biased;
            () = reply.closed() => None,
            captured = self.pager.save() => Some(captured),
        };
        // Its pages were read by process id, which is good only while it lives.
        if !self.process.is_alive() {
            return Err(Failure::Exited);
        }
        self.captured_bytes.store(PROCESS_BYTES + self.pager.given_bytes(), Relaxed);
        match captured {
            Some(Ok(captured)) => match reply.send(Ok(device_state(&captured))) {
                Ok(()) => return Ok(Some(captured)),
                Err(_unwanted) => {}
            },
            Some(Err(error)) if is_shortage(&error) => {
                drop(reply.send(Err(GuestError::unavailable(error))))
            }
            Some(Err(error)) => return Err(error.into()),
            None => {}
        }
        self.control.resume().await.map(|()| None)
    }
}

fn device_state(captured: &Captured) -> Bytes {
    DeviceState { history: captured.history.clone() }.encode().into()
}

#[async_trait]
impl Guest for ProbeGuest {
    async fn connect(&self, port: Option<u16>) -> Result<Stream, GuestError> {
        if let Some(port) = port {
            return Err(GuestError::NoSuchPort(port));
        }
        if self.outbox.is_closed() {
            return Err(GuestError::Gone);
        }
        if let Some(first) = self.first_connection.lock().take() {
            return Ok(Box::new(first));
        }
        let room = self.outbox.reserve().await.map_err(|_| GuestError::Gone)?;
        let (ours, theirs) = socket_pair(SocketType::STREAM).map_err(GuestError::unavailable)?;
        let ours = Connection::new(ours, self.pid).map_err(GuestError::unavailable)?;
        room.send((ToGuest::Connect, Some(theirs)));
        Ok(Box::new(ours))
    }

    async fn capture(&self) -> Result<Bytes, GuestError> {
        let (reply, captured) = oneshot::channel();
        self.commands.send(Command::Capture(reply)).await.map_err(|_| GuestError::Gone)?;
        captured.await.map_err(|_| GuestError::Gone)?
    }

    async fn copy_ahead(&self, max_pages: usize) -> Result<bool, GuestError> {
        let (reply, copied) = oneshot::channel();
        let sent = self.commands.send(Command::CopyAhead(max_pages, reply)).await;
        sent.map_err(|_| GuestError::Gone)?;
        copied.await.map_err(|_| GuestError::Gone)?
    }

    async fn resume(&self) -> Result<(), GuestError> {
        self.commands.send(Command::Resume).await.map_err(|_| GuestError::Gone)
    }

    fn usage(&self) -> Option<crate::ProcessUsage> {
        crate::ProcessUsage::of(self.pid).filter(|_| !self.gone.is_cancelled())
    }

    fn frozen_bytes(&self) -> u64 {
        self.captured_bytes.load(Relaxed)
    }

    fn continue_process(&self) {
        self.process.upgrade().inspect(|it| it.signal(rustix::process::Signal::CONT));
    }

    async fn kill(&self) {
        self.stop.cancel();
        self.exited().await;
    }

    async fn exited(&self) {
        self.gone.cancelled().await;
    }
}

impl Drop for ProbeGuest {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}
