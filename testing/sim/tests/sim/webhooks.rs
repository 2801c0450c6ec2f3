//! Delivering events to webhooks, while receivers fail and hosts are cut off.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;
use roost_node::{Courier, Node, WebhookSettings};
use roost_sim::{Ask, Host, World, name};
use roost_types::EventKind::*;
use roost_types::{Event, Name, Result};

use crate::events::Heard;
use crate::script::*;

/// Takes every event but those of the machines whose names are in the webhook's URL.
#[derive(Clone, Default)]
pub struct Receiver {
    heard: Arc<Mutex<Heard>>,
    refusals: Arc<AtomicUsize>,
}

#[async_trait::async_trait]
impl Courier for Receiver {
    async fn post(&self, _: &Name, webhook: &WebhookSettings, event: &Event) -> Result<(), String> {
        if webhook.url.contains(event.machine.as_str()) {
            self.refusals.fetch_add(1, SeqCst);
            return Err("refused".into());
        }
        self.heard.lock().events.push(event.clone().into());
        Ok(())
    }
}

fn receive(world: &World) -> Receiver {
    let receiver = Receiver::default();
    for host in world.hosts() {
        host.env.spawn(host.node().expect("it has started").deliver_events(receiver.clone()));
    }
    receiver
}

async fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    host: &Host,
    call: impl FnOnce(Node, Name) -> F,
) -> T {
    let calling = call(host.node().expect("it has started"), name("hook"));
    host.process.run(calling).await.expect("it lives").expect("all is well")
}

async fn make(host: &Host, url: &str) {
    let (url, kinds, secret) = (url.to_owned(), Vec::new(), String::new());
    let settings = WebhookSettings { url, kinds, is_enabled: true, secret, e2b_name: None };
    call(host, async |node, name| node.create_webhook(&name, settings, None).await).await;
}

#[test]
fn a_refused_event_holds_up_only_its_own_machine_and_is_tried_for_an_hour() {
    scenario_times(2, hosts(2), async |world| {
        let (receiver, host) = (receive(world), world.hosts().remove(0));
        let (vole, mole) = (name("vole"), name("mole"));
        make(&host, "not for vole").await;
        for machine in [&vole, &mole] {
            world.call(create(2000).of(machine)).await.expect("all is well");
        }
        world.pass_ms(600_000).await;
        count(world, &vole).await.expect("all is well");
        world.pass_ms(3_100_000).await;
        assert_eq!(receiver.heard.lock().of(&mole), [Created]);
        assert!((60..80).contains(&receiver.refusals.load(SeqCst)));
        let backlog = call(&host, async |node, name| node.webhook_backlog(&name).await).await;
        assert_eq!(
            (backlog.pending, backlog.given_up, &*backlog.failure.unwrap().1),
            (2, 1, "refused")
        );

        call(&host, async |node, name| node.update_webhook(&name, |it| it.url.clear()).await).await;
        world.pass_ms(62_000).await;
        assert_eq!(receiver.heard.lock().of(&vole), [Woke, Slept]);
    });
}

#[test]
fn a_host_that_is_not_told_of_a_webhook_misses_no_event_and_stops_within_a_minute_of_its_end() {
    scenario_times(6, hosts(2), async |world| {
        let (receiver, vole) = (receive(world), &populate(world, "vole", 1, 2000).await[0]);
        let (owner, others) = owner_and_others(world, vole);
        world.pass_ms(15_000).await;
        let _cut = split(world, std::slice::from_ref(&owner), &others);
        make(&others[0], "").await;
        count_at(world, &owner, vole).await.expect("it has the bucket");
        world.pass_ms(62_000).await;
        assert_eq!(receiver.heard.lock().of(vole), [Woke, Slept]);

        call(&others[0], async |node, name| node.delete_webhook(&name).await).await;
        world.pass_ms(62_000).await;
        world.call_at(&owner, Ask::Delete.of(vole)).await.expect("it has the bucket");
        world.pass_ms(5000).await;
        assert_eq!(receiver.heard.lock().of(vole), [Woke, Slept]);
    });
}

/// Has a host that has no machines exit.
async fn exit(world: &World, host: &Arc<Host>) {
    let node = host.node().expect("it has started");
    host.process.run(async move { node.finish_deliveries().await }).await.expect("it lives");
    assert!(world.terminate(host).await);
}

