//! A host whose lease was ended keeps every machine that nobody else has claimed.
//!
//! The oracle carries all of a machine's state across a second claim, so `settle` reads it back.

use std::sync::Arc;

use futures::future::join_all;
use roost_node::{Access, Extras, RouteError};
use roost_sim::{Ask, BucketFault, Call, Host, Setup, Symptom, Work, World, name};
use roost_types::{Code, Epoch, LogName, Name, Update};

use crate::paused::leave_available;
use crate::script::*;

async fn stop_past_its_lease(world: &World, host: &Host) {
    let _stopped = world.pause(host);
    await_lease_end(world, host).await;
    world.executor.sleep(seconds(1)).await;
}

async fn await_epoch(world: &World, name: &Name, wanted: u64) {
    assert!(world.until(seconds(10), || epoch(world, name) >= Epoch(wanted)).await);
}

/// Holds up every call of `host` to the bucket, except those for its lease.
fn slow_commits(world: &World, host: &Host, ms: u64) -> roost_sim::Fault {
    world.break_bucket(BucketFault { spares_leases: true, ..bucket(Some(host), Symptom::Slow(ms)) })
}

/// Asks `host` for a commit that has no pages and a new row, and waits a second at most.
async fn change_settings(world: &World, host: &Host, name: &Name) {
    let (node, name) = (host.node().expect("it has started"), name.clone());
    let idle_timeout_ms = Some(3_600_000 + world.now().as_millis() as u64);
    let update = Update { idle_timeout_ms, ..Update::default() };
    let updating = async move { drop(node.update((&name).into(), update).await) };
    world.executor.within(seconds(1), host.process.run(updating)).await;
}

#[test]
fn a_machines_epochs_are_unbroken_by_moves_and_second_claims_and_by_nothing_else() {
    scenario(hosts(4), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let since = async || {
            let (host, name) = (owner_and_others(world, name).1.remove(0), name.clone());
            let node = host.node().expect("it has started");
            let status = host.process.run(async move { node.machine((&name).into()).await }).await;
            status.expect("the host lives").expect("all is well").unbroken_since
        };
        let first = epoch(world, name);
        let (owner, others) = owner_and_others(world, name);
        assert!(world.terminate(&owner).await);
        count_at(world, &others[0], name).await.expect("it has moved");
        let moved = epoch(world, name);
        stop_past_its_lease(world, &owner_and_others(world, name).0).await;
        await_epoch(world, name, moved.0 + 1).await;
        world.executor.sleep(seconds(5)).await;
        assert!(moved > first && since().await == Some(first));

        let checkpoint =
            world.call(Ask::Checkpoint.of(name)).await.expect("all is well").checkpoint;
        for ask in [Ask::Reboot, Ask::Restore(checkpoint.expect("it has an id"))] {
            let epoch = world.call(ask.of(name)).await.expect("all is well").epoch;
            assert_eq!(since().await, Some(epoch));
        }
        let (before, (owner, others)) = (epoch(world, name), owner_and_others(world, name));
        assert!(world.kill(&owner));
        refused_in_time_until_served(world, &others[0], name).await;
        assert!(since().await > Some(before));
    });
}

#[test]
fn only_the_machine_that_was_asked_for_elsewhere_is_lost() {
    scenario(hosts(3), async |world| {
        let with_volume = create_with_volume(world).await;
        for work in [Work::Volume, Work::Disk, Work::VolumeUnsynced] {
            world.call(Ask::Request(work).of(&with_volume)).await.expect("all is well");
        }
        let (host, others) = owner_and_others(world, &with_volume);
        let running = owned_by(world, &populate(world, "running", 30, 0).await, &host);
        let sleeping = owned_by(world, &populate(world, "sleeping", 30, 100).await, &host);
        world.executor.sleep(seconds(2)).await;

        let stopped = world.pause(&host);
        let (wanted, running) = running.split_first().expect("it owns some");
        let read = Ask::Request(Work::Read).of(wanted);
        world.call_at(&others[0], read).await.expect("it is taken over");
        world.executor.sleep(seconds(12)).await;
        drop(stopped);
        world.executor.sleep(seconds(5)).await;

        assert!(!is_on(world, wanted, &host));
        for name in running.iter().chain(&sleeping).chain([&with_volume]) {
            assert!(is_on(world, name, &host) && epoch(world, name) == Epoch(2), "{name}");
        }
        assert_eq!(world.oracle().counted("guests kept"), running.len() as u64 + 1);
        assert_eq!(world.oracle().counted("guests taken from a living host"), 1);
        let volume = world.oracle().tail(&LogName::volume(&name("v"))).map(|tail| tail.epoch);
        assert_eq!(volume, Some(Epoch(2)), "the volume is claimed again too");
        world.call(Ask::Request(Work::Volume).of(&with_volume)).await.expect("it has its volume");
        world.settle(true).await;
    });
}

