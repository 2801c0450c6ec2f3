//! Which hosts should take a machine: its name's rendezvous ranking, less the hosts that cannot.
//!
//! The ranking only says who should try. Hosts that rank differently race, and the bucket says who
//! won.

use roost_gossip::{Gossip, Member, Status, Summary};
use roost_types::{
    Drivers, HostName, Incarnation, IncarnationId, Instant, LogName, Name, Platform, Row, Settings,
};

use crate::liveness::FailureDetector;
use crate::tuning::background::PRESSURE_GAP;
use crate::tuning::routing::FIRST_CHOICES;

/// What a host knows of itself sooner than gossip does.
pub(crate) trait ThisHost: Sync {
    fn summary(&self) -> Summary;
    fn is_in_good_standing(&self) -> bool;
}

/// The fleet as this host sees it just now.
#[derive(Clone, Copy)]
pub(crate) struct Ranking<'a> {
    pub me: IncarnationId,
    pub gossip: &'a Gossip,
    pub detector: &'a FailureDetector,
    pub machines: &'a dyn ThisHost,
}

impl Ranking<'_> {
    /// The hosts that seem able to take the machine `name`, best first. Those that it fits less well
    /// come last.
    pub fn takers(self, name: &Name) -> impl Iterator<Item = Member> {
        let (settings, platform) = self.describe(name);
        let (needs, memory_mib) = (settings.needs(), settings.memory_mib);
        let fit = move |member: &Member| Fit::of(memory_mib, platform, &member.summary);
        let roomy = move || self.eligible_with(name, needs).filter(|it| has_room(&it.summary));
        // Nearly every caller stops at the first, and so the whole fleet is seldom ranked.
        let worse = std::iter::once_with(move || {
            let mut worse = Vec::from_iter(roomy().filter(|member| fit(member) != Fit::BEST));
            worse.sort_by_key(fit);
            worse
        });
        let best = roomy().filter(move |member| fit(member) == Fit::BEST);
        less_busy_first(needs, best).chain(worse.flatten())
    }

    /// The takers to offer a living host's machine to. An offer may fail only because the guest is
    /// busy, so none that would lose its memory is among them while another would not.
    pub fn takers_of_a_move(self, name: &Name) -> Vec<Member> {
        let (settings, platform) = self.describe(name);
        let loses_memory =
            |it: &Member| Fit::of(settings.memory_mib, platform, &it.summary).loses_memory;
        let mut takers = Vec::from_iter(self.takers(name));
        if !takers.iter().all(loses_memory) {
            takers.retain(|taker| !loses_memory(taker));
        }
        takers
    }

    /// Whether `host` could resume the machine's memory, and has room for all of it.
    pub fn fits_well(self, name: &Name, host: &Member) -> bool {
        let (settings, platform) = self.describe(name);
        Fit::of(settings.memory_mib, platform, &host.summary) == Fit::BEST
    }

    /// The host that the machine `name` has been released for, if that still seems able to claim it.
    pub fn heir(self, name: &Name) -> Option<Member> {
        let id = self.gossip.get(&LogName::machine(name))?.machine()?.heir?;
        let is_able = |it: &Member| it.status == Status::Alive && !it.summary.draining;
        self.gossip.member(id).filter(|it| is_able(it) && !self.detector.is_silent(id))
    }

    /// The first other host that could resume the machine's memory, and has room for all of it.
    pub fn other_with_room_for(self, name: &Name) -> Option<Member> {
        let first = self.takers(name).find(|it| it.incarnation.id != self.me);
        first.filter(|it| self.fits_well(name, it))
    }

    /// The takers that could resume the machine's memory, if this host could not.
    pub fn takers_for_its_memory(self, name: &Name) -> Vec<Member> {
        let (settings, platform) = self.describe(name);
        let loses_memory = |it: &Summary| Fit::of(settings.memory_mib, platform, it).loses_memory;
        if platform.is_none() || !loses_memory(&self.machines.summary()) {
            return Vec::new();
        }
        self.takers(name).filter(|taker| !loses_memory(&taker.summary)).collect()
    }

    /// The hosts that could run the machine `name` if they had room, best first.
    pub fn eligible(self, name: &Name) -> impl Iterator<Item = Member> {
        self.eligible_with(name, self.describe(name).0.needs())
    }

    /// The hosts that seem alive, are not draining and have these drivers, best for `name` first.
    pub fn eligible_with(self, name: &Name, needs: Drivers) -> impl Iterator<Item = Member> {
        let rest = std::iter::once_with(move || self.gossip.rank(name.as_str()));
        let first = self.gossip.rank_top(name.as_str(), FIRST_CHOICES);
        let seen: Vec<_> = first.iter().map(|member| member.incarnation.id).collect();
        let rest = rest.flatten().filter(move |member| !seen.contains(&member.incarnation.id));
        first.into_iter().chain(rest).filter_map(move |mut member| {
            let id = member.incarnation.id;
            if id == self.me {
                member.summary = self.machines.summary();
            } else if member.status != Status::Alive || self.detector.is_silent(id) {
                return None;
            }
            (!member.summary.draining && member.summary.drivers.covers(needs)).then_some(member)
        })
    }

    /// Why no host takes the orphan `name`, for its client. `missed_one` says that a host which
    /// seemed to have room could not be reached.
    pub fn why_no_taker(self, name: &Name, missed_one: bool) -> &'static str {
        if missed_one || !self.reaches_every_host() {
            self.why_out_of_reach()
        } else {
            self.why_no_room(self.describe(name).0.needs())
        }
    }

    /// Whether this host can tell that no other would take a machine.
    pub fn reaches_every_host(self) -> bool {
        let is_silent = |id| !self.gossip.has_ended(id) && self.detector.is_silent(id);
        self.machines.is_in_good_standing()
            && self.gossip.missing().is_empty()
            && !self.gossip.members().iter().any(|member| is_silent(member.incarnation.id))
    }

    /// Why this host cannot tell whether any host has a free slot.
    pub fn why_out_of_reach(self) -> &'static str {
        if !self.machines.is_in_good_standing() {
            "this host is cut off from a majority of the fleet, or is too slow, and takes no machine"
        } else {
            "this host cannot reach the hosts that may have a free slot"
        }
    }

    /// Why hosts that can all be reached have no slot for a machine that `needs` these drivers.
    pub fn why_no_room(self, needs: Drivers) -> &'static str {
        let mut roomy = self.gossip.members();
        roomy.retain(|it| has_room(&it.summary) && !self.gossip.has_ended(it.incarnation.id));
        let mut able = roomy.iter().filter(|it| it.summary.drivers.covers(needs)).peekable();
        if roomy.is_empty() {
            "no host has a free slot"
        } else if able.peek().is_none() {
            "no host with a free slot can run this machine's image"
        } else if able.all(|member| member.summary.draining) {
            "the only hosts with a free slot are draining"
        } else {
            // Gossip has yet to tell that they have filled up.
            "no host has a free slot"
        }
    }

    /// The settings of the machine `name` and what its memory depends on, going by the replica.
    pub fn describe(self, name: &Name) -> (Settings, Option<Platform>) {
        let row = self.gossip.get(&LogName::machine(name));
        let Some(machine) = row.as_ref().and_then(Row::machine) else { return Default::default() };
        // A guest that has booted here, and has not been saved yet, will be saved as it leaves.
        let is_ours = machine.owner == Some(self.me) && machine.settings.needs() != Drivers::NONE;
        let ours = || is_ours.then(|| self.machines.summary().platform).flatten();
        (machine.settings.clone(), machine.platform.or_else(ours))
    }
}

