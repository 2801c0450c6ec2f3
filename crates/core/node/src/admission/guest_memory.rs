//! The memory of a host's guests: which paused ones are kept, and whether another may start.
//!
//! A paused guest is only a cache of its machine's last capture, so it may be killed at any time.
//! Room is made when they pass `--paused-mib`, and when the computer has less than twice its reserve
//! left. First guests shrink, and only if that is not enough are some killed. Either way, those that
//! promise the fewest thaws for the memory go first. No guest is started into the reserve itself, so
//! that the kernel has no need to kill one. The same goes for [descriptors and tasks](super::handles).
//! `journal/decisions/paused.md` has the reasons.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_driver::{Guest, HostHandles, HostMemory};
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Drivers, Env, Epoch, Error, Name, Result, Settings};
use tokio::sync::SetOnce;

use super::WakeHistory;
use super::handles::Handle;
use crate::tuning::admission::{
    LINUX_START_BYTES, MAX_RESERVE_BYTES, MEMORY_SAMPLE_INTERVAL, PROBE_START_BYTES, RESERVE_ONE_IN,
};

/// Clones share it.
#[derive(Clone)]
pub(crate) struct GuestMemory {
    env: Env,
    budget_bytes: u64,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    paused: BTreeMap<u64, Kept>,
    last_key: u64,
    /// The last reading, corrected for the guests that have been started and evicted since.
    host: Option<HostMemory>,
    /// The same.
    handles: Option<HostHandles>,
    running_guests: u64,
    spare_mib: u32,
    /// The machines that were put to sleep for lack of memory, each with its epoch and its size then.
    shed: BTreeMap<Name, (Epoch, u64)>,
    /// It is shared while a machine is giving way.
    shedding: Arc<()>,
}

struct Kept {
    guest: Arc<dyn Guest>,
    history: WakeHistory,
    /// Set to its size, once there is no room for that.
    crowded_out: Arc<SetOnce<u64>>,
}

/// Whether a paused guest has connections, which would end with it.
pub(crate) fn holds_connections(guest: &dyn Guest) -> bool {
    guest.lasting_connections().is_some_and(|it| it.are_held())
}

/// What a paused guest keeps once it has shrunk.
fn least_bytes(guest: &dyn Guest) -> u64 {
    guest.frozen_bytes().saturating_sub(guest.spare_bytes())
}

/// An owner's hold on its paused guest. Dropping it gives the guest's place up.
pub(crate) struct PausedGuest {
    pub guest: Arc<dyn Guest>,
    memory: GuestMemory,
    key: u64,
    crowded_out: Arc<SetOnce<u64>>,
}

impl GuestMemory {
    pub fn new(env: Env, budget_bytes: u64) -> Self {
        let state = State { spare_mib: *Settings::MEMORY_MIB.end(), ..State::default() };
        Self { env, budget_bytes, state: Arc::new(Mutex::new(state)) }
    }

    pub fn keeps_any(&self) -> bool {
        self.budget_bytes > 0
    }

    /// Whether a guest of so many `bytes` would fit beside the others that hold connections.
    pub fn can_hold(&self, bytes: u64) -> bool {
        let state = self.state.lock();
        let holding =
            state.paused.values().map(|it| &*it.guest).filter(|it| holds_connections(*it));
        holding.map(least_bytes).sum::<u64>() + bytes <= self.budget_bytes
    }

    /// Keeps a frozen guest, for as long as it is worth its room. That may be no time at all.
    pub fn keep(&self, guest: Arc<dyn Guest>, history: WakeHistory) -> PausedGuest {
        let mut state = self.state.lock();
        state.last_key += 1;
        let key = state.last_key;
        let crowded_out = Arc::new(SetOnce::new());
        state
            .paused
            .insert(key, Kept { guest: guest.clone(), history, crowded_out: crowded_out.clone() });
        self.evict(&mut state, 0);
        PausedGuest { guest, memory: self.clone(), key, crowded_out }
    }

