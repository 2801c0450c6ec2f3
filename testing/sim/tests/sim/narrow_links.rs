//! Large guests on hosts whose links to the bucket are narrow: a root disk's writes are flushed in
//! a minute, a busy host keeps its lease, and a move refuses no request.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use roost_sim::{Ask, Fault, Host, NarrowLink, Queue, Setup, Symptom, Work, World, name};
use roost_types::{LogName, Name, Settings};

use crate::script::*;

/// Each schedule hashes and stores hundreds of mebibytes.
const SCHEDULES: u64 = 2;
/// How long a client waits for a call that moves much data.
const PATIENCE: Duration = seconds(200);

/// One host, with the cache of a real one and a bucket that answers a call in about `bucket_ms`.
fn one_host(bucket_ms: u64) -> Setup {
    Setup { bucket_ms, cache_pages: 1 << 18, ..hosts(1) }
}

/// As `roost bucket --max-mib-s`.
fn capped_at(mib_per_s: u64) -> NarrowLink {
    NarrowLink::new(mib_per_s << 10, Queue::InTurns)
}

fn the_host(world: &World) -> Arc<Host> {
    world.hosts().remove(0)
}

async fn create_large(world: &World, text: &str, memory_mib: u32, idle_timeout_ms: u64) -> Name {
    let settings = Settings { memory_mib, disk_mib: 128, idle_timeout_ms, ..Settings::default() };
    let create = Ask::Create { settings, is_named: true };
    world.call(create.of(&name(text))).await.expect("all is well");
    name(text)
}

async fn work(world: &World, machine: &Name, work: Work) {
    let entrance = world.entrance().expect("a host is up");
    let outcome = world.call_within(PATIENCE, &entrance, Ask::Request(work).of(machine)).await;
    outcome.unwrap_or_else(|failure| panic!("{work:?} of {machine} got {failure:?}"));
}

/// Makes a call whose answer the test does not wait for.
fn begin(world: &World, host: &Arc<Host>, ask: Ask, machine: &Name, patience: Duration) {
    let (caller, host, call) = (world.clone(), host.clone(), ask.of(machine));
    world.spawn(async move { drop(caller.call_within(patience, &host, call).await) });
}

/// Cuts the power of the only host 62 s from now, and demands that no write is lost. Another host
/// then reads every machine back, under the oracle's eyes.
async fn demand_writes_outlive_a_power_cut(world: &World, machines: &[Name]) {
    world.executor.sleep(seconds(62)).await;
    let is_unflushed = |machine: &&Name| world.oracle().unflushed_since(machine).is_some();
    let lost = machines.iter().filter(is_unflushed).count();
    assert!(lost == 0, "writes that were 62 s old were lost, by {lost} of {}", machines.len());
    world.kill(&the_host(world));
    world.add_host();
    for machine in machines {
        let give_up = world.now() + seconds(60);
        while let Err(failure) = world.call(Ask::Request(Work::ReadAll).of(machine)).await {
            assert!(world.now() < give_up, "{machine} did not come back: {failure:?}");
            world.pass_ms(200).await;
        }
    }
}

/// A machine writes 60 MiB over a wide link, which is as `afterwards` once it has been answered.
fn write_and_then_change_the_link(afterwards: Option<NarrowLink>) {
    scenario_times(SCHEDULES, one_host(2), async |world| {
        let machine = create_large(world, "m", 64, 0).await;
        work(world, &machine, Work::FillDisk(60)).await;
        let _narrow = afterwards.map(|link| world.narrow_link(&the_host(world), link));
        demand_writes_outlive_a_power_cut(world, &[machine]).await;
    });
}

#[test]
fn a_large_write_is_flushed_in_a_minute_over_a_wide_link() {
    write_and_then_change_the_link(None);
}

/// L26.
#[test]
fn a_large_write_is_flushed_in_a_minute_though_the_link_then_narrows() {
    write_and_then_change_the_link(Some(NarrowLink::new(1 << 10, Queue::LargeInOrder)));
}

/// L26.
#[test]
fn a_large_write_is_flushed_in_a_minute_over_a_narrow_link_that_was_idle() {
    scenario_times(SCHEDULES, one_host(20), async |world| {
        let _narrow = world.narrow_link(&the_host(world), capped_at(1));
        let machine = create_large(world, "m", 64, 0).await;
        work(world, &machine, Work::FillDisk(80)).await;
        demand_writes_outlive_a_power_cut(world, &[machine]).await;
    });
}

