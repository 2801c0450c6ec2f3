//! The API's calls, as any host carries them out. Each is a method of [`Node`].
//!
//! | module | calls |
//! | --- | --- |
//! | `create` | creating and forking a machine, with `forks`, `names`, `profiles` and `placement` |
//! | `machines` | waking, suspending, checkpointing and deleting one, by way of `command`, `saves` and `absent` |
//! | `status`, `search`, `observe` | describing and listing machines |
//! | `hosts`, `volumes`, `images`, `tokens`, `token_makers` | the other things that the API has |
//! | `projects` | confining calls to a project, its quotas and its usage |
//! | `revocations` | whether every host refuses a deleted project's tokens |
//! | `secrets` | telling every host that a secret has changed |
//! | `events` | telling a project what happens to its machines |
//! | `superseded` | offering a guest whose machine was taken to its present owner |
//! | `damaged` | deleting something whose log cannot be read |

mod absent;
mod cancels;
mod command;
mod create;
mod damaged;
mod documents;
pub(crate) mod events;
mod forks;
mod hosts;
mod images;
mod machines;
mod names;
mod observe;
mod placement;
mod profiles;
mod projects;
mod relocation;
mod restores;
mod revocations;
mod saves;
mod search;
mod secrets;
mod status;
mod superseded;
mod token_makers;
mod token_requests;
pub(crate) mod tokens;
mod volumes;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roost_fence::lease::Lease;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Env, Epoch, IncarnationId, Instant, Life, Name, Result};

pub use self::create::Naming;
pub use self::forks::NewForks;
pub use self::hosts::{HostInfo, HostStatus};
pub use self::images::ImageInfo;
use self::images::{KnownImages, ListedImages};
pub use self::profiles::Extras;
use self::projects::Projects;
pub use self::projects::{ProjectInfo, ProjectUsage};
pub use self::search::{Filter, Found, Order, Place};
pub use self::status::{MachineInfo, MachineState};
pub use self::tokens::TokenInfo;
use self::tokens::TokenLookups;
pub use self::volumes::VolumeInfo;
use crate::background::StopWaiting;
use crate::host::Host;
use crate::local::LocalIncarnation;
use crate::recent::Recent;
use crate::routing::{self, RoutedCall};
use crate::tuning::api::{HINTS_LAST, LAGS_TO_REFUSE, MOST_TIME_TO_REFUSE};

/// How much earlier a client's deadline comes just now, so that a refusal would still be in time.
pub fn time_to_refuse(env: &Env) -> Duration {
    let margin = if env.stretch() > 1 { env.lag() * LAGS_TO_REFUSE } else { Duration::ZERO };
    margin.min(MOST_TIME_TO_REFUSE)
}

/// The error for a call that is meant for an earlier `thing` than the one that has its name now.
pub fn replaced(thing: impl std::fmt::Display) -> roost_types::Error {
    Code::NotFound.because(format!("that {thing} is gone, and another has its name"))
}

/// One host of the fleet.
#[derive(Clone)]
pub struct Node {
    pub(crate) host: Arc<Host>,
    pub(crate) state: Arc<NodeState>,
    /// The client's call that this handle serves, if it serves one.
    call: Option<Arc<Mutex<ClientCall>>>,
    /// The project that this handle is confined to, if any.
    project: Option<Name>,
    /// The id of that project's token, if a client's call came with one.
    token: Option<Name>,
    /// The room that has been reserved already for the forks that this handle makes.
    reserved: Option<Arc<projects::Reserved>>,
}

/// What the steps of one call share.
struct ClientCall {
    deadline: Instant,
    /// See [`Node::saved_after_going_back`].
    went_back: Option<roost_types::WentBack>,
}

