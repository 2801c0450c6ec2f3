//! A host that returns to find a machine taken hands its guest over. The oracle checks that each such checkpoint
//! has all that the guest had, and that no restore undoes what anybody has seen.

mod hard_cases;
mod taken_back;

use std::slice::from_ref;
use std::sync::Arc;

use futures::future::join_all;
use roost_fence::record::Machine;
use roost_node::{EventFilter, MachineInfo};
use roost_sim::{Ask, Fault, Host, NarrowLink, Queue, Setup, Symptom, Work, World, name};
use roost_types::{Epoch, EventKind, LogName, Name, Settings};

use crate::script::*;

/// A machine whose host is stopped while its guest has state that the bucket lacks.
struct Stopped {
    machine: Name,
    host: Arc<Host>,
    others: Vec<Arc<Host>>,
    fault: Fault,
}

fn record(world: &World, name: &Name) -> Machine {
    world
        .oracle()
        .tail(&LogName::machine(name))
        .and_then(|it| it.machine())
        .expect("it lives")
        .clone()
}

fn checkpoint_ids(world: &World, name: &Name) -> Vec<String> {
    record(world, name).checkpoints.into_iter().map(|it| it.id).collect()
}

async fn work(world: &World, name: &Name, works: &[Work]) {
    for &work in works {
        world.call(Ask::Request(work).of(name)).await.expect("it answers");
    }
}

async fn suspend(world: &World, name: &Name) {
    world.call(Ask::Suspend.of(name)).await.expect("it is saved");
}

/// Has the guest page from saved state, change some of it, and lose its host.
async fn stop_owner(world: &World, machine: &Name) -> Stopped {
    work(world, machine, &[Work::NewBulk]).await;
    suspend(world, machine).await;
    work(world, machine, &[Work::Disk, Work::Count]).await;
    stop_owner_now(world, machine).await
}

async fn stop_owner_now(world: &World, machine: &Name) -> Stopped {
    let (host, others) = owner_and_others(world, machine);
    let fault = world.pause(&host);
    await_lease_end(world, &host).await;
    Stopped { machine: machine.clone(), host, others, fault }
}

async fn stopped(world: &World) -> Stopped {
    stop_owner(world, &populate(world, "m", 1, 0).await[0]).await
}

impl Stopped {
    async fn ask(&self, world: &World, ask: Ask) {
        world.call_at(&self.others[0], ask.of(&self.machine)).await.expect("it is taken over");
    }

    async fn await_rescue(&self, world: &World) {
        await_unasked_rescue(world, &self.host, &self.machine).await;
    }

    /// Lets the host run again, and waits until its guest is kept. Returns whether that is restored too.
    async fn come_back(self, world: &World) -> bool {
        let before = world.oracle().counted("guests taken back");
        assert!(!world.oracle().unkept_guests().is_empty(), "nothing is at stake");
        drop(self.fault);
        world.demand_guests_kept().await;
        world.pass_ms(3000).await;
        world.oracle().counted("guests taken back") > before
    }
}

async fn status(host: &Host, name: &Name) -> MachineInfo {
    let (node, name) = (host.node().expect("it has started"), name.clone());
    let status = host.process.run(async move { node.machine((&name).into()).await });
    status.await.expect("the host lives").expect("all is well")
}

async fn events(host: &Host) -> Vec<EventKind> {
    let node = host.node().expect("it has started");
    let list =
        host.process.run(async move { node.events(EventFilter::default(), 99, false).await });
    list.await
        .expect("the host lives")
        .expect("all is well")
        .events
        .iter()
        .map(|it| it.kind)
        .collect()
}

fn like_linux() -> Setup {
    Setup { flushes_memory: true, ..hosts(3) }
}

