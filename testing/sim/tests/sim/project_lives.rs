//! A new project has nothing of an earlier one of its name.

use roost_node::{Node, Quotas, TokenInfo, WebhookSettings};
use roost_sim::{Ask, BucketFault, Host, Setup, Symptom, name};
use roost_types::{Code, Kind, Name};

use crate::projects::{ask_as, call_as, make, make_project};
use crate::script::*;

async fn delete_alpha(host: &Host) -> Result<(), Code> {
    call_as(host, "alpha", |node: Node| async move { node.delete_project(&name("alpha")).await })
        .await
}

async fn make_token(host: &Host, id: Name) -> Result<(), Code> {
    let token = TokenInfo { id, expires_unix_ms: u64::MAX };
    call_as(host, "alpha", |node: Node| async move { node.create_token(token, Vec::new()).await })
        .await
}

#[test]
fn of_a_create_and_its_projects_delete_exactly_one_succeeds_even_on_hosts_that_are_cut_off() {
    for ask in [create(0), Ask::CreateVolume] {
        for lead_ms in (0..600).step_by(40) {
            scenario_times(2, hosts(2), async |world| {
                let all = world.hosts();
                make_project(&all[0], "alpha", Quotas::default()).await;
                let cut = (ask == Ask::CreateVolume).then(|| split(world, &all[..1], &all[1..]));
                let (made, deleted) = tokio::join!(biased;
                    async {
                        world.pass_ms(lead_ms).await;
                        ask_as(world, &all[0], "alpha", ask.clone().of(&name("it"))).await
                    },
                    async {
                        world.pass_ms(300).await;
                        delete_alpha(&all[1]).await
                    }
                );
                let outcomes = [(Ok(()), Err(Code::ProjectInUse)), (Err(Code::NotFound), Ok(()))];
                assert!(outcomes.contains(&(made, deleted)), "{made:?} {deleted:?}");
                drop(cut);
            });
        }
    }
}

/// S1220. The second delete goes by the first one's mark, and is stopped at each of its steps in turn.
#[test]
fn a_delete_that_sends_its_mark_again_does_not_undo_a_create_that_took_the_mark_off() {
    for stopped_after_ms in (150..700).step_by(100) {
        scenario_times(2, Setup { bucket_ms: 2, hiccup_percent: 0, ..hosts(3) }, async |world| {
            let all = world.hosts();
            make_project(&all[0], "alpha", Quotas::default()).await;
            let delay_answers = |host: &Host, ms| {
                let fault = bucket(Some(host), Symptom::Delayed(0, ms));
                world.break_bucket(BucketFault { spares_leases: true, ..fault })
            };
            let create_while_stopped = async {
                world.pass_ms(stopped_after_ms).await;
                let _stopped = world.pause(&all[1]);
                let made = ask_as(world, &all[2], "alpha", Ask::CreateVolume.of(&name("it"))).await;
                world.pass_ms(1500).await;
                made
            };
            let others = async {
                // The first delete reads the record twice, and gets no answer to its write.
                for ms in [100, 30_000] {
                    let _delayed = delay_answers(&all[0], ms);
                    world.pass_ms(150).await;
                }
                world.pass_ms(2000).await;
                let _delayed = delay_answers(&all[1], 100);
                futures::join!(delete_alpha(&all[1]), create_while_stopped)
            };
            let (first, (second, made)) = futures::join!(delete_alpha(&all[0]), others);
            assert_ne!(made.is_ok(), first.is_ok() || second.is_ok());
        });
    }
}

#[test]
fn writes_that_land_long_after_a_projects_delete_leave_nothing_to_the_next() {
    for sound_for_ms in (0..200).step_by(10) {
        scenario_times(1, hosts(1), async |world| {
            let host = world.hosts().remove(0);
            make_project(&host, "alpha", Quotas::default()).await;
            let (url, secret) = ("http://old.test".into(), String::new());
            let settings = WebhookSettings {
                url,
                kinds: Vec::new(),
                is_enabled: false,
                secret,
                e2b_name: None,
            };
            let hook = |node: Node| async move {
                node.create_webhook(&name("hook"), settings, None).await
            };
            let (_, _, _, is_new) = tokio::join!(biased;
                make(world, &host, "alpha", name("vole")),
                ask_as(world, &host, "alpha", Ask::CreateVolume.of(&name("data"))),
                call_as(&host, "alpha", hook),
                async {
                    world.pass_ms(sound_for_ms).await;
                    let fault = world.break_bucket(bucket(Some(&host), Symptom::Delayed(5000, 0)));
                    world.pass_ms(60).await;
                    drop(fault);
                    delete_alpha(&host).await.is_ok()
                }
            );
            if is_new {
                make_project(&host, "alpha", Quotas::default()).await;
            }
            world.pass_ms(20_000).await;
            let hooks = call_as(&host, "alpha", |node: Node| async move { node.webhooks().await });
            let left =
                (world.living(Kind::Machine), world.living(Kind::Volume), hooks.await.unwrap());
            assert!(!is_new || left == Default::default(), "{left:?}");
        });
    }
}

