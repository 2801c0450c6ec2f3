//! Runs whole fleets of the state machines against each other, on every network of a few hosts.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::time::Duration;

use roost_fence::lease::{Group, Renewals};
use roost_types::{IncarnationId, Instant};

use super::Standing;
use super::cut_off::CutOff;
use super::pace::{Load, Pace, Peers, Room, Slowness, Waits};
use super::roll_call::{Message, Roll, RollCall, Turn};
use crate::tuning::standing::{
    MAX_CATCH_UP, MAX_RECOVERY, PACE_ROUNDS, ROUND, SHED_DELAY, SLOW_DELAY, STAY_ASIDE_FOR,
};

/// Long enough for the longest wait, and for a group to be forgotten.
const SETTLES_IN: u32 = 80;
const NOBODY: [usize; 0] = [];

#[derive(Clone)]
struct Host {
    roll_call: RollCall,
    cut_off: CutOff,
    lease: Option<Group>,
    pace: Pace,
    resignations: u32,
}

#[derive(Clone)]
struct Fleet {
    hosts: Vec<Host>,
    now: Instant,
    datagrams: usize,
    reads: usize,
}

fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], host as u16))
}

impl Fleet {
    /// A fleet that has been whole for a while. Lower numbers call the roll first.
    fn new(size: usize) -> Self {
        let roll: Roll =
            (0..size).map(|host| (address(host), IncarnationId(host as u64))).collect();
        let host = |number| {
            let mut roll_call = RollCall::new(address(number), IncarnationId(number as u64));
            roll_call.set_roll(IncarnationId(number as u64), roll.clone());
            let (cut_off, pace) = (CutOff::default(), Pace::Middling);
            Host { roll_call, cut_off, lease: None, pace, resignations: 0 }
        };
        let hosts = (0..size).map(host).collect();
        let mut fleet = Self { hosts, now: Instant::default(), datagrams: 0, reads: 0 };
        fleet.run(10, |_, _| true);
        (fleet.datagrams, fleet.reads) = (0, 0);
        fleet
    }

    /// Runs so many rounds, on a network that `carries` a datagram from one host to another or not.
    fn run(&mut self, rounds: u32, carries: impl Fn(usize, usize) -> bool) {
        for _ in 0..rounds {
            self.now = self.now + ROUND;
            (0..self.hosts.len()).for_each(|host| self.take_turn(host, &carries));
        }
    }

    fn take_turn(&mut self, me: usize, carries: &impl Fn(usize, usize) -> bool) {
        let host = &mut self.hosts[me];
        let was_cut_off = host.cut_off.standing() == Standing::CutOff;
        let turn = host.roll_call.tick(host.pace);
        host.cut_off.on_round(self.now, &host.roll_call);
        let (calls, group, is_news) = match turn {
            Turn::Follow => return host.lease = None,
            Turn::Wait => return,
            Turn::Call { calls, group, is_news } => (calls, group, is_news),
        };
        if is_news {
            host.lease = group;
        }
        let leases = host.cut_off.leases_to_read(&host.roll_call);
        self.datagrams += calls.len();
        for (to, call) in calls {
            let peer = usize::from(to.port());
            let pace = self.hosts[peer].pace;
            if carries(me, peer)
                && let Some((_, answer)) = self.hosts[peer].roll_call.receive(call, pace)
                && carries(peer, me)
            {
                self.hosts[me].roll_call.receive(answer, Pace::Middling);
            }
        }
        for holder in leases {
            let (group, host) = (self.hosts[holder.0 as usize].lease, &mut self.hosts[me]);
            host.cut_off.on_lease(self.now, &host.roll_call, holder, group);
            self.reads += 1;
        }
        let host = &mut self.hosts[me];
        host.resignations += u32::from(!was_cut_off && host.cut_off.standing() == Standing::CutOff);
    }

    fn those(&self, holds: impl Fn(&Host) -> bool) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&host| holds(&self.hosts[host])).collect()
    }

    fn have_resigned(&self) -> Vec<usize> {
        self.those(|host| host.resignations > 0)
    }

    fn stand_aside(&self) -> Vec<usize> {
        self.those(|host| host.cut_off.standing() != Standing::Good)
    }
}

