//! Following events while hosts leave, die and are cut off.

use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use roost_node::EventFilter;
use roost_sim::{Ask, Host, Symptom, World};
use roost_types::EventKind::{self, *};
use roost_types::{Event, HostName, Name};

use crate::script::*;

#[derive(Default)]
pub struct Heard {
    pub events: Vec<Arc<Event>>,
    gaps: Vec<HostName>,
    resume_unix_ms: u64,
}

impl Heard {
    /// A machine's events, in the order of their epochs and then in that in which they came.
    pub fn of(&self, machine: &Name) -> Vec<EventKind> {
        let mut own = Vec::from_iter(self.events.iter().filter(|it| it.machine == *machine));
        own.sort_by_key(|it| it.epoch);
        own.iter().map(|it| it.kind).collect()
    }
}

fn follow(host: &Host, since_unix_ms: u64) -> Arc<Mutex<Heard>> {
    let (node, heard) =
        (host.node().expect("it has started"), Arc::new(Mutex::new(Heard::default())));
    let noted = heard.clone();
    host.env.spawn(async move {
        let all = node.follow_events(EventFilter { since_unix_ms, ..EventFilter::default() }).await;
        let mut all = std::pin::pin!(all.expect("all is well"));
        while let Some(news) = all.next().await {
            let mut heard = noted.lock();
            heard.events.extend(news.events);
            heard.gaps.extend(news.gap);
            heard.resume_unix_ms = news.resume_unix_ms;
        }
    });
    heard
}

async fn ask(world: &World, machine: &Name, asks: impl IntoIterator<Item = Ask>) {
    for ask in asks {
        world.call(ask.of(machine)).await.expect("all is well");
    }
}

#[test]
fn a_machines_whole_life_is_told_once_and_only_a_crash_leaves_a_gap() {
    scenario_times(8, hosts(1), async |world| {
        let (vole, first) = (&populate(world, "vole", 1, 2000).await[0], world.hosts().remove(0));
        let entry = world.add_host();
        world.pass_ms(5000).await;
        world.drain(&entry, true).await;
        let (heard, second) = (follow(&entry, 0), world.add_host());
        world.pass_ms(5000).await;
        ask(world, vole, [Ask::Wake, Ask::Checkpoint, Ask::Suspend]).await;
        assert!(world.terminate(&first).await);
        count(world, vole).await.expect("all is well");
        world.pass_ms(30_000).await;
        assert_eq!(heard.lock().gaps, []);

        world.drain(&entry, false).await;
        world.kill(&second);
        refused_in_time_until_served(world, &entry, vole).await;
        ask(world, vole, [Ask::Reboot, Ask::Delete]).await;
        world.pass_ms(15_000).await;
        let (heard, at_first) = (heard.lock(), [Created, Woke, Slept, Woke, Checkpointed, Slept]);
        let later = [Moved, Woke, Slept, FailedOver, Woke, Rebooted, Slept, Deleted];
        assert_eq!(heard.of(vole), [&at_first[..], &later].concat());
        assert_eq!(heard.gaps.len(), 1);
    });
}

#[test]
fn the_events_of_a_host_that_was_cut_off_come_late_and_a_resumed_stream_has_them_too() {
    scenario_times(8, hosts(2), async |world| {
        let vole = &populate(world, "vole", 1, 2000).await[0];
        let (owner, others) = owner_and_others(world, vole);
        let heard = follow(&others[0], 0);
        world.pass_ms(60_000).await;
        let cut = split(world, std::slice::from_ref(&owner), &others);
        count_at(world, &owner, vole).await.expect("it has the bucket");
        world.pass_ms(60_000).await;
        assert_eq!(heard.lock().of(vole), [Created, Woke, Slept]);
        let resumed = follow(&others[0], heard.lock().resume_unix_ms);
        drop(cut);
        world.pass_ms(30_000).await;
        assert_eq!(heard.lock().of(vole), [Created, Woke, Slept, Woke, Slept]);
        assert_eq!(resumed.lock().of(vole), [Woke, Slept]);
        assert_eq!(heard.lock().gaps, []);
    });
}

