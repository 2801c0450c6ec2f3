//! Teams that fill their projects and empty them, while the operator deletes those and makes them anew.

use std::time::Duration;

use futures::future::join_all;
use roost_node::{Node, Quotas};
use roost_types::{Code, Kind, Name, Result, Settings};

use crate::client::{Ask, Call, Failure};
use crate::oracle::demand;
use crate::workload::name;
use crate::world::World;

/// After this long, no room is kept for a call whose outcome is not known.
const RESERVATIONS_END_MS: u64 = 65_000;

/// One name of a project, and the teams that have it in turn.
pub struct Tenant {
    project: Name,
    max_machines: Option<u64>,
    /// The root disk of its next machine. No two creates ask for the same.
    disk_mib: std::cell::Cell<u32>,
}

impl Tenant {
    /// One with a quota, and one without.
    pub fn draw_two(world: &World) -> [Self; 2] {
        [("alpha", Some(world.chance.within(1..4)), 20_000), ("beta", None, 30_000)].map(
            |(project, max_machines, mib)| Self {
                project: name(project),
                max_machines,
                disk_mib: mib.into(),
            },
        )
    }

    /// Makes calls until `end`.
    pub async fn run(&self, world: &World, end: Duration) {
        let chance = &world.chance;
        let soon = || world.executor.sleep(chance.millis(0..chance.one_of([5, 100, 1000])));
        let make = async |_| {
            soon().await;
            drop(world.call(self.any_making(world)).await);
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
        for _ in 0..self.max_machines.unwrap_or(0) {
            let outcome = world.call(self.own(self.create(false).of(&self.project))).await;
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

    fn create(&self, is_named: bool) -> Ask {
        let disk_mib = self.disk_mib.replace(self.disk_mib.get() + 1);
        Ask::Create {
            settings: Settings { memory_mib: 8, disk_mib, ..Settings::default() },
            is_named,
        }
    }

    fn any_making(&self, world: &World) -> Call {
        // Both projects use the same names, which so pass from one to the other.
        let any = || name(format!("t{}", world.chance.within(0..8)));
        let things = world.oracle().things_of(&self.project, u64::MAX);
        let parent = world.chance.pick(things.into_iter().filter(|it| it.kind == Kind::Machine));
        self.own(match (world.chance.within(0..4), parent) {
            (0, _) => Ask::CreateVolume.of(&name(format!("w{}", world.chance.within(0..3)))),
            (1, Some(parent)) => Ask::Fork { child: any(), checkpoint: None }.of(&parent.name),
            _ => self.create(true).of(&any()),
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
        let (project, quotas) =
            (self.project.clone(), Quotas { machines: self.max_machines, ..Quotas::default() });
        as_operator(world, |node| async move { node.create_project(&project, quotas, None).await })
            .await
    }

    async fn delete(&self, world: &World) -> Result<(), Code> {
        let (project, since) = (self.project.clone(), world.oracle().commit_count());
        let outcome =
            as_operator(world, |node| async move { node.delete_project(&project).await }).await;
        let oracle = world.oracle();
        let is_true = outcome != Err(Code::ProjectInUse)
            || !oracle.things_of(&self.project, since).is_empty();
        demand!(oracle, is_true, "answer-shape", "{} was empty, and got 409", self.project);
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