#[test]
fn a_sleep_that_was_not_yet_committed_is_kept() {
    with_and_without_relays(8, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 200).await[0];
        let (host, _) = owner_and_others(world, name);
        let cut = world.break_bucket(bucket(Some(&host), Symptom::Refused));
        assert!(world.until(seconds(1), || world.guests().is_empty()).await);
        stop_past_its_lease(world, &host).await;
        drop(cut);
        await_epoch(world, name, 2).await;
        world.settle(false).await;
        assert_eq!(world.oracle().counted("boots"), 1);
    });
}

/// L52. A rescue that came to the host itself would do no harm, so it has several machines.
#[test]
fn a_sleep_whose_upload_outlasts_the_delay_of_a_rescue_is_kept() {
    scenario_times(3, hosts(3), async |world| {
        let names = populate(world, "m", 12, 0).await;
        let (host, _) = owner_and_others(world, &names[0]);
        for other in world.hosts().iter().filter(|it| it.name != host.name) {
            world.drain(other, true).await;
        }
        let has_all = || names.iter().all(|name| is_on(world, name, &host));
        assert!(world.until(seconds(30), has_all).await);
        for other in world.hosts() {
            world.drain(&other, false).await;
        }
        let held = world.break_bucket(bucket(Some(&host), Symptom::SwallowedLogWrites));
        stop_past_its_lease(world, &host).await;
        world.executor.sleep(seconds(30)).await;
        drop(held);
        world.executor.sleep(seconds(15)).await;
        assert_eq!(world.oracle().counted("guests taken from a living host"), 0);
        world.settle(false).await;
    });
}

#[test]
fn the_new_lease_may_end_while_the_second_claim_is_on_its_way() {
    scenario_times(32, hosts(3), async |world| {
        let name = &create_with_volume(world).await;
        world.call(Ask::Request(Work::VolumeUnsynced).of(name)).await.expect("all is well");
        let (host, _) = owner_and_others(world, name);
        let first = incarnation(&host);
        stop_past_its_lease(world, &host).await;
        let slow = slow_commits(world, &host, 300);
        assert!(world.until(seconds(5), || incarnation(&host) != first).await);
        world.executor.sleep(world.chance.millis(0..1000)).await;
        stop_past_its_lease(world, &host).await;
        drop(slow);
        world.executor.sleep(seconds(5)).await;
        count(world, name).await.expect("it has been claimed again");
        assert!(is_on(world, name, &host));
        world.settle(false).await;
        assert_eq!(world.oracle().counted("boots"), 1);
        assert_eq!(world.oracle().counted("resumes"), 0);
    });
}

#[test]
fn a_machine_that_was_deleted_and_collected_meanwhile_stays_deleted() {
    scenario(hosts(3), async |world| {
        let name = &create_with_volume(world).await;
        for ask in [Ask::Request(Work::Volume), Ask::Suspend, Ask::Request(Work::Disk)] {
            world.call(ask.of(name)).await.expect("all is well");
        }
        let (host, others) = owner_and_others(world, name);
        // The host hears nothing of the delete, and so only the bucket can refuse its claim.
        let cut = split(world, std::slice::from_ref(&host), &others);
        let stopped = world.pause(&host);
        while world.call_at(&others[0], Ask::Delete.of(name)).await.is_err() {}
        world.executor.sleep(seconds(20)).await;
        others.iter().for_each(|other| assert!(world.kill(other)));
        drop((stopped, cut));
        assert!(world.until(seconds(60), || world.guests().is_empty()).await);
        assert_eq!(world.oracle().counted("guests kept"), 0);
        world.settle(true).await;
    });
}