#[test]
fn a_projects_name_is_given_out_again_only_once_a_host_that_is_cut_off_refuses_its_tokens() {
    scenario_times(4, hosts(3), async |world| {
        let (all, id) = (world.hosts(), || name("alpha__old"));
        make_project(&all[0], "alpha", Quotas::default()).await;
        make_token(&all[0], id()).await.unwrap();
        world.pass_ms(2000).await;
        let _cut = split(world, &all[..2], &all[2..]);
        delete_alpha(&all[0]).await.unwrap();
        let (deleted_at, quotas) = (world.now(), Quotas::default());
        let found =
            |node: Node| async move { node.create_project(&name("alpha"), quotas, None).await };
        let volume = |node: Node| async move {
            node.for_token(id()).create_volume(name("v"), 8, None).await
        };
        while let Err(code) = call_as(&all[0], "alpha", found).await {
            assert!(code == Code::Unavailable && world.now() < deleted_at + seconds(60));
            assert!(call_as(&all[2], "alpha", volume).await.is_err());
            world.pass_ms(500).await;
        }
        let stands =
            |node: Node| async move { node.token_stands(&id(), true, node.deadline()).await };
        assert_ne!(call_as(&all[2], "alpha", stands).await, Ok(true));
    });
}

#[test]
fn a_project_makes_no_more_tokens_than_its_limit() {
    scenario_times(1, roost_sim::Setup { is_measured: true, ..hosts(1) }, async |world| {
        let (host, id) = (world.hosts().remove(0), |number| name(format!("alpha__{number}")));
        make_project(&host, "alpha", Quotas::default()).await;
        for first in (0..roost_node::MAX_PROJECT_TOKENS).step_by(100) {
            let made = (first..first + 100).map(|number| {
                let token = TokenInfo { id: id(number), expires_unix_ms: u64::MAX };
                call_as(&host, "alpha", |node: Node| async move {
                    node.for_project(None).create_token(token, Vec::new()).await
                })
            });
            futures::future::try_join_all(made).await.unwrap();
        }
        assert_eq!(make_token(&host, id(usize::MAX)).await, Err(Code::QuotaExceeded));
    });
}

#[test]
fn seeds_with_projects_delete_some_and_break_no_promise() {
    let overrides =
        roost_sim::Overrides { has_projects: true, hosts: Some(3), ..Default::default() };
    let outcomes =
        Vec::from_iter((0..8).map(|seed| roost_sim::simulate_fleet(seed, overrides, None)));
    assert_eq!(outcomes.iter().find_map(|it| it.violation.as_ref()), None);
    assert!(outcomes.iter().any(|it| it.counts.get("projects deleted") > Some(&2)));
}

/// Such a token, and no list of its possible makers, is what `4f9b157d` left.
#[test]
fn a_token_that_names_no_maker_ends_with_any_key_that_could_have_made_it_and_with_no_later_one() {
    use roost_store::Backend;
    for is_shown_first in [true, false] {
        scenario_times(2, hosts(1), async |world| {
            let (host, id) = (&world.hosts()[0], |id| name(id).within(Some(&name("alpha"))));
            let revoke = async |id: Name| {
                let revoke =
                    |node: Node| async move { node.for_project(None).revoke_token(&id).await };
                call_as(host, "alpha", revoke).await.unwrap();
            };
            let stands = async || {
                let ask = |node: Node| async move {
                    node.possible_makers_stand(&name("alpha"), &id("child"), node.deadline()).await
                };
                call_as(host, "alpha", ask).await.unwrap()
            };
            make_project(host, "alpha", Quotas::default()).await;
            for key in ["first", "second"] {
                make_token(host, id(key)).await.unwrap();
            }
            let child = TokenInfo { id: id("child"), expires_unix_ms: u64::MAX };
            let machines = vec![(name("vole"), roost_types::Life(roost_types::Epoch(1)))];
            let make = |node: Node| async move { node.create_token(child, machines).await };
            call_as(host, "alpha", make).await.unwrap();
            let list = ["sources/alpha", "sources/_written/alpha"].map(String::from);
            world.store.delete(&list).await.unwrap();

            if is_shown_first {
                make_token(host, id("later")).await.unwrap();
                revoke(id("later")).await;
                assert!(stands().await);
            }
            revoke(id("second")).await;
            make_token(host, id("last")).await.unwrap();
            assert!(!stands().await);
        });
    }
}
