//! Clients that use the whole API on a few names, so that their calls collide.

use std::time::Duration;

use roost_node::Force;
use roost_types::{Epoch, Kind, LogName, Name, Settings};

use crate::Chance;
use crate::client::{Ask, Call};
use crate::guest::Work;
use crate::world::World;

/// What clients do in one simulation.
#[derive(Clone, Debug)]
pub struct Workload {
    /// How many names machines may have, besides those that Roost makes up.
    pub names: u64,
    /// The longest pause between two calls.
    pub gap_ms: u64,
    mix: Vec<(Operation, u64)>,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Request(Work),
    /// A request to write some mebibytes of noise.
    Fill(fn(u32) -> Work),
    Create,
    Fork,
    Status,
    List,
    Wake,
    Suspend,
    Flush,
    Reboot,
    Delete,
    Checkpoint,
    DropCheckpoint,
    Restore,
    CreateVolume,
    DeleteVolume,
}

const VOLUMES: u64 = 3;
const BULK_WRITES: u64 = 3;
/// The memory and the least root disk of a large guest.
const LARGE_MIB: u32 = 64;
/// How long its clients wait, so that the oracle sees what slow saves are told.
const LARGE_SAVE_PATIENCE: Duration = Duration::from_secs(60);
/// How much noise all guests write between them. It is really hashed and stored, which takes time.
const NOISE_MIB: u32 = 160;

/// A name that is known to be lawful.
pub fn name(text: impl AsRef<str>) -> Name {
    text.as_ref().parse().expect("the name is a DNS label")
}

/// The memory of every guest. Any of them may be asked to fill that.
pub(crate) fn guest_mib(world: &World) -> u32 {
    if world.setup.has_large_guests { LARGE_MIB } else { 8 }
}

impl Workload {
    /// Leaves out some kinds of call and stresses others: one even mix would hide the bugs that
    /// need, say, many forks and no deletes.
    pub fn draw(chance: &Chance, has_large_guests: bool) -> Self {
        let usual = [
            (Operation::Request(Work::Read), 10),
            (Operation::Request(Work::Count), 10),
            (Operation::Request(Work::Disk), 10),
            (Operation::Request(Work::Volume), 10),
            (Operation::Request(Work::VolumeUnsynced), 3),
            (Operation::Fork, 4),
            (Operation::Status, 2),
            (Operation::List, 4),
            (Operation::Wake, 1),
            (Operation::Suspend, 3),
            (Operation::Flush, 3),
            (Operation::Delete, 2),
            (Operation::Checkpoint, 3),
            (Operation::DropCheckpoint, 2),
            (Operation::Restore, 2),
            (Operation::DeleteVolume, 1),
            (Operation::Reboot, 1),
        ];
        let vary =
            |(what, weight): (Operation, u64)| (what, weight * chance.one_of([0, 1, 1, 1, 4]));
        let mut mix = usual.map(vary).to_vec();
        mix.extend([(Operation::Create, 6), (Operation::CreateVolume, 2)]);
        mix.push((Operation::Request(Work::Bulk), u64::from(chance.percent(3))));
        if has_large_guests {
            return Self::with_large_guests(chance, mix);
        }
        Self {
            names: chance.one_of([1, 2, 4, 8, 16]),
            gap_ms: chance.one_of([150, 400, 1000]),
            mix,
        }
    }

    /// Adds large writes to `mix`, and more saves. Guests are seldom ended, so that those pile up.
    fn with_large_guests(chance: &Chance, mut mix: Vec<(Operation, u64)>) -> Self {
        let ends_guest =
            |it| matches!(it, Operation::Delete | Operation::Reboot | Operation::Restore);
        mix.retain(|(operation, _)| !ends_guest(*operation) || chance.percent(30));
        // A flush that is asked for would leave the timer nothing to do.
        mix.retain(|(operation, _)| !matches!(operation, Operation::Flush) || chance.percent(30));
        mix.extend([
            (Operation::Fill(Work::FillMemory), chance.one_of([4, 20])),
            (Operation::Fill(Work::FillDisk), chance.one_of([0, 4, 20])),
            (Operation::Request(Work::Disk), 5),
            (Operation::Suspend, chance.one_of([0, 5])),
            (Operation::Checkpoint, chance.one_of([0, 5])),
        ]);
        Self { names: chance.one_of([1, 2, 4, 16]), gap_ms: chance.one_of([1000, 3000]), mix }
    }

    /// Makes calls, without waiting for their answers, until `end`.
    pub async fn run(&self, world: &World, end: Duration) {
        let (mut number, mut bulk_writes, mut noise_mib) = (0, 0, 0);
        while world.now() < end {
            // Calls come in bursts, so that some race.
            let gap_ms = world.chance.one_of([10, self.gap_ms]);
            world.executor.sleep(world.chance.millis(0..gap_ms)).await;
            let mut chosen = world.chance.weighted(&self.mix).expect("creates always have weight");
            number += 1;
            if matches!(chosen, Operation::Request(Work::Bulk)) {
                bulk_writes += 1;
                if bulk_writes > BULK_WRITES {
                    continue;
                }
            }
            if let Operation::Fill(work) = chosen {
                let mib = world.chance.one_of([1, 6, 6, 20, 60]).min(NOISE_MIB - noise_mib);
                noise_mib += mib;
                chosen = Operation::Request(if mib > 0 { work(mib) } else { Work::Disk });
            }
            if let Some(call) = self.call(world, chosen, number) {
                world.spawn(repeat_if_keyed(world.clone(), call));
            }
        }
    }