#[test]
fn a_guest_that_was_stopped_for_over_a_minute_answers_only_after_a_flush() {
    scenario(Setup { slots: 1, is_crowded: true, ..hosts(2) }, async |world| {
        // The other host is full, so it cannot take the machine however long it waits.
        let name = &populate(world, "m", 2, 0).await[0];
        let (host, _) = owner_and_others(world, name);
        let stopped = world.pause(&host);
        world.executor.sleep(seconds(70)).await;
        drop(stopped);
        let reply = count_at(world, &host, name).await.expect("it is claimed again");
        assert_eq!((reply.epoch, world.oracle().counted("guests kept")), (Epoch(2), 1));
        world.settle(false).await;
    });
}

#[test]
fn a_host_that_is_told_to_leave_as_it_finds_its_lease_ended_saves_its_guests() {
    scenario(hosts(3), async |world| {
        let names = populate(world, "m", 12, 0).await;
        let (host, _) = owner_and_others(world, &names[0]);
        stop_past_its_lease(world, &host).await;
        world.executor.sleep(world.chance.millis(0..200)).await;
        assert!(world.terminate(&host).await);
        world.settle(false).await;
        assert_eq!(world.oracle().counted("boots"), 12);
    });
}

#[test]
fn a_leaving_host_whose_last_sleep_is_fenced_hands_it_over() {
    with_and_without_relays(8, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        // A host that cannot even read the bucket stops no guest.
        let unsaved = world.break_bucket(bucket(Some(&host), Symptom::NoLogWrites));
        let node = host.node().expect("it is up");
        let leaving = host.process.run(async move { node.shut_down().await });
        let (outcome, ()) = futures::join!(leaving, async {
            assert!(world.until(seconds(5), || world.guests().is_empty()).await);
            let away = keep_from_bucket(world, &host, Symptom::Refused);
            await_lease_end(world, &host).await;
            count_at(world, &others[0], name).await.expect("another host takes it");
            drop((away, unsaved));
        });
        assert_eq!(outcome, Some(Ok(())));
        assert_eq!(world.oracle().counted("guests set aside"), 1);
    });
}

#[test]
fn a_leaving_host_that_loses_its_lease_while_it_waits_for_the_bucket_hands_its_guest_over() {
    with_and_without_relays(8, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        let away = keep_from_bucket(world, &host, Symptom::Refused);
        let node = host.node().expect("it is up");
        let leaving = host.process.run(async move { node.shut_down().await });
        let (outcome, ()) = futures::join!(leaving, async {
            await_lease_end(world, &host).await;
            count_at(world, &others[0], name).await.expect("another host takes it");
            drop(away);
        });
        assert_eq!(outcome, Some(Ok(())));
        assert_eq!(world.oracle().counted("guests set aside"), 1);
    });
}

/// The host can read its own second claim in the bucket before the claim is acknowledged. It once
/// took that for another host's, and resigned without saving the guest.
#[test]
fn a_host_that_resigns_while_it_claims_its_machines_again_saves_every_guest() {
    scenario_times(16, hosts(3), async |world| {
        let names = populate(world, "m", 60, 0).await;
        let (host, others) = owner_and_others(world, &names[0]);
        stop_past_its_lease(world, &host).await;
        let _cut = split(world, std::slice::from_ref(&host), &others);
        let slow = slow_commits(world, &host, 9000);
        world.executor.sleep(seconds(12)).await;
        drop(slow);
        let has_resigned = || world.oracle().counted("leases resigned") == 1;
        assert!(world.until(seconds(20), has_resigned).await);
        world.pass_ms(2000).await;
        for name in &names {
            count_at(world, &others[0], name).await.expect("it is on the larger side");
        }
        assert_eq!(world.oracle().counted("boots"), 60);
    });
}