pub(crate) struct NodeState {
    /// The incarnation that holds this host's lease, or last held it.
    pub current: RwLock<Arc<LocalIncarnation>>,
    /// The lease that it has taken since that one ended, until that has an incarnation.
    pub next_lease: Mutex<Option<Lease>>,
    /// Whether the host has shut down, and so takes no further lease.
    pub has_left: AtomicBool,
    pub stop_waiting: StopWaiting,
    /// What the calls that this host answered did to machines and to hosts. Listings show these
    /// until gossip has had time to bring the news.
    state_hints: Recent<Name, (Epoch, MachineState)>,
    draining_hints: Recent<IncarnationId, bool>,
    token_lookups: TokenLookups,
    token_kinds: token_makers::TokenKinds,
    projects: Projects,
    readers: events::Readers,
    images: KnownImages,
    listed_images: ListedImages,
}

/// The machine that a call is on.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    /// Its name.
    pub name: &'a Name,
    /// The call is refused unless this is its epoch.
    pub if_epoch: Option<Epoch>,
    /// The machine of that name that the caller's token is for. None for the operator.
    pub life: Option<Life>,
}

impl<'a> From<&'a Name> for Target<'a> {
    fn from(name: &'a Name) -> Self {
        Self { name, if_epoch: None, life: None }
    }
}

impl Node {
    pub(crate) fn new(first: Arc<LocalIncarnation>) -> Self {
        let host = first.host.clone();
        let state = NodeState {
            current: RwLock::new(first),
            next_lease: Mutex::default(),
            has_left: AtomicBool::new(false),
            stop_waiting: StopWaiting::default(),
            state_hints: Recent::new(HINTS_LAST),
            draining_hints: Recent::new(HINTS_LAST),
            token_lookups: TokenLookups::default(),
            token_kinds: Default::default(),
            projects: Projects::default(),
            readers: events::Readers::default(),
            images: KnownImages::default(),
            listed_images: ListedImages::default(),
        };
        Self {
            host,
            state: Arc::new(state),
            call: None,
            project: None,
            token: None,
            reserved: None,
        }
    }

    /// A handle for one call of a client. Every step that is taken through it shares `deadline`,
    /// which is put off only while the call's data is moving. Each step leaves the
    /// [`time_to_refuse`] that the host needs when that step begins.
    pub fn for_call(&self, deadline: Instant) -> Self {
        let call = ClientCall { deadline, went_back: None };
        Self { call: Some(Arc::new(call.into())), ..self.clone() }
    }

    /// By when a step that begins now must end. One that is part of no call has the usual time.
    pub fn deadline(&self) -> Instant {
        match &self.call {
            Some(call) => call.lock().deadline - time_to_refuse(self.env()),
            None => self.env().now() + REQUEST_DEADLINE,
        }
    }

    /// Gives the call this much `time` from now, because its data has moved.
    pub fn put_off_deadline(&self, time: Duration) -> Instant {
        let later = self.env().now() + time;
        let Some(call) = &self.call else { return later };
        call.lock().deadline = later;
        self.deadline()
    }

    pub(crate) fn local(&self) -> Arc<LocalIncarnation> {
        self.state.current.read().clone()
    }

    pub(crate) fn env(&self) -> &Env {
        &self.host.parts.env
    }

    /// The date by the bucket's clock, which timeouts and expiries go by.
    pub fn unix_time_ms(&self) -> u64 {
        self.host.parts.bucket.unix_time_ms()
    }

    /// Makes `call` at the owner of `name`, having the machine taken over first if it has none.
    ///
    /// No attempt is begun after `deadline`.
    pub fn dispatch<C: RoutedCall>(
        &self,
        name: &Name,
        deadline: Instant,
        call: &mut C,
    ) -> impl Future<Output = Result<C::Output>> {
        routing::route(|| self.local(), name, deadline, call)
    }

    /// Runs writes to the bucket to their end, even if the caller cannot wait that long. They need
    /// no lease, so they outlast the incarnation too.
    async fn see_through<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.env().spawn(async move { drop(sender.send(work.await)) });
        match self.env().timeout_at(self.deadline(), receiver).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err(Code::Interrupted.because("the bucket did not answer in time")),
        }
    }
}