/// P383. The longer cut outlasts the removal of the host's lease, after which gossip forgets the host.
#[test]
fn the_events_of_a_host_that_lost_its_lease_in_a_cut_come_when_it_is_back() {
    for (cut_ms, rejects) in [(25_000, false), (300_000, false), (25_000, true), (300_000, true)] {
        scenario_times(4, hosts(3), async |world| {
            *world.cuts_reject.lock() = rejects;
            let vole = &populate(world, "vole", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, vole);
            let heard = follow(&others[0], 0);
            world.pass_ms(20_000).await;
            let cut = split(world, std::slice::from_ref(&owner), &others);
            world.call_at(&owner, Ask::Delete.of(vole)).await.expect("it has the bucket");
            let lost = world.break_bucket(bucket(Some(&owner), Symptom::Swallowed));
            world.pass_ms(cut_ms).await;
            let resumed = follow(&others[1], heard.lock().resume_unix_ms);
            world.pass_ms(20_000).await;
            let resume_unix_ms = resumed.lock().resume_unix_ms;
            assert_eq!(missing_from_list(&others[0]).await, std::slice::from_ref(&owner.name));
            drop((cut, lost));
            world.pass_ms(30_000).await;
            let resumed_again = follow(&others[0], resume_unix_ms);
            world.pass_ms(10_000).await;
            assert_eq!(heard.lock().of(vole), [Created, Woke, Deleted]);
            assert!(
                [resumed, resumed_again].iter().all(|it| it.lock().of(vole).contains(&Deleted))
            );
            assert!(heard.lock().resume_unix_ms + 20_000 > world.unix_time_ms());
            assert_eq!(missing_from_list(&others[0]).await, []);
        });
    }
}

#[test]
fn the_events_of_a_host_that_resigned_in_a_cut_come_when_it_is_back() {
    scenario_times(8, hosts(3), async |world| {
        let vole = &populate(world, "vole", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, vole);
        let heard = follow(&others[0], 0);
        world.pass_ms(20_000).await;
        let cut = split(world, std::slice::from_ref(&owner), &others);
        world.call_at(&owner, Ask::Checkpoint.of(vole)).await.expect("it has the bucket");
        world.pass_ms(40_000).await;
        drop(cut);
        world.pass_ms(30_000).await;
        assert!(heard.lock().of(vole).contains(&Checkpointed));
    });
}

#[test]
fn a_host_that_has_exited_holds_up_no_stream_and_is_missing_from_no_list() {
    scenario_times(2, hosts(3), async |world| {
        let hosts = world.hosts();
        let heard = follow(&hosts[0], 0);
        world.pass_ms(3000).await;
        world.kill(&hosts[1]);
        world.send_crash_monitor(&hosts[1]).await;
        world.pass_ms(6000).await;
        assert_eq!(missing_from_list(&hosts[0]).await, []);
        world.pass_ms(60_000).await;
        assert!(heard.lock().resume_unix_ms + 20_000 > world.unix_time_ms());
    });
}

/// Nothing tells such a host from one that is cut off, and whose events may yet come.
#[test]
fn a_host_that_dies_with_its_monitor_holds_up_no_event_and_is_unreachable_for_an_hour() {
    scenario_times(2, hosts(3), async |world| {
        let hosts = world.hosts();
        let (heard, dead) = (follow(&hosts[0], 0), [hosts[1].name.clone()]);
        world.pass_ms(3000).await;
        world.kill(&hosts[1]);
        let killed_unix_ms = world.unix_time_ms();
        world.pass_ms(26_000).await;
        assert_eq!(missing_from_list(&hosts[0]).await, dead);
        assert_eq!(heard.lock().gaps, dead);

        let vole = &populate(world, "vole", 1, 0).await[0];
        world.pass_ms(3000).await;
        assert_eq!(heard.lock().of(vole), [Created, Woke]);
        world.pass_ms(60_000).await;
        assert_eq!(list(&hosts[0], vole).await, (vec![Created, Woke], dead.to_vec()));
        assert!(heard.lock().resume_unix_ms <= killed_unix_ms);

        world.pass_ms(3_600_000).await;
        assert_eq!(missing_from_list(&hosts[0]).await, []);
        assert!(heard.lock().resume_unix_ms + 20_000 > world.unix_time_ms());
        assert_eq!(heard.lock().gaps, dead);
    });
}