/// Asks for `names` at 75 requests a second, with Zipf 1.0, for `length_s` seconds.
async fn skewed_traffic(world: &World, entries: &[Arc<Host>], names: &[Name], length_s: u64) {
    let ask = async |_| {
        world.executor.sleep(world.chance.millis(0..1000 * length_s)).await;
        let exponent = world.chance.within(0..1000) as f64 / 1000.0;
        let rank = ((names.len() + 1) as f64).powf(exponent) as usize - 1;
        let entry = &entries[world.chance.within(0..entries.len() as u64) as usize];
        drop(count_at(world, entry, &names[rank]).await);
    };
    join_all((0..75 * length_s).map(ask)).await;
}

/// With `--nocapture` this prints the figures of `journal/decisions/second-claim.md`.
#[test]
fn a_host_that_is_stopped_under_load_keeps_the_guests_that_nobody_asks_for() {
    for (idle_timeout_ms, stopped_s) in [(0, 6), (0, 15), (2500, 6), (2500, 15)] {
        scenario_times(1, hosts(4), async |world| {
            let (host, others) = (world.hosts().remove(0), world.hosts().split_off(1));
            let names = owned_by(world, &populate(world, "m", 1800, idle_timeout_ms).await, &host);
            let stop = async {
                world.executor.sleep(seconds(5)).await;
                let _stopped = world.pause(&host);
                world.executor.sleep(seconds(stopped_s)).await;
            };
            futures::join!(skewed_traffic(world, &others, &names, stopped_s + 20), stop);
            let [running, asleep, taken] =
                ["guests kept", "sleeping machines kept", "guests taken from a living host"]
                    .map(|what| world.oracle().counted(what));
            println!(
                "idle after {idle_timeout_ms} ms, stopped for {stopped_s} s: of {} machines, \
                 {running} were kept running and {asleep} asleep; {taken} guests were lost",
                names.len()
            );
            assert!(running + asleep > names.len() as u64 / 4);
        });
    }
}

/// The other host's claim lands on a key that has been collected, and its listings may miss every
/// entry after that, since the owner goes on committing and deleting.
#[test]
fn a_late_claim_with_slow_listings_does_not_make_a_second_owner() {
    scenario(hosts(2), async |world| {
        let name = &name("m");
        world.call(create(0).of(name)).await.expect("all is well");
        let (host, others) = owner_and_others(world, name);
        let held_up = world.break_bucket(bucket(Some(&others[0]), Symptom::NoLogWrites));
        let stopped = world.pause(&host);
        await_lease_end(world, &host).await;
        count_at(world, &others[0], name).await.expect_err("its claim is held up");
        drop(stopped);
        await_epoch(world, name, 2).await;
        let commit_for = async |length| {
            let until = world.now() + length;
            while world.now() < until {
                change_settings(world, &host, name).await;
                world.pass_ms(500).await;
            }
        };
        commit_for(seconds(100)).await;
        let slow = world.break_bucket(bucket(Some(&others[0]), Symptom::SlowLogListings(5000)));
        drop(held_up);
        commit_for(seconds(100)).await;
        drop(slow);
        count_at(world, &others[0], name).await.expect("it is sent on");
        assert!(is_on(world, name, &host));
        world.settle(false).await;
    });
}

#[test]
fn a_host_does_not_take_the_row_of_its_own_commit_for_a_takeover() {
    scenario(hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        let tail = || world.oracle().tail(&LogName::machine(name)).expect("it lives").position;
        let before = tail();

        // The commit lands, and the host does not hear so until after its lease has ended.
        let unanswered = bucket(Some(&host), Symptom::AnswerLost);
        let unanswered = world.break_bucket(BucketFault { spares_leases: true, ..unanswered });
        change_settings(world, &host, name).await;
        assert!(tail() > before);
        let stopped = world.pause(&host);
        await_lease_end(world, &host).await;
        drop(world.call_at(&others[0], Ask::Status.of(name)).await);
        world.pass_ms(3000).await;
        drop(stopped);
        world.pass_ms(3000).await;
        drop(unanswered);

        await_epoch(world, name, 2).await;
        assert_eq!(world.oracle().counted("guests kept"), 1);
        world.settle(false).await;
    });
}