#[test]
fn events_that_await_a_retry_outlive_the_planned_exits_of_some_hosts_or_of_all() {
    for exits in [1, 2, 3] {
        scenario_times(4, hosts(3), async |world| {
            let (receiver, vole) = (receive(world), name("vole"));
            make(&world.hosts()[0], "not for vole").await;
            world.call(create(2000).of(&vole)).await.expect("all is well");
            count(world, &vole).await.expect("all is well");
            world.pass_ms(10_000).await;
            let (owner, others) = owner_and_others(world, &vole);
            world.call(Ask::Delete.of(&vole)).await.expect("all is well");
            for host in [&owner, &others[0], &others[1]].into_iter().take(exits) {
                exit(world, host).await;
                world.pass_ms(4000).await;
            }
            let mut last = others[1].clone();
            if exits == 3 {
                last = world.add_host();
                assert!(world.until(seconds(10), || last.node().is_some()).await);
                last.env.spawn(last.node().unwrap().deliver_events(receiver.clone()));
            }
            world.pass_ms(200_000).await;
            call(&last, async |node, name| node.update_webhook(&name, |it| it.url.clear()).await)
                .await;
            world.pass_ms(62_000).await;
            assert_eq!(receiver.heard.lock().of(&vole), [Created, Woke, Slept, Deleted], "{exits}");
        });
    }
}

/// Adds a host that delivers to `receiver`.
pub async fn add_host(world: &World, receiver: &Receiver) -> Arc<Host> {
    let host = world.add_host();
    assert!(world.until(seconds(10), || host.node().is_some()).await);
    host.env.spawn(host.node().expect("it has started").deliver_events(receiver.clone()));
    host
}

#[test]
fn events_that_are_left_after_a_successors_start_outlive_its_crash_too() {
    for crashes in [false, true] {
        scenario_times(4, hosts(1), async |world| {
            let (receiver, first, vole) = (receive(world), world.hosts().remove(0), name("vole"));
            make(&first, "not for vole").await;
            world.call(create(2000).of(&vole)).await.expect("all is well");
            world.call(Ask::Delete.of(&vole)).await.expect("all is well");
            let node = first.node().expect("it has started");
            let leaving = async move { (node.shut_down().await, node.end_lease().await).0 };
            first.process.run(leaving).await.expect("it lives").expect("it has no machine");
            let mut heir = add_host(world, &receiver).await;
            world.pass_ms(3000).await;
            exit(world, &first).await;
            world.pass_ms(20_000).await;
            if crashes {
                world.kill(&heir);
                heir = add_host(world, &receiver).await;
            }
            call(&heir, async |node, name| node.update_webhook(&name, |it| it.url.clear()).await)
                .await;
            world.pass_ms(62_000).await;
            // They have been delivered, so nothing is left for the next host to send again.
            world.kill(&heir);
            add_host(world, &receiver).await;
            world.pass_ms(62_000).await;
            assert_eq!(receiver.heard.lock().of(&vole), [Created, Deleted], "{crashes}");
        });
    }
}

#[test]
fn a_host_that_restarts_leaves_events_for_a_webhook_that_it_was_not_told_of() {
    scenario_times(4, hosts(2), async |world| {
        let (receiver, vole) = (receive(world), &populate(world, "vole", 1, 2000).await[0]);
        let (owner, others) = owner_and_others(world, vole);
        world.pass_ms(15_000).await;
        let cut = split(world, std::slice::from_ref(&owner), &others);
        make(&others[0], "").await;
        drop(cut);
        world.call_at(&owner, Ask::Delete.of(vole)).await.expect("all is well");
        let node = owner.node().expect("it has started");
        owner
            .process
            .run(async move { node.hand_deliveries_over().await })
            .await
            .expect("it lives");
        assert!(world.terminate(&owner).await);
        world.pass_ms(20_000).await;
        assert!(receiver.heard.lock().of(vole).contains(&Deleted));
    });
}

async fn pending_and_given_up(host: &Host) -> (u64, u64) {
    let backlog = call(host, async |node, name| node.webhook_backlog(&name).await).await;
    (backlog.pending, backlog.given_up)
}