/// A machine with 200 MiB of new memory is asked for these `saves`, and then writes to its disk.
fn write_during(saves: &[Ask]) {
    scenario_times(SCHEDULES, one_host(20), async |world| {
        let host = the_host(world);
        let _narrow = world.narrow_link(&host, capped_at(2));
        let machine = create_large(world, "m", 256, 0).await;
        work(world, &machine, Work::FillMemory(200)).await;
        for save in saves {
            begin(world, &host, save.clone(), &machine, PATIENCE);
            world.executor.sleep(seconds(4)).await;
        }
        world.call(Ask::Request(Work::Disk).of(&machine)).await.expect("the write wakes it");
        demand_writes_outlive_a_power_cut(world, &[machine]).await;
    });
}

#[test]
fn a_write_is_flushed_in_a_minute_during_a_long_sleep() {
    write_during(&[Ask::Suspend]);
}

/// L45.
#[test]
fn a_write_is_flushed_in_a_minute_during_a_checkpoint_of_a_long_sleep() {
    write_during(&[Ask::Suspend, Ask::Checkpoint]);
}

/// Forty machines with 6 MiB of new memory each are left alone, and then write to their disks.
fn write_to_forty_machines(idle_timeout_ms: u64) {
    scenario_times(SCHEDULES, one_host(20), async |world| {
        let _narrow = world.narrow_link(&the_host(world), capped_at(2));
        let mut machines = Vec::new();
        for number in 0..40 {
            machines.push(create_large(world, &format!("m{number}"), 128, idle_timeout_ms).await);
        }
        join_all(machines.iter().map(|machine| work(world, machine, Work::FillMemory(6)))).await;
        world.executor.sleep(seconds(14)).await;
        join_all(machines.iter().map(|machine| work(world, machine, Work::Disk))).await;
        demand_writes_outlive_a_power_cut(world, &machines).await;
    });
}

#[test]
fn the_writes_of_many_machines_that_stay_awake_are_flushed_in_a_minute_over_a_narrow_link() {
    write_to_forty_machines(0);
}

/// L45.
#[test]
fn writes_are_flushed_in_a_minute_during_many_small_sleeps() {
    write_to_forty_machines(2000);
}

/// H35.
#[test]
fn a_save_whose_packs_vanish_is_refused_in_time_beside_a_neighbours_uploads() {
    scenario_times(SCHEDULES, one_host(2), async |world| {
        let (host, vole) = (the_host(world), create_large(world, "vole", 256, 0).await);
        let mole = create_large(world, "mole", 256, 0).await;
        work(world, &vole, Work::FillMemory(16)).await;
        let _unwell = world.trouble(roost_sim::Trouble::Bucket(None));
        *world.swallowed_log.lock() = Some(LogName::machine(&vole));
        let uploads = async {
            loop {
                work(world, &mole, Work::FillDisk(5)).await;
                drop(world.call(Ask::Flush.of(&mole)).await);
                world.pass_ms(1000).await;
            }
        };
        let began = world.now();
        let outcome = tokio::select! {
            biased;
            outcome = world.call_within(seconds(15), &host, Ask::Suspend.of(&vole)) => outcome,
            never = uploads => never,
        };
        let took = world.now() - began;
        assert!(took < seconds(11), "the suspend was answered late: {outcome:?} after {took:?}");
        assert!(code(&outcome).is_some_and(roost_types::Code::is_retryable), "{outcome:?}");
    });
}

/// A machine with so much new memory gets a request every 0.2 s, while its host gets SIGTERM.
fn terminate_under_requests(schedules: u64, new_memory_mib: u32) {
    scenario_times(schedules, Setup { hosts: 3, ..one_host(20) }, async |world| {
        let narrow = |host: &Arc<Host>| world.narrow_link(host, capped_at(8));
        let _narrow: Vec<Fault> = world.hosts().iter().map(narrow).collect();
        let machine = create_large(world, "m", 256, 0).await;
        work(world, &machine, Work::FillMemory(new_memory_mib)).await;
        let (owner, others) = owner_and_others(world, &machine);
        let mut leaving =
            std::pin::pin!(world.executor.within(seconds(120), world.terminate(&owner)));
        let (mut calls, mut outcomes) = (FuturesUnordered::new(), Vec::new());
        let mut next_at = world.now();
        loop {
            tokio::select! {
                biased;
                has_left = &mut leaving => break assert_eq!(has_left, Some(true)),
                Some(outcome) = calls.next() => outcomes.push(outcome),
                () = world.executor.sleep_until(next_at) => {
                    calls.push(count_at(world, &others[0], &machine));
                    next_at += Duration::from_millis(200);
                }
            }
        }
        outcomes.extend(calls.collect::<Vec<_>>().await);
        let refused: Vec<_> = outcomes.iter().filter(|outcome| outcome.is_err()).collect();
        let (count, all, first) = (refused.len(), outcomes.len(), refused.first());
        assert!(refused.is_empty(), "requests were refused: {count} of {all}, such as {first:?}");
        work(world, &machine, Work::ReadAll).await;
    });
}