    /// Until this is dropped, the host offers no more room than it does now. The room that a machine leaves
    /// as it moves would otherwise make this host the first choice to take it back.
    pub fn begin_shedding(&self) -> Arc<()> {
        self.state.lock().shedding.clone()
    }

    /// Notes that a machine whose guest has so many `bytes` is being put to sleep for lack of memory.
    pub fn note_shed(&self, name: Name, epoch: Epoch, bytes: u64) {
        self.state.lock().shed.insert(name, (epoch, bytes));
    }

    /// The machines that have been shed and have not started since, each with its epoch then.
    pub fn shed(&self) -> Vec<(Name, Epoch)> {
        self.state.lock().shed.iter().map(|(name, (epoch, _))| (name.clone(), *epoch)).collect()
    }

    pub fn forget_shed(&self, name: &Name) {
        self.state.lock().shed.remove(name);
    }

    /// Refuses to wake a machine that was shed in this `epoch` until its last size is free, since it would
    /// only grow into the reserve again.
    pub fn check_shed(&self, name: &Name, epoch: Epoch) -> Result<()> {
        let state = self.state.lock();
        let (Some(&(shed_in, bytes)), Some(host)) = (state.shed.get(name), state.host) else {
            return Ok(());
        };
        let paused_bytes: u64 = state.paused.values().map(|it| it.guest.frozen_bytes()).sum();
        if shed_in != epoch || host.available_bytes + paused_bytes >= reserve(&host) + bytes {
            return Ok(());
        }
        let why = format!(
            "machine {name} was put to sleep since its host ran short of memory, and wakes once \
             {} MiB are free",
            bytes >> 20
        );
        Err(refuse_start().code.because(why))
    }

    /// Makes room for a new guest, or refuses it.
    pub fn admit_start(&self, settings: &Settings) -> Result<()> {
        let (mut state, bytes) = (self.state.lock(), start_bytes(settings));
        if !self.make_room(&mut state, bytes) {
            return Err(refuse_start());
        }
        if let Some(handle) = self.free_handles(&mut state, Some(settings)) {
            let why = format!("this host has no {} left for another guest", handle.plural());
            return Err(refuse_start().code.because(why));
        }
        state.count_handles(is_linux(settings), u64::saturating_sub);
        state.running_guests += 1;
        state.host.iter_mut().for_each(|host| host.available_bytes -= bytes);
        Ok(())
    }

    /// Makes room for a guest that is about to be started, and says whether it would be admitted.
    pub fn has_room_for(&self, settings: &Settings) -> bool {
        let state = &mut self.state.lock();
        self.make_room(state, start_bytes(settings))
            && self.free_handles(state, Some(settings)).is_none()
    }

    /// Takes a new reading of the descriptors and tasks.
    pub fn note_handles(&self, handles: Option<HostHandles>, running_guests: u64) {
        let mut state = self.state.lock();
        (state.handles, state.running_guests) = (handles, running_guests);
        self.free_handles(&mut state, None);
    }

    /// Kills paused guests until two reserves are free, beside what a `new` guest needs. Returns what it
    /// lacks all the same.
    fn free_handles(&self, state: &mut State, new: Option<&Settings>) -> Option<Handle> {
        Handle::ALL.into_iter().find(|&handle| {
            let extra = new.map_or(0, |it| handle.per_guest(is_linux(it)));
            for holds in [false, true] {
                let taken = |it: &dyn Guest| {
                    u64::from(holds_connections(it) == holds)
                        * handle.per_guest(it.platform().is_some())
                };
                let mut missing = handle.shortfall(state.handles, 2, extra);
                let chosen = self.choose(state, &mut missing, 0, taken);
                self.kill(state, chosen, handle.plural());
            }
            handle.refuses(state.handles, state.running_guests, extra)
        })
    }

    fn make_room(&self, state: &mut State, bytes: u64) -> bool {
        if state.shortfall(bytes) > 0 {
            self.evict(state, bytes);
        }
        state.host.is_none_or(|host| host.available_bytes >= reserve(&host) + bytes)
    }