#[test]
fn refused_events_with_large_labels_hold_up_no_others_and_each_is_counted() {
    // The last has more than the host keeps.
    for (machines, updates) in [(1, 40), (40, 1), (1, 800)] {
        scenario_times(1, hosts(1), async |world| {
            let (receiver, host) = (receive(world), world.hosts().remove(0));
            let names = populate(world, "vole", machines, 0).await;
            world.pass_ms(5000).await;
            make(&host, &Vec::from_iter(names.iter().map(Name::as_str)).join(" ")).await;
            let node = host.node().expect("it has started");
            for (name, round) in names.iter().flat_map(|it| (0..updates).map(move |n| (it, n))) {
                let labels = (0..56).map(|key| (format!("key-{key}"), format!("{round:0250}")));
                let update =
                    roost_types::Update { labels: Some(labels.collect()), ..Default::default() };
                node.update(name.into(), update).await.expect("all is well");
            }
            world.call(create(2000).of(&name("mole"))).await.expect("all is well");
            world.pass_ms(5000).await;
            assert_eq!(receiver.heard.lock().of(&name("mole")), [Created]);
            let (pending, given_up) = pending_and_given_up(&host).await;
            assert_eq!(
                (pending + given_up, given_up > 0),
                (machines as u64 * updates, updates == 800)
            );
        });
    }
}

#[test]
fn events_that_are_given_up_or_lost_in_a_crash_stay_counted_and_no_others_are() {
    for (how, expected) in
        [("old", (0, 3)), ("crash", (0, 3)), ("power", (0, 3)), ("exit", (3, 0)), ("cut", (3, 0))]
    {
        scenario_times(3, hosts(3), async |world| {
            let receiver = receive(world);
            make(&world.hosts()[0], "not for vole0").await;
            let vole = &populate(world, "vole", 1, 0).await[0];
            let (owner, others) = owner_and_others(world, vole);
            world.call(Ask::Delete.of(vole)).await.expect("all is well");
            world.pass_ms(6000).await;
            match how {
                "old" => world.pass_ms(3_700_000).await,
                "crash" => {
                    assert!(world.kill(&owner));
                    world.send_crash_monitor(&owner).await;
                }
                // With no word from its monitor it may be only cut off, and deliver them yet.
                "power" => {
                    assert!(world.kill(&owner));
                    world.pass_ms(30_000).await;
                    assert_eq!(pending_and_given_up(&others[0]).await, (3, 0));
                    world.pass_ms(3_700_000).await;
                }
                "exit" => exit(world, &owner).await,
                _ => {
                    let _cut = split(world, std::slice::from_ref(&owner), &others);
                    let _lost =
                        world.break_bucket(bucket(Some(&owner), roost_sim::Symptom::Swallowed));
                    world.pass_ms(30_000).await;
                    assert_eq!(pending_and_given_up(&others[0]).await, expected, "during the cut");
                }
            }
            world.pass_ms(30_000).await;
            assert_eq!(pending_and_given_up(&others[0]).await, expected, "{how}");
            for host in world.hosts() {
                exit(world, &host).await;
            }
            let next = add_host(world, &receiver).await;
            world.pass_ms(20_000).await;
            assert_eq!(pending_and_given_up(&next).await, expected, "{how}, after a restart");
        });
    }
}

#[test]
fn a_count_outlasts_a_write_by_the_last_release_and_does_not_pass_to_a_namesake() {
    use roost_store::{Backend, Condition, Part};
    scenario_times(2, hosts(2), async |world| {
        let (_receiver, key) = (receive(world), "webhooks/_operator");
        make(&world.hosts()[0], "not for vole0").await;
        // That release writes back only what it knows of, which is what the record began with.
        let first = world.store.get(key, Part::Whole).await.expect("it is there").bytes;
        let vole = &populate(world, "vole", 1, 0).await[0];
        let (owner, others) = owner_and_others(world, vole);
        world.call(Ask::Delete.of(vole)).await.expect("all is well");
        world.pass_ms(6000).await;
        assert!(world.kill(&owner));
        world.send_crash_monitor(&owner).await;
        world.pass_ms(30_000).await;
        world.store.put(key, vec![first], Condition::None).await.expect("the store is well");
        assert_eq!(pending_and_given_up(&others[0]).await, (0, 3));
        call(&others[0], async |node, name| node.delete_webhook(&name).await).await;
        make(&others[0], "not for vole0").await;
        assert_eq!(pending_and_given_up(&others[0]).await, (0, 0));
    });
}