async fn missing_from_list(host: &Host) -> Vec<HostName> {
    let node = host.node().expect("it has started");
    let list = host.process.run(async move { node.events(EventFilter::default(), 9, true).await });
    let list = list.await.expect("the host lives").expect("all is well");
    list.unreachable
}

#[test]
fn a_checkpoint_that_is_repeated_while_it_is_uploaded_is_told_once() {
    scenario(hosts(1), async |world| {
        let (vole, host) = (&populate(world, "vole", 1, 0).await[0], world.hosts().remove(0));
        let heard = follow(&host, 0);
        let checkpoint = async |after_ms| {
            world.pass_ms(after_ms).await;
            count(world, vole).await.expect("all is well");
            let call = roost_sim::Call { key: Some("once".into()), ..Ask::Checkpoint.of(vole) };
            world.call(call).await.expect("all is well");
        };
        let outage = world.break_bucket(bucket(None, Symptom::Refused));
        let mend = async {
            world.pass_ms(1000).await;
            drop(outage);
        };
        futures::join!(checkpoint(0), checkpoint(300), mend);
        world.pass_ms(5000).await;
        assert_eq!(heard.lock().of(vole), [Created, Woke, Checkpointed]);
    });
}

/// What a list at `host` has of `machine`, and the hosts that it says it lacks.
async fn list(host: &Host, machine: &Name) -> (Vec<EventKind>, Vec<HostName>) {
    let node = host.node().expect("it has started");
    let list = host.process.run(async move { node.events(EventFilter::default(), 99, true).await });
    let list = list.await.expect("the host lives").expect("all is well");
    (Heard { events: list.events, ..Heard::default() }.of(machine), list.unreachable)
}

#[test]
fn a_list_or_a_resumed_stream_misses_nothing_silently_wherever_it_is_asked_for_during_a_cut() {
    let cuts = [(false, 25_000), (false, 300_000), (true, 25_000), (true, 300_000)];
    for reader in ["a peer", "a newcomer", "the host that is cut off"] {
        for (loses_bucket, cut_ms) in cuts {
            scenario_times(2, hosts(3), async |world| {
                let case = format!("{reader}, {loses_bucket}, {cut_ms}");
                let vole = &populate(world, "vole", 1, 0).await[0];
                let (owner, others) = owner_and_others(world, vole);
                let (heard, mut entry) = (follow(&others[0], 0), others[0].clone());
                world.pass_ms(20_000).await;
                let (alone, rest) = match reader {
                    "the host that is cut off" => {
                        (entry.clone(), vec![owner.clone(), others[1].clone()])
                    }
                    _ => (owner.clone(), others.clone()),
                };
                let mut faults = vec![split(world, std::slice::from_ref(&alone), &rest)];
                world.call_at(&owner, Ask::Delete.of(vole)).await.expect("it has the bucket");
                faults.extend(
                    loses_bucket
                        .then(|| world.break_bucket(bucket(Some(&alone), Symptom::Swallowed))),
                );
                world.pass_ms(cut_ms).await;
                if reader == "a newcomer" {
                    entry = world.add_host();
                    faults.push(split(world, &[alone], std::slice::from_ref(&entry)));
                    assert!(world.until(seconds(20), || entry.node().is_some()).await);
                    let receiver = crate::webhooks::Receiver::default();
                    entry.env.spawn(entry.node().expect("it has started").deliver_events(receiver));
                    world.pass_ms(3000).await;
                }
                let (listed, missing) = list(&entry, vole).await;
                assert!(listed.contains(&Deleted) || missing.contains(&owner.name), "{case}");
                let resumed = follow(&entry, heard.lock().resume_unix_ms);
                world.pass_ms(30_000).await;
                let resume_unix_ms = resumed.lock().resume_unix_ms;
                drop(faults);
                world.pass_ms(30_000).await;
                let resumed_again = follow(&others[1], resume_unix_ms);
                world.pass_ms(10_000).await;
                for stream in [resumed, resumed_again] {
                    assert!(stream.lock().of(vole).contains(&Deleted), "{case}");
                }
                assert_eq!(
                    list(&entry, vole).await,
                    (vec![Created, Woke, Deleted], vec![]),
                    "{case}"
                );
            });
        }
    }
}