    /// Takes a new reading. Returns whether [`GuestMemory::spare_mib`] has changed.
    pub fn update(&self, host: Option<HostMemory>) -> bool {
        let mut state = self.state.lock();
        state.host = host;
        let paused_bytes = self.evict(&mut state, 0);
        let spare_mib = |reserves| {
            // Paused guests give way before one reserve is reached, so only a full host is near that.
            let lacks = |it: &Handle| {
                it.refuses(state.handles, state.running_guests, (reserves - 1) * it.per_guest(true))
            };
            if Handle::ALL.iter().any(lacks) {
                return 0;
            }
            let bytes = state.host.map_or(u64::MAX, |host| {
                (host.available_bytes + paused_bytes).saturating_sub(reserves * reserve(&host))
            });
            let mib = (bytes >> 20).min((*Settings::MEMORY_MIB.end()).into());
            mib.checked_ilog2().map_or(0, |power| 1 << power)
        };
        // It rises only with a reserve more, so that a host near a power of two does not gossip at
        // every reading.
        let least = if Arc::strong_count(&state.shedding) > 1 { 0 } else { spare_mib(3) };
        let spare_mib = state.spare_mib.clamp(least, spare_mib(2));
        std::mem::replace(&mut state.spare_mib, spare_mib) != spare_mib
    }

    /// What is left, if running guests have grown into the reserve and no paused one is left to evict.
    pub fn left_of_reserve(&self) -> Option<u64> {
        let host = self.state.lock().host?;
        Some(host.available_bytes).filter(|bytes| *bytes < reserve(&host))
    }

    /// The share of the memory above the reserve that is in use, by anything but paused guests.
    pub fn pressure(&self) -> f32 {
        let state = self.state.lock();
        let Some(host) = state.host else { return 0.0 };
        let paused_bytes: u64 = state.paused.values().map(|it| it.guest.frozen_bytes()).sum();
        let used = host.total_bytes.saturating_sub(host.available_bytes + paused_bytes);
        (used as f32 / (host.total_bytes - reserve(&host)).max(1) as f32).min(1.0)
    }

    /// Whether half of the reserve is gone. Guests that can be halted never take that much by themselves.
    pub fn is_running_out(&self) -> bool {
        self.state.lock().host.is_some_and(|it| it.available_bytes < reserve(&it) / 2)
    }

    /// How soon the next reading is due. That is before guests could use up what is left, even if they took
    /// four of the largest reserves in the usual interval.
    pub fn sample_interval(&self) -> Duration {
        let available_bytes = self.state.lock().host.map_or(u64::MAX, |it| it.available_bytes);
        let part = available_bytes as f64 / (4 * MAX_RESERVE_BYTES) as f64;
        MEMORY_SAMPLE_INTERVAL.mul_f64(part.min(1.0)).max(SHORT_PAUSE)
    }

    /// The largest guest that would have room if none were paused, as a power of two.
    pub fn spare_mib(&self) -> u32 {
        self.state.lock().spare_mib
    }

    /// Shrinks and kills paused guests until the rest fit, with `extra_bytes` to spare. Returns their
    /// size.
    fn evict(&self, state: &mut State, extra_bytes: u64) -> u64 {
        let mut total: u64 = state.paused.values().map(|it| it.guest.frozen_bytes()).sum();
        let room = total.saturating_sub(state.shortfall(extra_bytes));
        let limit = self.budget_bytes.min(room);
        let before = total;
        for key in self.choose(state, &mut total, limit, |guest| guest.spare_bytes()) {
            metrics::counter!("roost_paused_guests_trimmed_total").increment(1);
            state.paused[&key].guest.shrink();
        }
        let bytes_if = |holds| {
            move |it: &dyn Guest| if holds_connections(it) == holds { it.frozen_bytes() } else { 0 }
        };
        let mut evicted = self.choose(state, &mut total, limit, bytes_if(false));
        // A guest loses its connections only if the computer is short. Past the budget it runs again.
        evicted.extend(self.choose(state, &mut total, room, bytes_if(true)));
        for key in self.choose(state, &mut { total }, limit, bytes_if(true)) {
            let Kept { guest, crowded_out, .. } = &state.paused[&key];
            let _ = crowded_out.set(least_bytes(&**guest));
        }
        self.kill(state, evicted, if limit == self.budget_bytes { "budget" } else { "shortage" });
        state.host.iter_mut().for_each(|host| host.available_bytes += before - total);
        metrics::gauge!("roost_machines_paused").set(state.paused.len() as f64);
        metrics::gauge!("roost_paused_bytes").set(total as f64);
        total
    }