async fn gap_unix_ms(host: &Host) -> Option<u64> {
    call(host, async |node, name| node.webhook_gap(&node.webhook(&name).await?).await).await
}

#[test]
fn a_webhook_shows_a_crash_that_no_tally_tells_of_even_once_its_lease_is_gone() {
    for (hosts_at_first, has_monitor) in [(1, true), (1, false), (3, true), (3, false)] {
        scenario_times(4, hosts(hosts_at_first), async |world| {
            let (receiver, vole) = (receive(world), populate(world, "vole", 1, 0).await.remove(0));
            make(&world.hosts()[0], "not for vole0").await;
            world.pass_ms(15_000).await;
            let (owner, _) = owner_and_others(world, &vole);
            assert_eq!(gap_unix_ms(&owner).await, None);
            world.call(Ask::Checkpoint.of(&vole)).await.expect("all is well");
            let crash_unix_ms = world.unix_time_ms();
            assert!(world.kill(&owner));
            if has_monitor {
                world.send_crash_monitor(&owner).await;
            }
            let next = add_host(world, &receiver).await;
            world.pass_ms(20_000).await;
            let gap = gap_unix_ms(&next).await.expect("nothing shows the crash");
            assert!((crash_unix_ms - 2000..crash_unix_ms + 20_000).contains(&gap));

            let is_removed = || world.oracle().lease_count() == world.hosts().len();
            assert!(world.until(seconds(300), is_removed).await);
            for host in world.hosts() {
                exit(world, &host).await;
            }
            let last = add_host(world, &receiver).await;
            assert_eq!(gap_unix_ms(&last).await, Some(gap));
            call(&last, async |node, name| node.delete_webhook(&name).await).await;
            make(&last, "").await;
            assert_eq!(gap_unix_ms(&last).await, None, "it is older than this webhook");
        });
    }
}

#[test]
fn an_exit_shows_as_a_gap_only_if_it_could_not_see_to_its_events() {
    for is_bucket_away in [false, true] {
        scenario_times(4, hosts(2), async |world| {
            let (_receiver, vole) = (receive(world), populate(world, "vole", 1, 0).await.remove(0));
            make(&world.hosts()[0], "not for vole0").await;
            let (owner, others) = owner_and_others(world, &vole);
            world.call(Ask::Delete.of(&vole)).await.expect("all is well");
            let lost = bucket(None, roost_sim::Symptom::Swallowed);
            let lost = roost_sim::BucketFault { spares_leases: true, ..lost };
            let lost = is_bucket_away.then(|| world.break_bucket(lost));
            let node = owner.node().expect("it has started");
            owner.process.run(async move { node.finish_deliveries().await }).await;
            drop(lost);
            assert!(world.terminate(&owner).await);
            for _ in 0..2 {
                assert_eq!(gap_unix_ms(&others[0]).await.is_some(), is_bucket_away);
                world.pass_ms(200_000).await;
            }
        });
    }
}

/// W1611. The bucket is too slow for the last tally of a host that exits.
#[test]
fn a_planned_exit_on_a_slow_bucket_shows_neither_a_gap_nor_a_loss() {
    scenario_times(3, hosts(2), async |world| {
        let (_receiver, vole) = (receive(world), populate(world, "vole", 1, 0).await.remove(0));
        make(&world.hosts()[0], "not for vole0").await;
        let (owner, others) = owner_and_others(world, &vole);
        world.call(Ask::Delete.of(&vole)).await.expect("all is well");
        world.pass_ms(6000).await;
        let (pending, _) = pending_and_given_up(&others[0]).await;
        assert_ne!(pending, 0);

        let slow = bucket(Some(&owner), roost_sim::Symptom::Delayed(1100, 0));
        let slow = world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..slow });
        exit(world, &owner).await;
        drop(slow);
        assert_eq!(pending_and_given_up(&others[0]).await.1, 0);
        assert!(world.until(seconds(300), || world.oracle().lease_count() == 1).await);
        assert_eq!(pending_and_given_up(&others[0]).await, (pending, 0));
        assert_eq!(gap_unix_ms(&others[0]).await, None);
    });
}

