//! Prints what is saved by committing a pause late, and what a crash of the host would then lose.

use std::time::Duration;

use futures::future::join_all;
use roost_node::MachineState;
use roost_sim::{Ask, Chance, Setup, Work, World, name};
use roost_types::Settings;

const MACHINES: usize = 450;
/// Ten minutes at 7.5 a second.
const WAKES: u64 = 4500;
const BETWEEN_WAKES: Duration = Duration::from_micros(133_333);
/// A machine stays awake for 6 s, and is not chosen again until this many others have been.
const AWAKE_FOR_WAKES: usize = 47;

fn main() {
    for delay_s in [0, 5, 10, 20, 60] {
        let pause_commit_delay = Duration::from_secs(delay_s);
        let setup = Setup { hosts: 1, is_measured: true, pause_commit_delay, ..Setup::default() };
        let outcome = World::run(Chance::new(0), setup, async |world| {
            world.gather().await;
            print!("{delay_s} s late: ");
            measure(&world).await;
        });
        assert_eq!(outcome.violation, None);
    }
}

async fn measure(world: &World) {
    let names: Vec<_> = (0..MACHINES).map(|number| name(format!("m{number}"))).collect();
    let settings = Settings { idle_timeout_ms: 6000, pause: true, ..Settings::default() };
    let create = Ask::Create { settings, is_named: true };
    for batch in names.chunks(50) {
        join_all(batch.iter().map(|name| world.call(create.clone().of(name)))).await;
    }
    let node = world.hosts()[0].node().expect("it has started");
    let (before, began) = (world.oracle().counted("commits"), world.now());
    let (mut woken, mut unsaved) = (Vec::new(), Vec::new());
    let zipf = || loop {
        let rank = world.chance.within(0..MACHINES as u64);
        if world.chance.within(0..rank + 1) == 0 {
            return rank as usize;
        }
    };
    for wake in 0..WAKES {
        world
            .executor
            .sleep((began + BETWEEN_WAKES * wake as u32).saturating_sub(world.now()))
            .await;
        let awake = &woken[woken.len().saturating_sub(AWAKE_FOR_WAKES)..];
        let machine = std::iter::repeat_with(zipf).find(|it| !awake.contains(it)).expect("endless");
        woken.push(machine);
        world.call(Ask::Request(Work::Count).of(&names[machine])).await.expect("all is well");
        if wake > WAKES / 5 && wake % 100 == 0 {
            let listed = node.machines(None, MACHINES);
            unsaved.push(listed.iter().filter(|it| it.state == MachineState::Running).count());
        }
    }
    world.executor.sleep(Duration::from_secs(70)).await;
    let writes = (world.oracle().counted("commits") - before) as f64 / WAKES as f64;
    let lost = unsaved.iter().sum::<usize>() / unsaved.len();
    println!("{writes:.2} writes a pause; a crash loses the memory of {lost} machines");
}
