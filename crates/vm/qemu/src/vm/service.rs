//! Tells a guest's init which service to keep running.
//!
//! Init ignores the command that it has already, and a resumed guest keeps its init. So the host has a service
//! started anew by declaring none first.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_init::cgroups;
use roost_init::protocol::Call;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Profile, ServiceCounts};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::guest_files;
use super::trust::{self, Trust};
use crate::net::Network;
use crate::tuning::{INIT_RESEND_INTERVAL, SERVICE_START_TIME};

/// Which service a guest has. This is saved with it, so that a wake need not tell it again.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Known {
    #[default]
    Nothing,
    Service(String),
    /// It has been told of a change, and has not replied.
    Unsure,
}

#[derive(Clone)]
struct State {
    known: Known,
    /// The calls that have been acted on.
    counts: ServiceCounts,
    /// When init last replied, unless that was before a sleep.
    told_at: Option<Instant>,
}

pub struct Declaration {
    runtime: Handle,
    state: Arc<Mutex<State>>,
    call: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Declaration {
    pub fn new(known: Known, counts: ServiceCounts) -> Self {
        let state = Arc::new(State { known, counts, told_at: None }.into());
        Self { runtime: Handle::current(), state, call: Mutex::default() }
    }

    pub fn known(&self) -> (Known, ServiceCounts) {
        let state = self.state.lock();
        (state.known.clone(), state.counts)
    }

    /// Calls init until it replies, unless it has this service already and nothing more has been asked.
    pub fn declare(
        &self,
        network: &Network,
        trust: &Arc<Trust>,
        command: Option<&str>,
        counts: ServiceCounts,
    ) {
        let wanted = command.map_or(Known::Nothing, |it| Known::Service(it.into()));
        let (mut call, mut state) = (self.call.lock(), self.state.lock());
        if state.known != wanted {
            // Another command is stopped, and this one started, whatever else was asked.
            if std::mem::replace(&mut state.known, Known::Unsure) != Known::Unsure {
                state.counts = counts;
            }
        } else if state.counts == counts {
            return;
        }
        let earlier = call.take();
        let init =
            Init { network: network.clone(), trust: trust.clone(), state: self.state.clone() };
        let tell = async move {
            // The earlier call must neither be sent again after this one, nor be noted.
            if let Some(earlier) = earlier {
                earlier.abort();
                let _ = earlier.await;
            }
            init.bring_to(&wanted, counts).await;
        };
        *call = Some(AbortOnDropHandle::new(self.runtime.spawn(tell)));
    }

    /// Stops calling a guest that is frozen. It is told again when it is thawed.
    pub fn give_up(&self) {
        self.call.lock().iter().for_each(AbortOnDropHandle::abort);
    }
}

struct Init {
    network: Network,
    trust: Arc<Trust>,
    state: Arc<Mutex<State>>,
}

impl Init {
    /// It can be cancelled at any point, and begun again from the state.
    async fn bring_to(&self, wanted: &Known, counts: ServiceCounts) {
        let had = self.state.lock().counts;
        let mut starts_anew = had.stops < counts.stops;
        if !starts_anew {
            self.tell(wanted).await;
            starts_anew = had.repeats < counts.repeats && !self.has_a_process().await;
        }
        if starts_anew {
            self.tell(&Known::Nothing).await;
        }
        self.state.lock().counts = counts;
        self.tell(wanted).await;
    }

    async fn tell(&self, wanted: &Known) {
        if self.state.lock().known == *wanted {
            return;
        }
        self.state.lock().known = Known::Unsure;
        let script = match wanted {
            Known::Service(command) => Some(self.with_variables(command).await),
            _ => None,
        };
        self.network.call(|| Call::Service(script.clone())).await;
        let mut state = self.state.lock();
        (state.known, state.told_at) = (wanted.clone(), Some(Instant::now()));
    }

    /// Whether the service, or anything that it has started, is running.
    async fn has_a_process(&self) -> bool {
        let told_at = self.state.lock().told_at;
        loop {
            let may_yet_start = told_at.is_some_and(|at| at.elapsed() < SERVICE_START_TIME);
            let is_populated = self.is_populated().await;
            if is_populated || !may_yet_start {
                return is_populated;
            }
            sleep(SHORT_PAUSE).await;
        }
    }

    async fn is_populated(&self) -> bool {
        let path = format!("{}/cgroup.events", cgroups::SERVICE);
        loop {
            if let Ok(events) = guest_files::read(&self.network, &path).await {
                let events = events.unwrap_or_default();
                return cgroups::field(&String::from_utf8_lossy(&events), "populated") == Some(1);
            }
            sleep(INIT_RESEND_INTERVAL).await;
        }
    }

    /// No init takes variables for a service, so they go into its command, if init has room for that.
    async fn with_variables(&self, command: &str) -> String {
        let whole = trust::exports(self.trust.prepare().await) + command;
        let fits = whole.len() <= size_of::<char>() * Profile::MAX_SERVICE_CHARS;
        if fits { whole } else { command.into() }
    }
}