#[test]
fn a_host_does_not_take_the_row_of_a_second_claim_that_is_in_doubt_for_a_takeover() {
    scenario(hosts(1), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        // Some of these rank ahead of its owner, which would send its requests there.
        (0..6).for_each(|_| drop(world.add_host()));
        world.gather().await;
        let (host, others) = owner_and_others(world, name);
        // A save that its host began at the lapse would be in doubt too, and so hold up the claim.
        world.call(Ask::Checkpoint.of(name)).await.expect("all is well");

        let lose_lease = async || {
            let (stopped, lost) = (world.pause(&host), incarnation(&host));
            await_lease_end(world, &host).await;
            drop(stopped);
            assert!(world.until(seconds(20), || incarnation(&host) != lost).await);
        };
        let hold_writes = || world.break_bucket(bucket(Some(&host), Symptom::NoLogWrites));

        // The claim lands, and the host does not hear so until its next lease has ended too.
        let held = hold_writes();
        lose_lease().await;
        let unanswered = bucket(Some(&host), Symptom::AnswerLost);
        let unanswered = world.break_bucket(BucketFault { spares_leases: true, ..unanswered });
        drop(held);
        await_epoch(world, name, 2).await;
        let held = hold_writes();
        world.pass_ms(1000).await;
        drop(unanswered);
        lose_lease().await;
        drop(world.call_at(&others[0], Ask::Status.of(name)).await);
        world.pass_ms(3000).await;
        count_at(world, &host, name).await.expect_err("it went to a host that took the machine");
        drop(held);
        await_epoch(world, name, 3).await;
        assert_eq!(world.oracle().counted("guests kept"), 2);
    });
}

#[test]
fn a_host_that_never_heard_from_the_owner_leaves_it_the_same_time_to_return() {
    scenario(hosts(2), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        let (stopped, until) = (world.pause(&host), world.now() + seconds(19));
        world.kill(&others[0]);
        world.restart(&others[0]);
        assert!(!world.until(until - world.now(), || !is_on(world, name, &host)).await);
        drop(stopped);
        await_epoch(world, name, 2).await;
        assert_eq!(world.oracle().counted("guests kept"), 1);
    });
}

/// Whether a stopped host keeps its machine through the call that `refused` makes, which is given
/// that machine's epoch.
fn keeps_its_machine_through(refused: impl Fn(&Name, Epoch) -> Call) {
    scenario_times(2, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        let stopped = world.pause(&host);
        await_lease_end(world, &host).await;
        let outcome = world.call_at(&others[0], refused(name, epoch(world, name))).await;
        assert!(matches!(
            code(&outcome),
            Some(Code::EpochMismatch | Code::NotFound | Code::NameTaken)
        ));
        drop(stopped);
        world.pass_ms(3000).await;
        assert_eq!(world.oracle().counted("guests kept"), 1, "a refused call took the machine");
    });
}

#[test]
fn a_call_that_is_refused_does_not_take_a_stopped_hosts_machine() {
    keeps_its_machine_through(|it, _| Call { if_epoch: Some(Epoch(999)), ..Ask::Delete.of(it) });
    let unknown = || "unknown".to_owned();
    keeps_its_machine_through(|it, _| Ask::Restore(unknown()).of(it));
    keeps_its_machine_through(|it, _| Ask::DropCheckpoint(unknown()).of(it));
    let checkpoint = Some(unknown());
    let fork = Ask::Fork { child: "child".parse().expect("it is a name"), checkpoint };
    keeps_its_machine_through(|it, _| fork.clone().of(it));
}

#[test]
fn a_fork_under_a_name_that_is_taken_does_not_take_a_stopped_hosts_machine() {
    keeps_its_machine_through(|it, _| Ask::Fork { child: it.clone(), checkpoint: None }.of(it));
}