/// There are 4,096 ways to cut the one-way links between four hosts.
#[test]
fn on_every_network_of_four_hosts_one_stays_none_resigns_twice_and_all_come_back() {
    let whole = Fleet::new(4);
    for links in (0..1_u32 << 16).filter(|links| links & 0x8421 == 0) {
        let carries = |from: usize, to: usize| links >> (4 * from + to) & 1 == 1;
        let joined = |a: usize, b: usize| a == b || carries(a, b) && carries(b, a);
        let group = |host| (0..4).filter(|&peer| joined(host, peer)).count();
        let mut fleet = whole.clone();
        fleet.run(SETTLES_IN, carries);
        let resigned = fleet.have_resigned();
        assert!(resigned.len() < 4 && fleet.stand_aside() == resigned, "{links:#x}");
        assert!(fleet.hosts.iter().all(|host| host.resignations <= 1), "{links:#x}");
        for host in resigned {
            let is_in_reach = |peer| (0..4).any(|relay| joined(host, relay) && joined(relay, peer));
            let is_outnumbered = (0..4).any(|peer| group(peer) > group(host) && !is_in_reach(peer));
            assert!(is_outnumbered, "host {host} resigned on {links:#x}");
        }
        fleet.run(12, |_, _| true);
        assert_eq!(fleet.stand_aside(), NOBODY, "{links:#x}");
    }
}

/// This has every tie, and the case in which each host is alone.
#[test]
fn in_every_partition_of_six_hosts_exactly_those_in_smaller_groups_resign() {
    let whole = Fleet::new(6);
    for number in 0..720 {
        // Host n is on one of the sides 0 to n, which gives every partition at least once.
        let side = |host: usize| number / (1..=host).product::<usize>() % (host + 1);
        let size = |host| (0..6).filter(|&peer| side(peer) == side(host)).count();
        let largest = (0..6).map(size).max().expect("there are hosts");
        let mut fleet = whole.clone();
        fleet.run(SETTLES_IN, |from, to| side(from) == side(to));
        let smaller: Vec<_> = (0..6).filter(|&host| size(host) < largest).collect();
        assert_eq!((fleet.have_resigned(), fleet.stand_aside()), (smaller.clone(), smaller));
    }
}

#[test]
fn a_whole_fleet_has_one_caller_and_reads_no_lease() {
    let mut fleet = Fleet::new(100);
    fleet.run(20, |_, _| true);
    assert_eq!((fleet.datagrams, fleet.reads), (20 * 99, 0));
}

#[test]
fn a_tenth_resigns_within_five_seconds_whether_or_not_it_has_the_caller() {
    for few in [0..10, 90..100] {
        let mut fleet = Fleet::new(100);
        fleet.run(10, |from, to| few.contains(&from) == few.contains(&to));
        assert_eq!(fleet.have_resigned(), Vec::from_iter(few));
    }
}

#[test]
fn hosts_that_are_cut_off_with_the_caller_resign_as_soon_as_it_does() {
    let mut fleet = Fleet::new(100);
    while fleet.have_resigned().is_empty() {
        fleet.run(1, |from, to| (from < 10) == (to < 10));
    }
    assert_eq!(fleet.have_resigned(), Vec::from_iter(0..10));
}

#[test]
fn an_even_split_grows_cheap_and_may_heal_for_one_host_after_another() {
    let mut fleet = Fleet::new(40);
    fleet.run(40, |from, to| from / 20 == to / 20);
    (fleet.datagrams, fleet.reads) = (0, 0);
    fleet.run(80, |from, to| from / 20 == to / 20);
    assert!(fleet.datagrams == 10 * 40 * 39 && fleet.reads <= 10 * 40 * 2);
    // Each host leaves its own side as it joins the other, so those left are outnumbered.
    for joined in 20..=40 {
        fleet.run(1, |from, to| (from < joined) == (to < joined));
    }
    fleet.run(SETTLES_IN, |_, _| true);
    assert_eq!(fleet.have_resigned(), NOBODY);
}

#[test]
fn a_dead_group_outnumbers_nobody() {
    let mut fleet = Fleet::new(3);
    fleet.run(10, |_, _| true);
    assert_eq!(fleet.hosts[0].lease.map(|group| group.size), Some(3));
    for _ in 0..SETTLES_IN {
        fleet.now = fleet.now + ROUND;
        fleet.take_turn(2, &|_, _| false);
        assert_eq!(fleet.stand_aside(), NOBODY);
    }
}