/// W1564.
#[test]
fn restarts_do_not_multiply_the_events_that_await_a_retry() {
    scenario_times(2, hosts(4), async |world| {
        let (receiver, vole) = (receive(world), name("vole"));
        make(&world.hosts()[0], "not for vole").await;
        world.call(create(2000).of(&vole)).await.expect("all is well");
        world.call(Ask::Delete.of(&vole)).await.expect("all is well");
        for _ in 0..6 {
            for host in world.hosts() {
                exit(world, &host).await;
                let next = world.restart(&host);
                assert!(world.until(seconds(10), || next.node().is_some()).await);
                next.env.spawn(next.node().unwrap().deliver_events(receiver.clone()));
                world.pass_ms(4000).await;
            }
        }
        let clear = async |node: Node, name| node.update_webhook(&name, |it| it.url.clear()).await;
        call(&world.hosts()[0], clear).await;
        world.pass_ms(130_000).await;
        let heard = receiver.heard.lock().of(&vole);
        for kind in [Created, Deleted] {
            let copies = heard.iter().filter(|&&it| it == kind).count();
            assert!((1..=16).contains(&copies), "{copies} copies of {kind:?}");
        }
    });
}

/// L3250.
#[test]
fn a_host_that_is_short_of_time_leaves_its_events_with_its_first_call_to_the_bucket() {
    scenario_times(3, hosts(2), async |world| {
        let (receiver, vole) = (receive(world), populate(world, "vole", 1, 0).await.remove(0));
        make(&world.hosts()[0], "not for vole0").await;
        let (owner, others) = owner_and_others(world, &vole);
        world.call(Ask::Delete.of(&vole)).await.expect("all is well");
        world.pass_ms(6000).await;

        let slow = bucket(Some(&owner), roost_sim::Symptom::Delayed(1000, 0));
        let _slow = world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..slow });
        let node = owner.node().expect("it has started");
        owner.env.spawn(async move { node.hand_deliveries_over().await });
        world.pass_ms(1500).await;
        assert!(world.kill(&owner));
        call(&others[0], async |node, name| node.update_webhook(&name, |it| it.url.clear()).await)
            .await;
        world.pass_ms(62_000).await;
        assert!(receiver.heard.lock().of(&vole).contains(&Deleted));
    });
}

/// P3255.
#[test]
fn the_refused_events_of_many_machines_delay_neither_the_first_post_of_another_nor_its_retry() {
    scenario_times(1, roost_sim::Setup { slots: 200, ..hosts(1) }, async |world| {
        let (receiver, host) = (receive(world), world.hosts().remove(0));
        let (names, mole) = (populate(world, "vole", 150, 0).await, name("mole"));
        world.pass_ms(5000).await;
        let refused = Vec::from_iter(names.iter().map(Name::as_str)).join(" ");
        make(&host, &format!("{refused} mole")).await;
        let node = host.node().expect("it has started");
        let label = |name: &Name| {
            let labels = Some([("a".into(), "b".into())].into_iter().collect());
            let (node, name) = (node.clone(), name.clone());
            let update = roost_types::Update { labels, ..Default::default() };
            host.process.run(async move { node.update((&name).into(), update).await })
        };
        futures::future::join_all(names.iter().map(label)).await;
        world.call(create(2000).of(&mole)).await.expect("all is well");
        world.pass_ms(100).await;
        assert!(receiver.refusals.load(SeqCst) > names.len(), "some have yet to be posted");
        call(&host, async move |node, name| {
            node.update_webhook(&name, |it| it.url = refused.clone()).await
        })
        .await;
        world.pass_ms(2000).await;
        assert_eq!(receiver.heard.lock().of(&mole), [Created]);

        // In the end they are tried once a minute.
        world.pass_ms(300_000).await;
        let before = receiver.refusals.load(SeqCst);
        world.pass_ms(600_000).await;
        let tries = receiver.refusals.load(SeqCst) - before;
        assert!((9 * names.len()..=11 * names.len()).contains(&tries), "{tries}");
    });
}
