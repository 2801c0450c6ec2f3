//! More creates than a host with one core can make.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_sim::{Hardware, Setup, Trouble, World, name};

use crate::script::*;

struct Call {
    /// Since the first was sent.
    ended: Duration,
    took: Duration,
    is_served: bool,
}

type Calls = Arc<Mutex<Vec<Call>>>;

fn one_core() -> Setup {
    let hardware = Some(Hardware { computers: 1, cores: 1, bucket_servers: 8 });
    Setup { hardware, slots: 100_000, has_priority: true, ..roost_sim::peak::fleet(1) }
}

/// Offers so many creates a second for `length`, whether or not they are answered.
async fn offer(world: &World, per_s: u32, length: Duration) -> Calls {
    let (calls, began) = (Calls::default(), world.now());
    for number in 0..(length * per_s).as_secs() {
        world.executor.sleep_until(began + seconds(number) / per_s).await;
        let (client, calls) = (world.clone(), calls.clone());
        world.spawn(async move {
            let sent = client.now();
            let outcome = client.call(create(50).of(&name(format!("c{number}")))).await;
            assert!(outcome.as_ref().err().is_none_or(|it| it.is_refusal()), "{outcome:?}");
            let (ended, took) = (client.now() - began, client.now() - sent);
            calls.lock().push(Call { ended, took, is_served: outcome.is_ok() });
        });
    }
    calls
}

/// Offers so many creates a second beside ten wakes, and returns how many are made a second once the
/// host has settled. Every wake must be served, and what is refused must be refused quickly.
fn made_per_s(offered_per_s: u32) -> u32 {
    let made = std::cell::Cell::new(0);
    scenario_times(1, one_core(), async |world| {
        let sleepers = populate(world, "m", 10, 50).await;
        let _refusals = world.trouble(Trouble::Shortage);
        let wake = async {
            for name in sleepers.iter().cycle().take(45) {
                let began = world.now();
                count(world, name).await.expect("a wake is served");
                assert!(world.now() - began < seconds(1), "{:?}", world.now() - began);
                world.executor.sleep_until(began + seconds(1) / 10).await;
            }
        };
        let (calls, ()) = futures::join!(offer(world, offered_per_s, seconds(5)), wake);
        let (calls, settled) = (calls.lock(), seconds(3)..seconds(5));
        let (served, refused): (Vec<&Call>, Vec<_>) =
            calls.iter().filter(|it| settled.contains(&it.ended)).partition(|it| it.is_served);
        let slow = refused.iter().filter(|it| it.took.as_millis() > 100).count();
        assert!(
            slow <= refused.len() / 100 || served.len() > refused.len(),
            "{slow} slow refusals"
        );
        made.set(served.len() as u32 / 2);
    });
    println!("offered {offered_per_s} a second, made a second {}", made.get());
    made.get()
}

#[test]
fn a_host_that_is_offered_five_times_the_creates_that_it_can_make_still_makes_most_and_serves_wakes()
 {
    let best = made_per_s(2000);
    assert!((1000..1900).contains(&best), "a real host makes about 1,500, and this one {best}");
    let flooded = made_per_s(5 * best);
    assert!(flooded >= best * 3 / 4, "it made {flooded} a second, and {best} at best");
}

#[test]
fn a_burst_of_creates_that_takes_a_host_seconds_is_served_whole() {
    scenario_times(1, one_core(), async |world| {
        let calls = offer(world, 20_000, seconds(1) / 10).await;
        world.pass_ms(5000).await;
        assert_eq!(calls.lock().iter().filter(|it| it.is_served).count(), 2000);
    });
}