#[test]
fn one_checkpoint_too_many_does_not_take_a_stopped_hosts_machine() {
    scenario_times(1, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        let node = others[0].node().expect("it has started");
        for _ in 0..256 {
            world.call_at(&host, Ask::Checkpoint.of(name)).await.expect("it has room");
        }
        let stopped = world.pause(&host);
        await_lease_end(world, &host).await;
        let refusal = node.checkpoint(name.into(), None).await.expect_err("it has too many");
        assert_eq!(refusal.code, Code::Unprocessable);
        drop(stopped);
        world.pass_ms(3000).await;
        assert_eq!(world.oracle().counted("guests kept"), 1, "a refused call took the machine");
    });
}

/// Demands that `call` gets `expected` from another host while the owner of `name` is stopped, and
/// that the owner keeps its guest.
async fn is_kept_through(
    world: &World,
    name: &Name,
    expected: Code,
    call: impl AsyncFnOnce(&Arc<Host>) -> Option<Code>,
) {
    let (host, others) = owner_and_others(world, name);
    let stopped = world.pause(&host);
    await_lease_end(world, &host).await;
    world.pass_ms(1000).await;
    let refusal = call(&others[0]).await;
    drop(stopped);
    world.pass_ms(3000).await;
    assert_eq!(world.oracle().counted("guests kept"), 1, "a refused call took the machine");
    assert_eq!(refusal, Some(expected));
}

#[test]
fn a_call_that_names_the_orphans_last_epoch_does_not_take_a_stopped_hosts_machine() {
    let fork = Ask::Fork { child: name("child"), checkpoint: None };
    for ask in [Ask::Flush, Ask::Wake, Ask::Reboot, Ask::Delete, fork] {
        scenario_times(2, hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let call = Call { if_epoch: Some(Epoch(1)), ..ask.clone().of(name) };
            let refused = async |at: &Arc<Host>| code(&world.call_at(at, call.clone()).await);
            is_kept_through(world, name, Code::Unavailable, refused).await;
            assert_eq!(code(&world.call(call).await), Some(Code::EpochMismatch));
        });
    }
}

#[test]
fn a_call_for_a_dead_hosts_epoch_gets_409_once_the_machine_has_been_rescued() {
    scenario_times(2, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let (began, call) = (world.now(), Call { if_epoch: Some(Epoch(1)), ..Ask::Flush.of(name) });
        world.kill(&owner_and_others(world, name).0);
        while code(&world.call(call.clone()).await) != Some(Code::EpochMismatch) {
            assert!(world.now() - began < seconds(30));
            world.pass_ms(500).await;
        }
    });
}

/// One is for a port that no probe has, and the other may not wake its machine.
#[test]
fn a_request_that_cannot_reach_the_guest_does_not_take_a_stopped_hosts_machine() {
    for (port, wakes) in [(Some(22), true), (None, false)] {
        scenario_times(2, hosts(3), async |world| {
            let name = &populate(world, "m", 1, 600_000).await[0];
            let refused = async |at: &Arc<Host>| {
                let node = at.node().expect("it has started");
                match node
                    .admit(name, Access { port, wakes, ..Access::of_operator(node.deadline()) })
                    .await
                {
                    Err(RouteError::Failed(error)) => Some(error.code),
                    _ => None,
                }
            };
            is_kept_through(world, name, Code::Unavailable, refused).await;
        });
    }
}

#[test]
fn a_wake_that_finds_no_memory_does_not_take_a_stopped_hosts_machine() {
    for ask in [Ask::Request(Work::Count), Ask::Wake] {
        scenario_times(2, hosts(3), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let _short = world.trouble(roost_sim::Trouble::Guest);
            owner_and_others(world, name).1.iter().for_each(|it| leave_available(world, it, 500));
            let refused =
                async |at: &Arc<Host>| code(&world.call_at(at, ask.clone().of(name)).await);
            is_kept_through(world, name, Code::Overloaded, refused).await;
        });
    }
}

/// The takeover makes several reads in a row, which together outlast the call.
#[test]
fn a_call_whose_time_is_up_does_not_take_a_stopped_hosts_machine() {
    for ask in [Ask::Request(Work::Count), Ask::Wake, Ask::Delete] {
        scenario_times(2, hosts(2), async |world| {
            let name = &populate(world, "m", 1, 0).await[0];
            let refused = async |at: &Arc<Host>| {
                let slow = bucket(Some(at), Symptom::Delayed(3500, 0));
                let slow = world.break_bucket(BucketFault { spares_leases: true, ..slow });
                let outcome = world.call_at(at, ask.clone().of(name)).await;
                drop(slow);
                world.pass_ms(4000).await;
                code(&outcome)
            };
            is_kept_through(world, name, Code::Unavailable, refused).await;
        });
    }
}