    fn call(&self, world: &World, chosen: Operation, number: u32) -> Option<Call> {
        let chance = &world.chance;
        let any_machine = || name(format!("m{}", chance.within(0..self.names)));
        let any_volume = || name(format!("v{}", chance.within(0..VOLUMES)));
        let living =
            chance.pick(world.oracle().living(Kind::Machine).map(|(name, _)| name.clone()));
        let mut target = living.filter(|_| chance.percent(95)).unwrap_or_else(any_machine);
        let record = world.oracle().tail(&LogName::machine(&target)).cloned();
        let kept = record.iter().filter_map(|it| it.machine()).flat_map(|it| &it.checkpoints);
        let checkpoint = chance.pick(kept.map(|kept| kept.id.clone()));
        let ask = match chosen {
            Operation::List => return world.list_at(&*world.entrance()?).and(None),
            Operation::Request(work) => return Some(Ask::Request(work).of(&target)),
            Operation::Fill(_) => unreachable!("its size has been drawn"),
            Operation::Create => {
                let mib = guest_mib(world);
                target = any_machine();
                let settings = Settings {
                    memory_mib: mib,
                    // No two creates ask for the same, so the oracle can tell which made what.
                    disk_mib: mib + number,
                    idle_timeout_ms: chance.one_of([0, 50, 500, 2000, 10_000]),
                    pause: number.is_multiple_of(2),
                    volume: chance.percent(50).then(any_volume),
                    ..Settings::default()
                };
                Ask::Create { settings, is_named: chance.percent(96) }
            }
            Operation::Fork => Ask::Fork {
                child: any_machine(),
                checkpoint: checkpoint.filter(|_| chance.percent(40)),
            },
            Operation::Status => Ask::Status,
            Operation::Wake => Ask::Wake,
            Operation::Suspend => Ask::Suspend,
            Operation::Flush => Ask::Flush,
            Operation::Reboot => Ask::Reboot,
            Operation::Delete => Ask::Delete,
            Operation::Checkpoint => Ask::Checkpoint,
            Operation::DropCheckpoint => Ask::DropCheckpoint(checkpoint?),
            Operation::Restore => Ask::Restore(checkpoint?),
            Operation::CreateVolume => Ask::CreateVolume,
            Operation::DeleteVolume => Ask::DeleteVolume,
        };
        if matches!(ask, Ask::CreateVolume | Ask::DeleteVolume) {
            target = any_volume();
        }
        let takes_key = matches!(
            ask,
            Ask::Create { .. } | Ask::Fork { .. } | Ask::Checkpoint | Ask::CreateVolume
        );
        let key = (takes_key && chance.percent(50)).then(|| format!("key-{number}"));
        let takes_epoch = !matches!(
            ask,
            Ask::Create { .. } | Ask::CreateVolume | Ask::DeleteVolume | Ask::Status
        );
        let has_volume =
            record.iter().filter_map(|it| it.machine()).any(|it| it.settings.volume.is_some());
        let copy = match number % 4 {
            _ if !has_volume || !matches!(ask, Ask::Fork { .. }) => None,
            0 => None,
            1 => Some(name(format!("v{}", u64::from(number) % VOLUMES))),
            _ => Some(name(format!("copy{}", number / 8))),
        };
        let epoch = record.filter(|_| takes_epoch && key.is_none() && chance.percent(15));
        let if_epoch = epoch.map(|it| Epoch(it.epoch.0.saturating_sub(chance.one_of([0, 0, 1]))));
        let force = if number.is_multiple_of(3) { Force::Now } else { Force::Never };
        Some(Call { name: target, ask, key, if_epoch, force, project: None, copy })
    }
}

/// A call with a key is made again, whether or not the first attempt has been answered.
async fn repeat_if_keyed(world: World, call: Call) {
    let repeats = if call.key.is_some() { world.chance.within(0..3) } else { 0 };
    let attempts = (0..=repeats).map(|repeat| {
        let longest_ms = world.chance.one_of([20, 500, 5000]);
        let pause = world.chance.millis(0..longest_ms) * repeat as u32;
        let (world, call) = (&world, call.clone());
        async move {
            world.executor.sleep(pause).await;
            if !world.setup.has_large_guests {
                return drop(world.call(call).await);
            }
            let Some(host) = world.entrance() else { return };
            drop(world.call_within(LARGE_SAVE_PATIENCE, &host, call).await);
        }
    });
    futures::future::join_all(attempts.collect::<Vec<_>>()).await;
}