#[test]
fn a_guest_that_nobody_has_missed_is_taken_back() {
    for (setup, idle_timeout_ms) in [(hosts(3), 0), (hosts(3), 60_000), (like_linux(), 0)] {
        scenario_times(3, setup, async |world| {
            let machine = &populate(world, "m", 1, idle_timeout_ms).await[0];
            let stopped = stop_owner(world, machine).await;
            stopped.await_rescue(world).await;
            world.pass_ms(10_000).await;
            let other = stopped.others[0].clone();
            assert!(status(&other, machine).await.went_back_unix_ms.is_some());
            assert!(stopped.come_back(world).await);

            let shown = status(&other, machine).await;
            assert_eq!(shown.superseded.as_deref(), Some("superseded-1"));
            assert_eq!((shown.epoch, shown.went_back_unix_ms), (Epoch(3), None));
            let told = events(&other).await;
            assert!(told.contains(&EventKind::SetAside) && told.contains(&EventKind::Restored));
            assert_eq!(world.guests().len(), usize::from(idle_timeout_ms == 0));
            world.settle(true).await;
        });
    }
}

#[test]
fn a_guest_whose_machine_has_been_seen_since_is_only_kept() {
    let asks = [
        Ask::Request(Work::Read),
        Ask::Wake,
        Ask::Suspend,
        Ask::Flush,
        Ask::Checkpoint,
        Ask::Reboot,
    ];
    for ask in asks {
        scenario_times(2, hosts(3), async |world| {
            let stopped = stopped(world).await;
            stopped.ask(world, ask.clone()).await;
            let (machine, other) = (stopped.machine.clone(), stopped.others[0].clone());
            assert!(!stopped.come_back(world).await, "{ask:?}");
            assert!(status(&other, &machine).await.went_back_unix_ms.is_some());

            let id = "superseded-1".to_owned();
            let fork = Ask::Fork { child: name("child"), checkpoint: Some(id.clone()) };
            let forked = world.call(fork.of(&machine)).await.expect("it is a checkpoint");
            assert_eq!(forked.memory_kept, Some(true));
            world.call(Ask::Restore(id).of(&machine)).await.expect("it is a checkpoint");
            world.settle(true).await;
        });
    }
}

#[test]
fn a_guest_is_kept_though_its_taker_has_replaced_and_collected_all_that_it_pages_from() {
    scenario_times(3, Setup { cache_pages: 64, ..hosts(3) }, async |world| {
        let stopped = stopped(world).await;
        let machine = stopped.machine.clone();
        for _ in 0..4 {
            stopped.ask(world, Ask::Request(Work::NewBulk)).await;
            stopped.ask(world, Ask::Reboot).await;
        }
        world.pass_ms(570_000).await;
        stopped.come_back(world).await;
        world.call(Ask::Restore("superseded-1".into()).of(&machine)).await.expect("it is whole");
        world.settle(true).await;
    });
}

#[test]
fn a_fork_keeps_what_its_superseded_guest_has_from_a_parent_that_is_deleted() {
    scenario_times(3, hosts(3), async |world| {
        let (parent, child) = (&populate(world, "m", 1, 0).await[0], name("child"));
        work(world, parent, &[Work::NewBulk]).await;
        let fork = Ask::Fork { child: child.clone(), checkpoint: None };
        world.call(fork.of(parent)).await.expect("all is well");
        world.call(Ask::Delete.of(parent)).await.expect("all is well");
        work(world, &child, &[Work::Count]).await;
        let stopped = stop_owner_now(world, &child).await;
        for _ in 0..4 {
            stopped.ask(world, Ask::Request(Work::NewBulk)).await;
            stopped.ask(world, Ask::Reboot).await;
        }
        world.pass_ms(300_000).await;
        stopped.come_back(world).await;
        world.call(Ask::Restore("superseded-1".into()).of(&child)).await.expect("it is whole");
        world.settle(true).await;
    });
}

#[test]
fn what_is_kept_for_a_host_that_never_returns_is_freed_though_its_machine_sleeps() {
    scenario_times(2, hosts(3), async |world| {
        let stopped = stopped(world).await;
        for ask in
            [Ask::Request(Work::NewBulk), Ask::Reboot, Ask::Request(Work::Count), Ask::Suspend]
        {
            stopped.ask(world, ask).await;
        }
        let is_freed = || record(world, &stopped.machine).awaited.is_empty();
        assert!(!world.until(seconds(600), is_freed).await);
        assert!(world.until(seconds(180), is_freed).await);
        drop(stopped.fault);
        world.settle(false).await;
        assert_eq!(world.oracle().counted("guests set aside"), 0);
    });
}

