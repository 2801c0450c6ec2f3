//! A revocation, and hosts that were not there to hear of it.

use futures::future::join_all;
use roost_node::TokenInfo;
use roost_sim::{Host, Symptom, World, name};

use crate::script::*;

async fn stands(host: &Host, id: &str) -> bool {
    let node = host.node().expect("it has started");
    let never = roost_types::Instant::from_nanos(u64::MAX);
    node.token_stands(&name(id), true, never).await.expect("the bucket is there")
}

/// Makes two tokens on `maker`, and waits until every host has their rows.
async fn make_tokens(world: &World, maker: &Host) {
    for id in ["kept", "revoked"] {
        let token = TokenInfo { id: name(id), expires_unix_ms: u64::MAX };
        maker
            .node()
            .expect("it has started")
            .create_token(token, Vec::new())
            .await
            .expect("no fault");
    }
    world.pass_ms(2000).await;
}

#[test]
fn a_host_that_was_away_until_a_revocation_was_forgotten_does_not_bring_the_token_back() {
    for (is_paused, maker) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        scenario_times(2, hosts(3), async |world| {
            let all = world.hosts();
            make_tokens(world, &all[maker]).await;
            let away =
                if is_paused { world.pause(&all[0]) } else { split(world, &all[..1], &all[1..]) };
            let revoker = all[2].node().expect("it has started");
            revoker.revoke_token(&name("revoked")).await.expect("the bucket is there");
            // Longer than the replica keeps the row of something deleted.
            world.pass_ms(420_000).await;
            drop(away);
            for second in 0..60 {
                world.pass_ms(1000).await;
                // Replicas have 10 s to agree. Those that knew must not forget even meanwhile.
                for host in &all[usize::from(second < 10)..] {
                    assert!(!stands(host, "revoked").await, "on {}, after {second} s", host.name);
                    assert!(stands(host, "kept").await);
                }
            }
        });
    }
}

#[test]
fn a_host_that_is_cut_off_in_any_way_accepts_a_revoked_token_for_under_a_minute() {
    for (lacks_bucket, lacks_peers) in [(true, false), (false, true), (true, true)] {
        with_and_without_relays(2, hosts(3), async |world| {
            let all = world.hosts();
            make_tokens(world, &all[1]).await;
            let faults = [
                lacks_bucket.then(|| world.break_bucket(bucket(Some(&all[0]), Symptom::Refused))),
                lacks_peers.then(|| split(world, &all[..1], &all[1..])),
            ];
            world.pass_ms(12_000).await;
            let revoker = all[2].node().expect("it has started");
            revoker.revoke_token(&name("revoked")).await.expect("the bucket is there");
            world.pass_ms(55_000).await;

            let node = all[0].node().expect("it has started");
            let mut faults = Some(faults);
            for tenth in 0..400 {
                // Nor may it accept the token again while it catches up.
                faults.take_if(|_| tenth == 10);
                let never = roost_types::Instant::from_nanos(u64::MAX);
                let stands = node.token_stands(&name("revoked"), true, never).await;
                assert!(!stands.unwrap_or(false), "{lacks_bucket}, {lacks_peers}, at {tenth}");
                world.pass_ms(100).await;
            }
            assert!(stands(&all[0], "kept").await);
        });
    }
}

#[test]
fn a_token_is_refused_at_once_in_a_long_outage_and_works_as_soon_as_that_ends() {
    scenario_times(2, hosts(3), async |world| {
        let all = world.hosts();
        make_tokens(world, &all[1]).await;
        let outage = world.break_bucket(bucket(None, Symptom::Swallowed));
        world.pass_ms(40_000).await;
        let (node, began) = (all[0].node().expect("it has started"), world.now());
        let never = roost_types::Instant::from_nanos(u64::MAX);
        assert!(node.token_stands(&name("kept"), true, never).await.is_err());
        assert!(world.now() - began < seconds(1), "it was held for {:?}", world.now() - began);

        drop(outage);
        assert!(world.until(seconds(20), || node.is_ready()).await);
        assert!(stands(&all[0], "kept").await);
    });
}

#[test]
fn a_host_does_not_read_a_token_again_after_each_long_outage() {
    scenario_times(1, hosts(3), async |world| {
        let all = world.hosts();
        make_tokens(world, &all[1]).await;
        let node = all[0].node().expect("it has started");
        let long_outage = async || {
            let outage = world.break_bucket(bucket(None, Symptom::Swallowed));
            world.pass_ms(40_000).await;
            drop(outage);
            assert!(world.until(seconds(20), || node.is_ready()).await);
        };
        long_outage().await;
        assert!(stands(&all[0], "kept").await);
        long_outage().await;
        let refused = bucket(None, Symptom::Refused);
        let _refused =
            world.break_bucket(roost_sim::BucketFault { spares_leases: true, ..refused });
        let (id, never) = (name("kept"), roost_types::Instant::from_nanos(u64::MAX));
        let began = world.now();
        let checked = node.token_stands(&id, true, never).await;
        assert!(checked.is_ok(), "it needs the bucket a second time");
        assert!(checked.unwrap() && world.now() - began < seconds(2));
    });
}