    fn kill(&self, state: &mut State, keys: Vec<u64>, why: &'static str) {
        for key in keys {
            metrics::counter!("roost_paused_guests_evicted_total", "why" => why).increment(1);
            // The guest's owner is not asked, because it may be waiting for the bucket.
            let Some(Kept { guest, .. }) = state.paused.remove(&key) else { continue };
            state.count_handles(guest.platform().is_some(), u64::saturating_add);
            self.env.spawn(async move { guest.kill().await });
        }
    }

    /// Chooses guests to give up their `bytes`, and takes those from `total`, until that is within
    /// `limit`.
    fn choose(
        &self,
        state: &State,
        total: &mut u64,
        limit: u64,
        bytes: impl Fn(&dyn Guest) -> u64,
    ) -> Vec<u64> {
        let (now, mut chosen) = (self.env.now(), Vec::new());
        if *total <= limit {
            return chosen;
        }
        let mut ranked =
            Vec::from_iter(state.paused.iter().filter_map(|(key, Kept { guest, history, .. })| {
                let bytes = bytes(&**guest);
                (bytes > 0).then(|| (history.worth(bytes, now), *key, bytes))
            }));
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        while let Some((_, key, bytes)) = ranked.pop_if(|_| *total > limit) {
            *total = total.saturating_sub(bytes);
            chosen.push(key);
        }
        chosen
    }
}

impl State {
    /// Has `change` take one guest's descriptors and tasks from what is available, or give them back.
    fn count_handles(&mut self, is_linux: bool, change: fn(u64, u64) -> u64) {
        let Some(host) = &mut self.handles else { return };
        for handle in Handle::ALL {
            let available = &mut handle.of(host).available;
            *available = change(*available, handle.per_guest(is_linux));
        }
    }

    /// How much is missing for `extra_bytes` and twice the reserve to be available.
    fn shortfall(&self, extra_bytes: u64) -> u64 {
        self.host
            .map_or(0, |it| (2 * reserve(&it) + extra_bytes).saturating_sub(it.available_bytes))
    }
}

fn is_linux(settings: &Settings) -> bool {
    settings.needs() != Drivers::NONE
}

fn start_bytes(settings: &Settings) -> u64 {
    if is_linux(settings) { LINUX_START_BYTES } else { PROBE_START_BYTES }
}

/// Counts a wake that is refused for lack of memory, and returns its error.
pub(crate) fn refuse_start() -> Error {
    metrics::counter!("roost_wakes_refused_total").increment(1);
    Code::Overloaded.because("this host has no memory for another guest")
}

/// The memory that is left for running guests to grow into.
fn reserve(host: &HostMemory) -> u64 {
    (host.total_bytes / RESERVE_ONE_IN).min(MAX_RESERVE_BYTES)
}

impl PausedGuest {
    /// Completes if it is to be thawed, because it holds connections and there is no room for it.
    pub async fn crowded_out(&self) {
        self.crowded_out.wait().await;
    }

    /// The room that it needed, if that has happened.
    pub fn lacked_bytes(&self) -> Option<u64> {
        self.crowded_out.get().copied()
    }

    /// Puts the guest beyond eviction, so that it can be thawed. False if that is too late.
    pub fn withdraw(&self) -> bool {
        self.memory.state.lock().paused.remove(&self.key).is_some()
    }
}

impl Drop for PausedGuest {
    fn drop(&mut self) {
        self.withdraw();
    }
}