#[test]
fn a_dead_hosts_machine_that_nobody_asks_for_costs_no_further_write() {
    scenario_times(2, hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 100).await[0];
        world.pass_ms(3000).await;
        let host = owner_and_others(world, machine).0;
        world.kill(&host);
        await_unasked_rescue(world, &host, machine).await;
        let commits = world.oracle().counted("commits");
        world.pass_ms(900_000).await;
        assert_eq!(world.oracle().counted("commits"), commits);
    });
}

#[test]
fn nothing_is_kept_for_a_host_that_is_known_to_have_crashed() {
    scenario_times(2, hosts(3), async |world| {
        let machine = &populate(world, "m", 1, 0).await[0];
        let host = owner_and_others(world, machine).0;
        world.kill(&host);
        world.send_crash_monitor(&host).await;
        work(world, machine, &[Work::Count]).await;
        assert_eq!(record(world, machine).awaited, []);
    });
}

#[test]
fn a_machine_keeps_only_its_four_newest_superseded_guests() {
    scenario_times(1, hosts(3), async |world| {
        let (machine, mut ids) = (&populate(world, "m", 1, 0).await[0], Vec::new());
        for _ in 0..6 {
            ids.push(format!("superseded-{}", epoch(world, machine)));
            let stopped = stop_owner(world, machine).await;
            stopped.ask(world, Ask::Request(Work::Count)).await;
            stopped.come_back(world).await;
            world.pass_ms(30_000).await;
        }
        assert_eq!(checkpoint_ids(world, machine), ids[2..]);
        world.settle(false).await;
    });
}

#[test]
fn a_guest_is_taken_back_after_a_move_and_only_kept_after_a_second_failover() {
    for is_move in [true, false] {
        scenario_times(3, hosts(4), async |world| {
            let stopped = stopped(world).await;
            stopped.await_rescue(world).await;
            let taker = owner_and_others(world, &stopped.machine).0;
            match is_move {
                true => world.drain(&taker, true).await,
                false => assert!(world.kill(&taker)),
            }
            let has_left =
                || record(world, &stopped.machine).owner.is_some_and(|it| it.host != taker.name);
            assert!(world.until(seconds(40), has_left).await);
            assert_eq!(stopped.come_back(world).await, is_move);
            world.settle(true).await;
        });
    }
}

#[test]
fn the_guests_of_two_silent_owners_in_a_row_are_both_kept() {
    scenario_times(3, hosts(4), async |world| {
        let first = stopped(world).await;
        first.ask(world, Ask::Request(Work::Disk)).await;
        let (machine, second) =
            (first.machine.clone(), stop_owner_now(world, &first.machine).await);
        second.await_rescue(world).await;
        drop(first.fault);
        assert!(second.come_back(world).await);
        assert_eq!(world.oracle().counted("guests set aside"), 2);
        let now = record(world, &machine);
        assert_eq!(now.checkpoints.len(), 2);
        world.settle(true).await;
    });
}

#[test]
fn a_later_machine_of_the_same_name_gets_nothing_of_a_superseded_guest() {
    scenario_times(3, hosts(3), async |world| {
        let stopped = stopped(world).await;
        for ask in [Ask::Delete, create(0), Ask::Request(Work::Disk)] {
            stopped.ask(world, ask).await;
        }
        drop(stopped.fault);
        world.pass_ms(20_000).await;
        assert_eq!((world.guests().len(), world.oracle().counted("guests set aside")), (1, 0));
        assert!(world.terminate(&stopped.host).await);
        world.settle(true).await;
    });
}