/// How well a machine suits a host, the best first. A poor fit puts a host last and never rules it
/// out: it is better to boot a machine than to leave it with no owner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fit {
    /// Whether the host could not resume the machine's memory. This counts for more than room,
    /// because a shortage passes and lost memory does not come back.
    pub loses_memory: bool,
    pub room: Room,
}

/// How a machine fits in the memory that a host has to spare. A guest takes memory only as it
/// touches it, and none while it sleeps.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    Whole,
    Partly,
    Not,
}

impl Fit {
    const BEST: Self = Self { loses_memory: false, room: Room::Whole };

    pub fn of(memory_mib: u32, saved_on: Option<Platform>, host: &Summary) -> Self {
        let loses_memory = saved_on
            .is_some_and(|saved| host.platform.is_none_or(|host| saved.conflict(&host).is_some()));
        let room = match host.spare_mib {
            0 => Room::Not,
            spare_mib if spare_mib < memory_mib => Room::Partly,
            _ => Room::Whole,
        };
        Self { loses_memory, room }
    }
}

/// A host's pressure on its CPU, in percent.
pub(crate) fn cpu_of(host: &Summary) -> u8 {
    host.condition.map_or(0, |it| it.cpu)
}

/// Whether `host` is short of CPU, and much more so than one with this `other_cpu`.
pub(crate) fn is_much_busier(host: &Summary, other_cpu: u8) -> bool {
    cpu_of(host) >= (2 * PRESSURE_GAP).max(other_cpu + PRESSURE_GAP)
}

/// Lets the second of `hosts` go before the first if that is far busier. A lost zone's machines are all
/// placed on the same stale figures, so only two hosts are compared, and a gap that chance could make does
/// not count. A probe costs too little to matter.
pub(crate) fn less_busy_first(
    needs: Drivers,
    mut hosts: impl Iterator<Item = Member>,
) -> impl Iterator<Item = Member> {
    let mut two = [hosts.next(), None];
    if let [Some(first), second] = &mut two
        && needs != Drivers::NONE
        && is_much_busier(&first.summary, 0)
    {
        *second = hosts.next();
        let is_better = |it: &Summary| {
            it.condition.is_some() && is_much_busier(&first.summary, cpu_of(it) + PRESSURE_GAP)
        };
        if second.as_ref().is_some_and(|it| is_better(&it.summary)) {
            two.reverse();
        }
    }
    two.into_iter().flatten().chain(hosts)
}

/// Whether `host` is a machine's `owner`, or one that the owner could offer it to.
pub(crate) fn may_run(host: &Member, owner: Option<&HostName>) -> bool {
    owner == Some(&host.incarnation.host) || has_room(&host.summary) && !host.summary.draining
}

/// Whether memory that was saved on `platform` can be resumed by a living host that `may_take` the machine.
pub(crate) fn can_resume(
    gossip: &Gossip,
    settings: &Settings,
    platform: Option<Platform>,
    may_take: impl Fn(&Member) -> bool,
) -> bool {
    let is_able = |host: &Member| {
        let fit = Fit::of(settings.memory_mib, platform, &host.summary);
        host.status != Status::Dead && may_take(host) && !fit.loses_memory
    };
    platform.is_none() || gossip.members().iter().any(is_able)
}

pub(crate) fn has_room(summary: &Summary) -> bool {
    summary.machines < summary.slots
}

/// What the holders of the bucket's leases said of their slots.
pub(crate) struct Survey {
    pub began: Instant,
    /// The hosts with a slot to give.
    pub vacancies: Vec<(Incarnation, Drivers)>,
    /// Whether every host answered.
    pub is_whole: bool,
}