#[test]
fn a_sigterm_refuses_no_request_while_a_little_memory_is_uploaded() {
    terminate_under_requests(SCHEDULES, 8);
}

/// P45.
#[test]
fn a_sigterm_refuses_no_request_while_much_memory_is_uploaded() {
    terminate_under_requests(SCHEDULES, 200);
}

/// P1223.
#[test]
fn a_sigterm_goes_on_copying_though_the_guest_has_rewritten_some_pages() {
    terminate_under_requests(40, 200);
}

/// In the middle of a large suspend, a host's link drops to `kib_per_s`, with calls in order of
/// arrival. A neighbour on that host is asked through `other_hosts` for 45 s, and must never boot
/// unless its host `is_cut_off` from them. Returns whether it has booted.
fn narrow_in_a_burst(setup: Setup, kib_per_s: u64, other_hosts: usize, is_cut_off: bool) -> bool {
    let has_ever_booted = Cell::new(false);
    scenario_times(SCHEDULES, setup, async |world| {
        let (host, big) = (the_host(world), create_large(world, "big", 1024, 0).await);
        let neighbour = create_large(world, "neighbour", 1024, 0).await;
        let others: Vec<_> = (0..other_hosts).map(|_| world.add_host()).collect();
        world.gather().await;
        count_at(world, &others[0], &neighbour).await.expect("all is well");
        work(world, &big, Work::FillMemory(200)).await;
        world.executor.sleep(seconds(3)).await;
        assert!(is_on(world, &big, &host) && is_on(world, &neighbour, &host));

        let link = NarrowLink { kib_per_s, queue: Queue::InOrder, burst_bytes: 40 << 20 };
        let (_narrow, boots) = (world.narrow_link(&host, link), world.oracle().counted("boots"));
        begin(world, &host, Ask::Suspend, &big, seconds(60));
        let is_narrow = || world.oracle().counted("calls that waited for a link") > 0;
        assert!(world.until(seconds(20), is_narrow).await, "the link did not turn narrow");
        let cut = is_cut_off.then(|| split(world, std::slice::from_ref(&host), &others));
        let end = world.now() + seconds(45);
        while world.now() < end {
            let read = |entry| world.call_at(entry, Ask::Request(Work::Read).of(&neighbour));
            let outcomes = join_all(others.iter().step_by(3).map(read)).await;
            assert!(outcomes.iter().all(is_served_or_retryable), "{outcomes:?}");
            let has_booted = world.oracle().counted("boots") > boots;
            assert!(is_cut_off || !has_booted, "the neighbour lost its memory");
            has_ever_booted.update(|it| it || has_booted);
            world.pass_ms(300).await;
        }
        count_at(world, &others[0], &neighbour).await.expect("some host serves it");
        drop(cut);
        world.demand_guests_kept().await;
    });
    has_ever_booted.get()
}

#[test]
fn a_host_keeps_its_lease_when_its_link_narrows_in_a_burst() {
    narrow_in_a_burst(one_host(50), 1536, 4, false);
}

/// H1.
#[test]
fn a_host_keeps_its_lease_when_its_link_all_but_stops_in_a_burst() {
    narrow_in_a_burst(one_host(50), 256, 2, false);
}

/// L1060. Such a host looks just like a dead one, and is replaced. It gives no wrong answer, and loses no guest.
#[test]
fn a_host_whose_link_narrows_while_it_is_cut_off_from_every_peer_hands_its_guests_over() {
    assert!(narrow_in_a_burst(one_host(50), 1536, 4, true), "it was not replaced");
}

/// L1221. What has been sent stays on the link, though its caller is told at once that it has failed.
#[test]
fn a_host_does_not_fill_its_link_with_repeats_of_packs_that_are_broken_off() {
    with_and_without_relays(6, one_host(20), async |world| {
        let (host, machine) = (the_host(world), create_large(world, "m", 64, 0).await);
        let other = world.add_host();
        world.gather().await;
        work(world, &machine, Work::FillMemory(40)).await;
        let _narrow = world.narrow_link(&host, NarrowLink::new(2 << 10, Queue::InOrder));
        begin(world, &host, Ask::Checkpoint, &machine, PATIENCE);
        world.pass_ms(world.chance.within(5000..9000)).await;
        let outage = world.break_bucket(bucket(None, Symptom::AnswerLost));
        world.pass_ms(8000).await;
        drop(outage);
        traffic(world, &[other], &[machine], seconds(20)).await;
        assert_eq!(leases_given_up(world), 0);
    });
}
