//! What a client can ask of a host. Every call and its birth_outcome go through the oracle.

use std::sync::Arc;
use std::time::Duration;

use roost_node::{Extras, Force, MachineState, NewForks, Node, Target};
use roost_types::{Epoch, Error, Instant, Name, OnTimeout, Settings};

use crate::guest::Work;
use crate::ingress::{self, Request};
use crate::oracle::CallId;
use crate::world::{Host, World};

/// How long a client waits before it hangs up.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The size of every volume.
pub(crate) const VOLUME_MIB: u32 = 8;

/// A request or an API call.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    /// The machine or volume that it is about.
    pub name: Name,
    /// What it asks.
    pub ask: Ask,
    /// Its `Idempotency-Key`.
    pub key: Option<String>,
    /// Its `Roost-If-Epoch`.
    pub if_epoch: Option<Epoch>,
    /// Whether a reboot, a restore or a delete may drop what the guest has not synced.
    pub force: Force,
    /// The project whose token it has, unless it is the operator's.
    pub project: Option<Name>,
    /// For a fork, the name of the copy that it takes of its parent's volume.
    pub copy: Option<Name>,
}

/// What a [`Call`] asks.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "each is the API's call of that name")]
pub enum Ask {
    Request(Work),
    Create {
        settings: Settings,
        is_named: bool,
    },
    Fork {
        child: Name,
        checkpoint: Option<String>,
    },
    /// A fork by `count`, in Roost's API if it `needs_all`, and otherwise in E2B's.
    ForkMany {
        count: u32,
        needs_all: bool,
    },
    Status,
    Wake,
    Suspend,
    Flush,
    Reboot,
    Delete,
    Checkpoint,
    DropCheckpoint(String),
    Restore(String),
    CreateVolume,
    DeleteVolume,
}

impl Ask {
    /// The plain call that asks this of `name`.
    pub fn of(self, name: &Name) -> Call {
        Call {
            name: name.clone(),
            ask: self,
            key: None,
            if_epoch: None,
            force: Force::Never,
            project: None,
            copy: None,
        }
    }

    /// The same call, with `force=true`.
    pub fn forced(self, name: &Name) -> Call {
        Call { force: Force::Now, ..self.of(name) }
    }
}

/// A 2xx.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reply {
    /// The epoch that it acted on, or made.
    pub epoch: Epoch,
    /// The machine that it made, and that machine's first epoch.
    pub made: Option<(Name, Epoch)>,
    /// The same for each of many forks, or why that was not made.
    pub forks: Vec<Result<(Name, Epoch), Error>>,
    /// The checkpoint that it made.
    pub checkpoint: Option<String>,
    /// Whether it is a status that says `asleep` or `paused`.
    pub is_asleep: bool,
    /// For a fork, whether the machine will resume its memory.
    pub memory_kept: Option<bool>,
    /// Whether it is a status or a save that says that the machine may have gone back.
    pub went_back: bool,
}

/// Anything but a 2xx.
#[derive(Clone, Debug, PartialEq)]
pub enum Failure {
    /// One of Roost's own errors.
    Error(Error),
    /// The host died, or the client gave up.
    NoAnswer,
}

impl Failure {
    /// Whether the client has been told that the call had no effect.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Error(error) if error.code.status() != 502)
    }
}

impl World {
    /// Some host that takes calls.
    pub fn entrance(&self) -> Option<Arc<Host>> {
        let is_open = |host: &Arc<Host>| host.node().is_some() && !host.leaving.is_cancelled();
        self.chance.pick(self.hosts().into_iter().filter(is_open))
    }

    /// Makes a call at any host.
    pub async fn call(&self, call: Call) -> Result<Reply, Failure> {
        self.call_at(&self.entrance().ok_or(Failure::NoAnswer)?, call).await
    }

    /// Makes a call at `host`.
    pub async fn call_at(&self, host: &Arc<Host>, call: Call) -> Result<Reply, Failure> {
        self.call_within(CLIENT_TIMEOUT, host, call).await
    }

