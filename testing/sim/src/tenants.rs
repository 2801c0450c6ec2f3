//! Teams that fill their projects and empty them, while the operator deletes those and makes them anew.

use std::time::Duration;

use futures::future::join_all;
use roost_node::{Node, Quotas};
use roost_types::{Code, Kind, Name, Result, Settings};

use crate::client::{Ask, Call, Failure, VOLUME_MIB};
use crate::oracle::demand;
use crate::workload::{guest_mib, name};
use crate::world::World;

/// After this long, no room is kept for a call whose outcome is not known.
const RESERVATIONS_END_MS: u64 = 65_000;

/// One name of a project, and the teams that have it in turn.
pub struct Tenant {
    project: Name,
    quotas: Quotas,
    /// The root disk of its next machine. No two creates ask for the same.
    disk_mib: std::cell::Cell<u32>,
}

impl Tenant {
    /// One with a quota, and one without.
    pub fn draw_two(world: &World) -> [Self; 2] {
        let (chance, none) = (&world.chance, Quotas::default());
        let count = chance.within(1..4);
        let quotas = chance.one_of([
            Quotas { machines: Some(count), ..none },
            Quotas { memory_mib: Some(count * u64::from(guest_mib(world))), ..none },
            Quotas { machines: Some(3), stored_mib: Some(count * u64::from(VOLUME_MIB)), ..none },
        ]);
        [("alpha", quotas, 20_000), ("beta", none, 30_000)].map(|(project, quotas, mib)| Self {
            project: name(project),
            quotas,
            disk_mib: mib.into(),
        })
    }

    /// Makes calls until `end`.
    pub async fn run(&self, world: &World, end: Duration) {
        let chance = &world.chance;
        let soon = || world.executor.sleep(chance.millis(0..chance.one_of([5, 100, 1000])));
        let make = async |_| {
            soon().await;
            drop(world.call(self.any_call(world)).await);
        };
        while world.now() < end {
            let _ = self.found(world).await;
            join_all((0..chance.within(0..5)).map(make)).await;
            if chance.percent(80) {
                self.empty(world).await;
            }
            let delete = async |_| {
                soon().await;
                let _ = self.delete(world).await;
            };
            let deletes = join_all((0..chance.within(1..3)).map(delete));
            futures::join!(deletes, join_all((0..chance.within(0..3)).map(make)));
            world.executor.sleep(chance.millis(100..3000)).await;
        }
    }

    /// Once the faults are over, demands that the project has all its room, and can be deleted.
    pub async fn demand_room_and_deletion(&self, world: &World) {
        self.empty(world).await;
        world.pass_ms(RESERVATIONS_END_MS).await;
        let by_memory = self.quotas.memory_mib.map(|mib| mib / u64::from(guest_mib(world)));
        for _ in 0..self.quotas.machines.or(by_memory).unwrap_or(0) {
            let outcome =
                world.call(self.own(self.create(world, false, None).of(&self.project))).await;
            let has_no_room =
                matches!(&outcome, Err(Failure::Error(it)) if it.code == Code::QuotaExceeded);
            demand!(world.oracle(), !has_no_room, "quotas", "{}: {outcome:?}", self.project);
        }
        self.empty(world).await;
        let outcome = self.delete(world).await;
        let is_gone = matches!(outcome, Ok(()) | Err(Code::NotFound));
        demand!(world.oracle(), is_gone, "all-answer", "deleting {}: {outcome:?}", self.project);
    }

    fn own(&self, call: Call) -> Call {
        Call { project: Some(self.project.clone()), ..call }
    }

    fn create(&self, world: &World, is_named: bool, volume: Option<Name>) -> Ask {
        let disk_mib = self.disk_mib.replace(self.disk_mib.get() + 1);
        Ask::Create {
            settings: Settings {
                memory_mib: guest_mib(world),
                disk_mib,
                volume,
                ..Settings::default()
            },
            is_named,
        }
    }

    fn any_call(&self, world: &World) -> Call {
        // Both projects use the same names, which so pass from one to the other.
        let any = || name(format!("t{}", world.chance.within(0..8)));
        let things = world.oracle().things_of(&self.project, u64::MAX);
        let parent = world.chance.pick(things.into_iter().filter(|it| it.kind == Kind::Machine));
        let any_volume = || name(format!("w{}", world.chance.within(0..3)));
        let fork = || Ask::Fork { child: any(), checkpoint: None };
        self.own(match (world.chance.within(0..10), parent) {
            (0..2, _) => Ask::CreateVolume.of(&any_volume()),
            (2..4, Some(parent)) => fork().of(&parent.name),
            (4, Some(parent)) => Ask::Checkpoint.of(&parent.name),
            // The machine may well be the other project's.
            (5, _) => {
                let asks = [fork(), Ask::Status, Ask::Suspend, Ask::Reboot, Ask::Delete];
                world.chance.pick(asks).expect("there are some").of(&any())
            }
            _ => self.create(world, true, world.chance.percent(20).then(any_volume)).of(&any()),
        })
    }

    async fn empty(&self, world: &World) {
        for (kind, ask) in [(Kind::Machine, Ask::Delete), (Kind::Volume, Ask::DeleteVolume)] {
            let things = world.oracle().things_of(&self.project, u64::MAX);
            let things = things.iter().filter(|it| it.kind == kind);
            join_all(things.map(|it| world.call(self.own(ask.clone().of(&it.name))))).await;
        }
    }

    async fn found(&self, world: &World) -> Result<(), Code> {
        let (project, quotas, began) = (self.project.clone(), self.quotas, world.now());
        let create = |node: Node| async move { node.create_project(&project, quotas, None).await };
        let outcome = as_operator(world, create).await;
        let oracle = world.oracle();
        let versions = oracle.project_since(&self.project, began);
        let is_true = match outcome {
            Ok(()) => versions.windows(2).any(|it| it[0].is_none() && it[1].is_some()),
            Err(Code::NameTaken) => versions.iter().any(Option::is_some),
            Err(code) => code.is_retryable(),
        };
        demand!(oracle, is_true, "answer-shape", "making {} got {outcome:?}", self.project);
        outcome
    }

    async fn delete(&self, world: &World) -> Result<(), Code> {
        let (project, began) = (self.project.clone(), world.now());
        let commits = world.oracle().commit_count();
        let outcome =
            as_operator(world, |node| async move { node.delete_project(&project).await }).await;
        let oracle = world.oracle();
        let is_true = match outcome {
            Ok(()) | Err(Code::NotFound) => {
                oracle.project_since(&self.project, began).contains(&None)
            }
            Err(Code::ProjectInUse) => !oracle.things_of(&self.project, commits).is_empty(),
            Err(code) => code.is_retryable(),
        };
        demand!(oracle, is_true, "answer-shape", "deleting {} got {outcome:?}", self.project);
        outcome
    }
}

async fn as_operator<F: Future<Output = Result<()>> + Send + 'static>(
    world: &World,
    call: impl FnOnce(Node) -> F,
) -> Result<(), Code> {
    let host = world.entrance().ok_or(Code::Unavailable)?;
    let node = host.node().ok_or(Code::Unavailable)?;
    let outcome = host.process.run(call(node.for_call(node.deadline()))).await;
    tracing::info!(?outcome, "a project was to be made or deleted");
    outcome.ok_or(Code::Interrupted)?.map_err(|error| error.code)
}