#[test]
fn memory_is_handed_over_only_with_the_volume_that_it_goes_with() {
    // What the old guest did last, what the new one does, and whether the memory is then of use.
    let cases = [
        (Work::Volume, None, true),
        (Work::Volume, Some(Work::Volume), false),
        (Work::VolumeUnsynced, None, false),
        (Work::VolumeUnsynced, Some(Work::Volume), false),
    ];
    for (old, new, has_memory) in cases {
        scenario_times(2, hosts(3), async |world| {
            let machine = create_with_volume(world).await;
            work(world, &machine, &[Work::Disk, old]).await;
            let stopped = stop_owner_now(world, &machine).await;
            match new {
                Some(work) => stopped.ask(world, Ask::Request(work)).await,
                None => stopped.await_rescue(world).await,
            }
            world.pass_ms(2000).await;
            assert_eq!(stopped.come_back(world).await, has_memory);
            assert_eq!(
                record(world, &machine).checkpoints[0].snapshot.resume.is_some(),
                has_memory
            );
            world
                .call(Ask::Restore("superseded-1".into()).of(&machine))
                .await
                .expect("it is whole");
            work(world, &machine, &[Work::Volume]).await;
            world.settle(true).await;
        });
    }
}

/// L3480. The new owner has started no guest, so nothing but the old one has written to the volume.
#[test]
#[should_panic(expected = "its memory is lost")]
fn known_bug_a_guest_with_uncommitted_writes_to_its_volume_is_handed_over_with_its_memory() {
    scenario_times(2, hosts(3), async |world| {
        let machine = create_with_volume(world).await;
        work(world, &machine, &[Work::Disk, Work::VolumeUnsynced]).await;
        let stopped = stop_owner_now(world, &machine).await;
        stopped.await_rescue(world).await;
        world.pass_ms(2000).await;
        assert!(stopped.come_back(world).await, "its memory is lost");
    });
}

#[test]
fn a_sleep_that_was_not_yet_committed_is_set_aside_too() {
    for symptom in [Symptom::Refused, Symptom::AnswerLost, Symptom::SwallowedLogWrites] {
        scenario_times(3, hosts(3), async |world| {
            let machine = &populate(world, "m", 1, 200).await[0];
            let (host, others) = owner_and_others(world, machine);
            let faults = keep_from_bucket(world, &host, symptom);
            assert!(world.until(seconds(1), || world.guests().is_empty()).await);
            world.pass_ms(500).await;
            let stopped = world.pause(&host);
            await_lease_end(world, &host).await;
            count_at(world, &others[0], machine).await.expect("it is taken over");
            drop((faults, stopped));
            world.settle(true).await;
        });
    }
}

#[test]
fn the_root_disk_of_a_guest_that_hangs_is_kept_and_holds_up_no_other() {
    scenario_times(2, hosts(1), async |world| {
        let machines = populate(world, "m", 4, 0).await;
        let _others = [world.add_host(), world.add_host()];
        world.gather().await;
        let _hung = world.trouble(roost_sim::Trouble::Guest);
        world.guests()[0].hang();
        let stopped = stop_owner_now(world, &machines[0]).await;
        let stayed = owned_by(world, &machines, &stopped.host);
        join_all(stayed.iter().map(|it| count_at(world, &stopped.others[0], it))).await;
        drop(stopped.fault);
        let kept = || world.oracle().counted("guests set aside") as usize;
        assert!(world.until(seconds(10), || kept() >= stayed.len() - 1).await);
        assert!(world.until(seconds(130), || kept() == stayed.len()).await);
    });
}

/// A machine that has changed so many mebibytes of its memory, and has been taken from its stopped host.
async fn large_guest_is_taken(world: &World, mib: u32) -> Stopped {
    let settings = Settings { memory_mib: 256, idle_timeout_ms: 0, ..Settings::default() };
    world.call(Ask::Create { settings, is_named: true }.of(&name("m"))).await.expect("all is well");
    work(world, &name("m"), &[Work::FillMemory(mib), Work::NewBulk]).await;
    let stopped = stop_owner_now(world, &name("m")).await;
    stopped.ask(world, Ask::Request(Work::Disk)).await;
    stopped
}

