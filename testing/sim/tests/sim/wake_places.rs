//! Which wakes may take a host's places for its CPU. A simulated host has one for Linux guests.

use futures::future::{join, join_all};
use roost_sim::{Ask, BucketFault, Setup, Symptom, World, name};
use roost_types::{Name, Settings};

use crate::long_requests::enter;
use crate::script::*;

fn linux_host() -> Setup {
    Setup { has_linux_guests: true, ..hosts(1) }
}

async fn use_and_suspend(world: &World, name: &Name) {
    count(world, name).await.expect("all is well");
    world.call(Ask::Suspend.of(name)).await.expect("all is well");
}

async fn sleepers(world: &World, count: usize) -> Vec<Name> {
    let (image, pause) = (name("base"), false);
    let settings = Settings {
        image,
        pause,
        memory_mib: 8,
        disk_mib: 8,
        idle_timeout_ms: 0,
        ..Settings::default()
    };
    world.make_image(&settings.image, settings.shape()).await;
    let names = Vec::from_iter((0..count).map(|number| name(format!("m{number}"))));
    for name in &names {
        let create = Ask::Create { settings: settings.clone(), is_named: true };
        world.call(create.of(name)).await.expect("it is free");
        use_and_suspend(world, name).await;
    }
    names
}

/// P3304.
#[test]
fn wakes_that_wait_for_the_bucket_hold_up_none_that_has_its_pages() {
    scenario(linux_host(), async |world| {
        let (names, first) = (sleepers(world, 4).await, world.hosts()[0].clone());
        let host = world.add_host();
        world.pass_ms(5000).await;
        assert!(world.terminate(&first).await);
        assert!(world.until(seconds(60), || names.iter().all(|it| is_on(world, it, &host))).await);
        let (warm, cold) = names.split_first().expect("there are some");
        use_and_suspend(world, warm).await;
        let stalled =
            BucketFault { spares_leases: true, ..bucket(None, Symptom::Delayed(5000, 0)) };
        let _stalled = world.break_bucket(stalled);
        let wake_warm = async {
            world.pass_ms(500).await;
            let began = world.now();
            (enter(&host, warm).await.is_some(), world.now() - began)
        };
        let wake_cold = join_all(cold.iter().map(|name| enter(&host, name)));
        let ((has_woken, took), _) = join(wake_warm, wake_cold).await;
        assert!(has_woken && took < seconds(3), "{has_woken} after {took:?}");
    });
}

/// P3520.
#[test]
fn a_machine_is_woken_at_its_turn_only_if_a_request_still_waits_for_it() {
    scenario(linux_host(), async |world| {
        let (names, host) = (sleepers(world, 3).await, world.hosts()[0].clone());
        *world.starts_take.lock() = Some(seconds(1));
        let give_up = async |name| {
            world.pass_ms(100).await;
            assert!(host.env.timeout(seconds(1) / 2, enter(&host, name)).await.is_err());
        };
        let stay = async |name| {
            world.pass_ms(200).await;
            assert!(enter(&host, name).await.is_some());
        };
        let [first, left, wanted] = [&names[0], &names[1], &names[2]];
        futures::join!(enter(&host, first), give_up(left), give_up(wanted), stay(wanted));
        world.pass_ms(5000).await;
        assert_eq!(world.guests().len(), 2);
    });
}