#[test]
fn a_fork_whose_environment_is_too_large_does_not_take_a_stopped_hosts_machine() {
    scenario_times(2, hosts(3), async |world| {
        let name = &populate(world, "m", 1, 0).await[0];
        let environment = [("KEY".to_owned(), "x".repeat(1 << 20))].into();
        let extras = Extras { environment, ..Extras::default() };
        let refused = async |at: &Arc<Host>| {
            let node = at.node().expect("it has started");
            node.fork_with(name.into(), None, None, &extras, None).await.err().map(|it| it.code)
        };
        is_kept_through(world, name, Code::TooLarge, refused).await;
    });
}

#[test]
fn a_fork_under_a_name_that_the_replica_lacks_does_not_take_a_stopped_hosts_machine() {
    scenario_times(2, Setup { hiccup_percent: 0, ..hosts(4) }, async |world| {
        let (child, name) = (name("child"), &populate(world, "m", 1, 0).await[0]);
        let others = owner_and_others(world, name).1;
        let refused = async |at: &Arc<Host>| {
            // The child must not be placed on the host that is to know nothing of it.
            world.drain(at, true).await;
            world.pass_ms(1000).await;
            let cut = split(world, &others[..1], &others[1..]);
            world.call_at(&others[1], create(0).of(&child)).await.expect("it is free");
            drop(cut);
            assert!(!at.node().expect("it has started").has_heard_of(&child));
            let fork = Ask::Fork { child: child.clone(), checkpoint: None };
            code(&world.call_at(at, fork.of(name)).await)
        };
        is_kept_through(world, name, Code::NameTaken, refused).await;
    });
}

/// It cannot get 507 yet, since the slot that its parent would take is still free.
#[test]
fn a_fork_that_finds_no_slot_for_its_child_does_not_take_a_stopped_hosts_machine() {
    scenario_times(4, Setup { slots: 1, ..hosts(2) }, async |world| {
        let fork = Ask::Fork { child: name("child"), checkpoint: None };
        let name = &populate(world, "m", 1, 0).await[0];
        let refused = async |at: &Arc<Host>| {
            code(&Err(world.call_at(at, fork.of(name)).await.expect_err("there is one slot")))
        };
        is_kept_through(world, name, Code::Unavailable, refused).await;
    });
}

#[test]
fn a_fork_of_a_dead_hosts_machine_is_made_at_once_or_gets_507_after_the_rescue() {
    for (slots, expected, within_s) in [(2, None, 10), (1, Some(Code::FleetFull), 30)] {
        scenario_times(4, Setup { slots, is_crowded: slots == 1, ..hosts(2) }, async |world| {
            let fork = Ask::Fork { child: name("child"), checkpoint: None };
            let name = &populate(world, "m", 1, 0).await[0];
            let (began, (owner, others)) = (world.now(), owner_and_others(world, name));
            world.kill(&owner);
            await_lease_end(world, &owner).await;
            while code(&world.call_at(&others[0], fork.clone().of(name)).await) != expected {
                assert!(world.now() - began < seconds(within_s));
                world.pass_ms(500).await;
            }
        });
    }
}

#[test]
fn a_refused_fork_that_begins_before_a_host_is_missed_does_not_take_its_machine() {
    scenario_times(8, Setup { slots: 1, is_crowded: true, ..hosts(2) }, async |world| {
        let fork = Ask::Fork { child: name("child"), checkpoint: None };
        let name = &populate(world, "m", 1, 0).await[0];
        let (host, others) = owner_and_others(world, name);
        let stopped = world.pause(&host);
        world.call_at(&others[0], fork.of(name)).await.expect_err("there is one slot");
        drop(stopped);
        world.pass_ms(3000).await;
        assert_eq!(world.oracle().counted("guests kept"), 1, "a refused call took the machine");
    });
}