#[test]
fn a_host_that_loses_its_lease_twice_reads_a_token_once_and_misses_no_revocation() {
    with_and_without_relays(2, hosts(3), async |world| {
        let all = world.hosts();
        make_tokens(world, &all[1]).await;
        let node = all[0].node().expect("it has started");
        for is_second in [false, true] {
            let cut = keep_from_bucket(world, &all[0], Symptom::Refused);
            world.pass_ms(40_000).await;
            if is_second {
                let revoker = all[2].node().expect("it has started");
                revoker.revoke_token(&name("revoked")).await.expect("the bucket is there");
            }
            drop(cut);
            assert!(world.until(seconds(20), || node.is_ready()).await);
            let refused = bucket(Some(&all[0]), Symptom::Refused);
            let refused = roost_sim::BucketFault { spares_leases: true, ..refused };
            let _refused = is_second.then(|| world.break_bucket(refused));
            assert_eq!(stands(&all[0], "revoked").await, !is_second);
            assert!(stands(&all[0], "kept").await);
        }
    });
}

#[test]
fn a_host_that_gossip_does_not_reach_finds_a_revocation_as_soon_among_many_rows() {
    scenario_times(1, hosts(3), async |world| {
        let all = world.hosts();
        let (maker, ids) = (all[1].node().expect("it has started"), 0..50_000);
        let id = |number| name(format!("t{number}"));
        for batch in Vec::from_iter(ids).chunks(100) {
            let token = |&number| TokenInfo { id: id(number), expires_unix_ms: u64::MAX };
            let made = join_all(batch.iter().map(|it| maker.create_token(token(it), Vec::new())));
            assert!(made.await.iter().all(Result::is_ok));
        }
        world.pass_ms(30_000).await;
        let _cut = split(world, &all[..1], &all[1..]);
        world.pass_ms(12_000).await;
        let revoke = async |number: u64| {
            world.pass_ms(4000 * number).await;
            maker.revoke_token(&id(number)).await.expect("the bucket is there");
            world.pass_ms(40_000).await;
            assert!(!stands(&all[0], id(number).as_str()).await, "it still works");
        };
        join_all((0..20).map(revoke)).await;
    });
}

#[test]
fn a_dead_hosts_machines_do_not_wait_behind_its_tokens() {
    scenario_times(1, hosts(2), async |world| {
        let machine = &populate(world, "m", 1, 200).await[0];
        let (owner, _) = owner_and_others(world, machine);
        let node = owner.node().expect("it has started");
        for batch in 0..80 {
            let make = |number| {
                let id = name(format!("t{batch}-{number}"));
                node.create_token(TokenInfo { id, expires_unix_ms: u64::MAX }, Vec::new())
            };
            futures::future::try_join_all((0..50).map(make)).await.expect("no fault");
        }
        world.pass_ms(5000).await;
        world.kill(&owner);
        await_unasked_rescue(world, &owner, machine).await;
    });
}

/// Asks `host` for the token of one request. Its id is its terms' salt, as a real one is their hash.
async fn repeat_request(host: &Host) -> Option<roost_types::Name> {
    let node = host.node()?;
    let mint = |terms: &roost_fence::record::TokenTerms| {
        let id = name(format!("{:032x}", terms.salt));
        Ok((TokenInfo { id, expires_unix_ms: terms.expires_unix_ms }, String::new()))
    };
    let made = async move { node.make_token(Some(&name("request")), &[], 600_000, mint).await };
    Some(host.process.run(made).await?.ok()?.0.id)
}

/// W1522. After 100 s a birth that was only announced has been made impossible.
#[test]
fn a_request_for_a_token_whose_host_dies_at_any_point_leaves_one_token_until_it_expires() {
    for (killed_after_ms, repeated_after_ms) in (0..12).map(|it| (it * 15, it % 2 * 100_000)) {
        scenario_times(2, hosts(3), async |world| {
            let hosts = world.hosts();
            let kill = async {
                world.pass_ms(killed_after_ms).await;
                world.kill(&hosts[0]);
                world.pass_ms(repeated_after_ms).await;
                join_all(hosts[1..].iter().map(|it| repeat_request(it))).await
            };
            let (first, repeats) = futures::join!(repeat_request(&hosts[0]), kill);
            let id = repeats[0].clone().expect("all is well");
            assert!(
                repeats.iter().flatten().chain(&first).all(|it| *it == id) && repeats[1].is_some()
            );
            world.pass_ms(60_000).await;
            let listed = hosts[1].node().expect("it lives").tokens(None, 9);
            assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.id)), [&id]);
            world.pass_ms(600_000).await;
            assert_ne!(repeat_request(&hosts[1]).await.expect("all is well"), id);
        });
    }
}