/// A host that resigns is off the roll until gossip has met its next incarnation.
#[test]
fn a_minority_does_not_become_a_majority_by_resigning() {
    let (mut fleet, carries) = (Fleet::new(9), |from, to| (from < 4) == (to < 4));
    fleet.run(12, carries);
    for host in [0, 1] {
        let rest = (0..9).filter(|it| !(2..4).contains(it));
        let roll = rest.map(|it| (address(it), IncarnationId(it as u64))).collect();
        fleet.hosts[host].roll_call.set_roll(IncarnationId(host as u64), roll);
    }
    for _ in 0..SETTLES_IN {
        fleet.run(1, carries);
        assert_eq!(fleet.stand_aside(), [0, 1, 2, 3]);
    }
}

#[test]
fn one_relay_will_do_in_a_small_fleet_but_not_in_a_large_one() {
    for (size, resigned) in [(5, vec![]), (40, vec![39])] {
        let (mut fleet, last) = (Fleet::new(size), size - 1);
        fleet.run(SETTLES_IN, |from, to| from.max(to) < last || from.min(to) == 1);
        assert_eq!(fleet.have_resigned(), resigned);
    }
}

#[test]
fn every_peer_soon_knows_that_a_host_is_resigning_or_has_stopped_even_if_it_calls_the_roll() {
    for slow in [0, 3] {
        let (mut fleet, incarnation) = (Fleet::new(5), IncarnationId(slow as u64));
        let peers: Vec<_> = (0..5).filter(|&host| host != slow).collect();
        let mut who_knows_of = |pace| {
            fleet.hosts[slow].pace = pace;
            fleet.run(2, |_, _| true);
            let mut hosts = fleet.those(|host| host.roll_call.resigning().contains(&incarnation));
            hosts.retain(|&host| host != slow);
            hosts
        };
        assert_eq!(who_knows_of(Pace::Resigning { machines: 1, incarnation }), peers);
        assert_eq!(who_knows_of(Pace::Middling), NOBODY);
    }
}

const LOAD: Load = Load { machines: 100, free_slots: Some(900) };
const SLOW: Duration = SLOW_DELAY.saturating_mul(2);

fn room(prompt: usize, free_slots: u32, slow: usize) -> Room {
    let slow = std::iter::repeat_n(Pace::Slow { machines: LOAD.machines }, slow);
    std::iter::repeat_n(Pace::Prompt { free_slots }, prompt).chain(slow).collect()
}

/// Runs one host of ten until it changes its mind, and says how long that took.
fn turns_after(host: &mut (Slowness, Instant), delay: Duration, room: Room) -> Option<Duration> {
    let (slowness, now) = host;
    let (began, stood_aside) = (*now, slowness.stands_aside());
    (0..1000).find_map(|_| {
        *now = *now + ROUND;
        slowness.record(Waits { delay, ..Waits::default() });
        slowness.on_round(*now, LOAD, Peers { room, fleet: 10, resigning: 0 }, 0);
        (slowness.stands_aside() != stood_aside).then(|| *now - began)
    })
}

#[test]
fn a_slow_host_resigns_only_to_a_prompt_majority_with_room_for_all_who_are_slow() {
    let resigns = |delay, room| turns_after(&mut Default::default(), delay, room).is_some();
    assert!(resigns(SLOW, room(6, 100, 4)));
    assert!(!resigns(SLOW_DELAY, room(9, 100, 0)));
    assert!(!resigns(SLOW, room(0, 100, 10)));
    assert!(!resigns(SLOW, room(5, 900, 5)));
    assert!(!resigns(SLOW, room(6, 50, 4)));
}

#[test]
fn a_host_that_is_slow_after_an_outage_is_given_as_long_again_to_catch_up() {
    for (lapse_s, catch_up) in [(10, Duration::from_secs(10)), (3600, MAX_CATCH_UP)] {
        let mut host: (Slowness, Instant) = Default::default();
        host.0.on_lapse(host.1, Duration::from_secs(lapse_s));
        assert_eq!(turns_after(&mut host, SLOW, room(9, 100, 1)), Some(catch_up + ROUND));
    }
}