    /// Makes a call at `host`, and hangs up after `patience`.
    pub async fn call_within(
        &self,
        patience: Duration,
        host: &Arc<Host>,
        call: Call,
    ) -> Result<Reply, Failure> {
        let node = host.node().ok_or(Failure::NoAnswer)?;
        let (world, entry) = (self.clone(), host.clone());
        // A real host knows how long a request lay in its socket while its threads were busy.
        let arrived = self.setup.hardware.map(|_| host.env.now());
        // The call begins when the host gets to it, and its answer counts from when it is given.
        let served = host.process.run(async move {
            let id = world.oracle().call_began(&call, entry.process.id());
            let arrived = arrived.unwrap_or_else(|| entry.env.now());
            let outcome =
                serve(&world, entry, &node, id, call, arrived).await.map_err(Failure::Error);
            world.oracle().call_ended(id, &outcome);
            outcome
        });
        let outcome = self.executor.within(patience, served).await;
        outcome.flatten().unwrap_or(Err(Failure::NoAnswer))
    }

    /// Has `host` list its machines.
    pub fn list_at(&self, host: &Host) -> Option<Vec<roost_node::MachineInfo>> {
        let listed = host.node().filter(|_| host.process.is_running())?.machines(None, usize::MAX);
        self.oracle().was_listed(host.process.id(), &listed);
        Some(listed)
    }
}

async fn serve(
    world: &World,
    host: Arc<Host>,
    node: &Node,
    id: CallId,
    call: Call,
    arrived: Instant,
) -> Result<Reply, Error> {
    let Call { name, ask, key, if_epoch, force, project, copy } = call;
    let node = &node.for_call(arrived + roost_node::REQUEST_DEADLINE).for_project(project);
    let (target, key) = (Target { name: &name, if_epoch, life: None }, key.as_deref());
    let (mut reply, extras) = (Reply::default(), with_a_secret(id, key));
    reply.epoch = match ask {
        Ask::Request(work) => {
            ingress::enter(host, node, Request { call: id, name, work }, arrived).await?
        }
        Ask::Create { settings, is_named } => {
            crate::cpu::charge(crate::costs::CREATE_CALL);
            let timeout_s = world.setup.timeout_s;
            let on_timeout = timeout_s.map(|_| OnTimeout::Delete);
            let extras = Extras { timeout_s, on_timeout, ..extras };
            let made = node.create_with(is_named.then_some(name), settings, &extras, key).await?;
            reply.made.insert((made.name, made.epoch)).1
        }
        Ask::Fork { child, checkpoint } => {
            let extras = Extras { volume: copy, ..extras };
            let (made, epoch) =
                node.fork_with(target, Some(child), checkpoint, &extras, key).await?;
            (reply.made, reply.memory_kept) = (Some((made.name, made.epoch)), made.memory_kept);
            epoch
        }
        Ask::ForkMany { count, needs_all } => {
            let asked = NewForks { parent: target, count, checkpoint: None, extras: &extras, key };
            let forks = match needs_all {
                true => node.fork_all(asked).await?.0.into_iter().map(Ok).collect(),
                false => node.fork_each(asked, Ok(())).await?,
            };
            reply.forks = forks.into_iter().map(|it| it.map(|it| (it.name, it.epoch))).collect();
            Epoch(0)
        }
        Ask::Status => {
            let machine = node.machine(target).await?;
            reply.is_asleep = matches!(machine.state, MachineState::Asleep | MachineState::Paused);
            reply.went_back = machine.went_back_unix_ms.is_some();
            machine.epoch
        }
        Ask::Wake => node.wake(target).await?.epoch,
        Ask::Suspend => node.suspend(target).await?.epoch,
        Ask::Flush => node.flush(target).await?.epoch,
        Ask::Reboot => node.reboot(target, force).await?.epoch,
        Ask::Delete => node.delete_with(target, force).await?,
        Ask::Checkpoint => {
            let made = node.checkpoint(target, key).await?;
            reply.checkpoint = Some(made.id);
            made.epoch
        }
        Ask::DropCheckpoint(id) => node.delete_checkpoint(target, id).await?,
        Ask::Restore(id) => node.restore(target, id, force).await?.epoch,
        Ask::CreateVolume => node.create_volume(name, VOLUME_MIB, key).await.map(|_| Epoch(0))?,
        Ask::DeleteVolume => node.delete_volume(&name).await.map(|()| Epoch(0))?,
    };
    reply.went_back |= node.saved_after_going_back().is_some();
    Ok(reply)
}

/// Gives a new machine a secret of its own, which must leave the bucket once it is deleted. A
/// repeat of a call has to ask for the same one.
fn with_a_secret(id: CallId, key: Option<&str>) -> Extras {
    let secret = key.map_or_else(|| format!("<secret {id:?}>"), |key| format!("<secret {key}>"));
    Extras { environment: [("SECRET".to_owned(), secret)].into(), ..Extras::default() }
}