#[test]
fn a_hand_over_that_is_cut_short_begins_again_with_whoever_owns_the_machine() {
    for fault in ["crash", "exit", "stop", "cut", "restore"] {
        scenario_times(1, Setup { cache_pages: 1 << 16, ..hosts(4) }, async |world| {
            let Stopped { machine, host, fault: stop, .. } = large_guest_is_taken(world, 80).await;
            let taker = owner_and_others(world, &machine).0;
            let own =
                world.call_at(&taker, Ask::Checkpoint.of(&machine)).await.expect("all is well");
            let narrow = world.narrow_link(&taker, NarrowLink::new(16 << 10, Queue::InTurns));
            drop(stop);
            let has_begun = || {
                record(world, &machine).awaited.iter().any(|it| it.arrived.memory.live_bytes() > 0)
            };
            assert!(world.until(seconds(20), has_begun).await, "{fault}");
            match fault {
                "crash" => assert!(world.kill(&taker)),
                "exit" => assert!(world.terminate(&taker).await),
                "restore" => drop(
                    world
                        .call(Ask::Restore(own.checkpoint.expect("it is made")).of(&machine))
                        .await,
                ),
                _ => {
                    let _stop = (fault == "stop").then(|| world.pause(&host));
                    let _cut = split(world, from_ref(&host), from_ref(&taker));
                    world.pass_ms(15_000).await;
                }
            }
            drop(narrow);
            world.demand_guests_kept().await;
            world
                .call(Ask::Restore("superseded-1".into()).of(&machine))
                .await
                .expect("it is whole");
            world.settle(true).await;
        });
    }
}

#[test]
fn a_machine_answers_and_flushes_while_a_large_guest_arrives_on_a_narrow_link() {
    let setup = Setup { cache_pages: 1 << 16, has_large_guests: true, ..like_linux() };
    scenario_times(1, setup, async |world| {
        let Stopped { machine, fault, .. } = large_guest_is_taken(world, 200).await;
        let taker = owner_and_others(world, &machine).0;
        let _narrow = world.narrow_link(&taker, NarrowLink::new(2 << 10, Queue::InTurns));
        drop(fault);
        while world.oracle().counted("guests set aside") == 0 {
            let began = world.now();
            world.call_at(&taker, Ask::Request(Work::Disk).of(&machine)).await.expect("it answers");
            assert!(world.now() - began < seconds(1) && began < seconds(400));
            world.pass_ms(1000).await;
        }
    });
}

#[test]
fn a_host_that_is_told_to_exit_as_it_returns_hands_its_guest_over_first() {
    scenario(hosts(3), async |world| {
        let Stopped { machine, host, others, fault } = stopped(world).await;
        count_at(world, &others[0], &machine).await.expect("it is taken over");
        drop(fault);
        assert!(world.terminate(&host).await);
        assert_eq!(checkpoint_ids(world, &machine), ["superseded-1"]);
    });
}

#[test]
fn a_host_that_has_to_exit_with_its_guest_says_that_it_is_lost() {
    scenario_times(2, hosts(3), async |world| {
        let Stopped { machine, host, others, fault } = stopped(world).await;
        count_at(world, &others[0], &machine).await.expect("it is taken over");
        let _cut = split(world, from_ref(&host), &others);
        drop(fault);
        let node = host.node().expect("it has started");
        let outcome = host.process.run(async move { node.shut_down().await }).await;
        assert_eq!(outcome, Some(Err(roost_node::Unsaved::Taken(1))));
    });
}

#[test]
fn hundreds_of_guests_that_return_at_once_are_all_kept_within_seconds() {
    scenario_times(1, hosts(1), async |world| {
        let (machines, host) = (populate(world, "m", 400, 0).await, world.hosts().remove(0));
        let stopped = world.pause(&host);
        (0..3).for_each(|_| drop(world.add_host()));
        assert!(
            world.until(seconds(120), || !machines.iter().any(|it| is_on(world, it, &host))).await
        );
        drop(stopped);
        assert!(
            world.until(seconds(15), || world.oracle().counted("guests taken back") == 400).await
        );
        world.settle(false).await;
    });
}