/// P162.
#[test]
fn a_host_does_not_resign_because_a_slow_bucket_has_recovered_for_a_peer_first() {
    for (were_all_slow, wait) in [(false, ROUND), (true, MAX_RECOVERY)] {
        let mut host: (Slowness, Instant) = Default::default();
        host.0.set_renewals(Renewals::TooSlow);
        if were_all_slow {
            assert_eq!(turns_after(&mut host, Duration::ZERO, room(0, 0, 10)), None);
        }
        assert_eq!(turns_after(&mut host, Duration::ZERO, room(1, 900, 9)), Some(wait));
    }
}

#[test]
fn a_host_that_is_slow_again_and_again_stays_away_longer_unless_it_is_needed() {
    let (mut host, spare) = (Default::default(), room(9, 100, 1));
    for times in [1, 2, 4] {
        let took = turns_after(&mut host, SLOW, spare).expect("it resigns");
        assert!(took > ROUND * PACE_ROUNDS as u32 / 2, "one hiccup is not slowness");
        let away = turns_after(&mut host, Duration::ZERO, spare);
        assert_eq!(away, Some(*STAY_ASIDE_FOR.start() * times + ROUND));
    }
    turns_after(&mut host, SLOW, spare).expect("it resigns");
    assert_eq!(turns_after(&mut host, SLOW, spare), None);
    assert!(turns_after(&mut host, SLOW, room(9, 0, 1)) < Some(*STAY_ASIDE_FOR.start()));
    assert!(!host.0.stands_aside());
}

/// Runs `slow` hosts of 600 that became slow together, and gives how many are resigning in each round.
/// Each takes ten rounds over that, and the others hear of it two rounds late.
fn resigning_by_round(slow: usize, delay: Duration, seed: u64) -> Vec<u32> {
    let mut hosts = Vec::from_iter((0..slow).map(|_| (Slowness::default(), None)));
    let (mut now, mut counts) = (Instant::default(), vec![0, 0]);
    for round in 0..200 {
        now = now + ROUND;
        let left = hosts.iter().filter(|it| it.1.is_none_or(|began| round < began + 10)).count();
        let peers = Peers { room: room(400, 900, left), fleet: 600, resigning: counts[round] };
        for (number, (host, began)) in hosts.iter_mut().enumerate() {
            let lot =
                BuildHasherDefault::<DefaultHasher>::default().hash_one((seed, round, number));
            host.record(Waits { delay, ..Waits::default() });
            host.on_round(now, LOAD, peers, lot);
            *began = began.or(host.stands_aside().then_some(round));
        }
        let is_resigning = |it: &&(_, Option<usize>)| it.1.is_some_and(|began| round < began + 10);
        counts.push(hosts.iter().filter(is_resigning).count() as u32);
    }
    assert!(hosts.iter().all(|it| it.1.is_some()), "some never got a turn");
    counts
}

/// P2162.
#[test]
fn hosts_that_can_still_serve_resign_a_few_at_a_time() {
    let most = |slow, delay, seed| resigning_by_round(slow, delay, seed).into_iter().max();
    // Twelve may. The lots can overshoot that, but not twice over.
    assert!((0..20).all(|seed| most(100, SLOW, seed) <= Some(24)));
    // The hosts of one computer need not wait, and nor do those that have to refuse requests.
    assert_eq!((most(6, SLOW, 0), most(100, 2 * SHED_DELAY, 0)), (Some(6), Some(100)));
}

/// P2162.
#[test]
fn a_host_that_can_still_serve_stays_while_a_zone_is_lost_and_while_that_returns() {
    let resigns_after = |delay, lost_s| {
        let (mut host, mut now) = (Slowness::default(), Instant::default());
        while !host.stands_aside() {
            let is_lost = now > Instant::default() && now - Instant::default() < ROUND * 2 * lost_s;
            let fleet = if is_lost { 400 } else { 600 };
            now = now + ROUND;
            host.record(Waits { delay, ..Waits::default() });
            host.on_round(now, LOAD, Peers { room: room(399, 900, 1), fleet, resigning: 0 }, 0);
        }
        (now - Instant::default()).as_secs()
    };
    assert_eq!([resigns_after(SLOW, 0), resigns_after(SLOW, 60)], [4, 90]);
    assert!((150..200).contains(&resigns_after(SLOW, 3600)), "a smaller fleet becomes usual");
    assert_eq!(resigns_after(2 * SHED_DELAY, 60), 4);
}

#[test]
fn fixtures() {
    roost_fixtures::check_format::<Message>("roll-call", roost_fixtures::Kept::Sent);
}