#[test]
fn a_resumed_stream_is_told_once_of_a_host_that_went_while_nobody_followed() {
    for crashes in [true, false] {
        scenario_times(2, hosts(2), async |world| {
            let (hosts, heard) = (world.hosts(), follow(&world.hosts()[0], 0));
            world.pass_ms(20_000).await;
            let left_off_unix_ms = heard.lock().resume_unix_ms;
            assert!(if crashes { world.kill(&hosts[1]) } else { world.terminate(&hosts[1]).await });
            if crashes {
                world.send_crash_monitor(&hosts[1]).await;
            }
            world.pass_ms(300_000).await;
            let newcomer = crate::webhooks::add_host(world, &Default::default()).await;
            world.pass_ms(3000).await;
            for entry in [&hosts[0], &newcomer] {
                let resumed = follow(entry, left_off_unix_ms);
                world.pass_ms(20_000).await;
                assert_eq!(resumed.lock().gaps, std::slice::from_ref(&hosts[1].name));
                let resumed_again = follow(entry, resumed.lock().resume_unix_ms);
                world.pass_ms(20_000).await;
                assert_eq!(resumed_again.lock().gaps, []);
            }
        });
    }
}

#[test]
fn a_resumed_stream_is_told_of_hosts_that_no_other_has_outlived() {
    for (count, crashes) in [(1, true), (2, true), (2, false)] {
        scenario_times(3, hosts(count), async |world| {
            let (hosts, heard) = (world.hosts(), follow(&world.hosts()[0], 0));
            world.pass_ms(20_000).await;
            let left_off_unix_ms = heard.lock().resume_unix_ms;
            for host in &hosts {
                assert!(if crashes { world.kill(host) } else { world.terminate(host).await });
                world.send_crash_monitor(host).await;
            }
            hosts.iter().for_each(|it| drop(world.restart(it)));
            world.pass_ms(20_000).await;
            for entry in world.hosts() {
                let resumed = follow(&entry, left_off_unix_ms);
                world.pass_ms(20_000).await;
                resumed.lock().gaps.sort();
                assert_eq!(
                    resumed.lock().gaps,
                    Vec::from_iter(hosts.iter().map(|it| it.name.clone()))
                );
                let resumed_again = follow(&entry, resumed.lock().resume_unix_ms);
                world.pass_ms(20_000).await;
                assert_eq!(resumed_again.lock().gaps, []);
            }
        });
    }
}

/// L1350.
#[test]
fn a_change_is_told_if_it_landed_though_its_writer_was_superseded_before_it_heard() {
    let changes = [(Ask::Checkpoint, Checkpointed), (Ask::Reboot, Rebooted), (Ask::Suspend, Slept)];
    for ((change, kind), lands) in changes.iter().flat_map(|it| [(it, true), (it, false)]) {
        scenario_times(4, hosts(3).without_relays(), async |world| {
            let vole = &populate(world, "vole", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, vole);
            let heard = follow(&others[0], 0);
            world.pass_ms(60_000).await;
            let symptom = if lands { Symptom::Delayed(0, 60_000) } else { Symptom::Swallowed };
            let fault = world.break_bucket(bucket(Some(&owner), symptom));
            let cut = split(world, std::slice::from_ref(&owner), &others);
            world.call_at(&owner, change.clone().of(vole)).await.expect_err("no answer comes");
            refused_in_time_until_served(world, &others[0], vole).await;
            drop(cut);
            world.pass_ms(20_000).await;
            drop(fault);
            world.pass_ms(90_000).await;
            let heard = heard.lock();
            let told = heard.events.iter().filter(|it| it.kind == *kind && it.host == owner.name);
            let ids = std::collections::BTreeSet::from_iter(told.map(|it| it.id()));
            assert_eq!(ids.len(), usize::from(lands), "{kind:?}");
        });
    }
}
