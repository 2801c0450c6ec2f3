//! Room for a new image within its project's `max_stored_mib`.
//!
//! An image's size is known only once it has been built, and it counts as soon as it has a name. In
//! between it has a reservation in the ledger of volumes, which is the one that counts bytes. That is
//! under its build's hidden name, which no volume can have, so any host can release it, and hosts that
//! know nothing of it heed it and clear it once it has expired.

use std::sync::Arc;

use roost_fence::project::Reservation;
use roost_fence::record::Image;
use roost_types::{Kind, Name, Result};

use super::ledger::Want;
use super::quotas::Step;
use super::{Node, union};
use crate::api::images::counted_packs;

#[roost_types::boxed]
impl Node {
    /// Reserves `room` for what `image` adds to `project` by taking the stored `names`, or refuses.
    pub async fn reserve_for_image(
        &self,
        project: &Name,
        room: Name,
        names: &[Name],
        image: &Image,
    ) -> Result<()> {
        let node = self.clone().for_project(Some(project.clone()));
        if node.quotas(project).await?.stored_mib.is_none() {
            return Ok(());
        }
        let (machines, _) = node.in_time(node.saved_by_machines(project)).await?;
        let images = node.in_time(node.images_of(project)).await?;
        let new = Vec::from_iter(names.iter().map(|name| counted_packs(name, image)));
        let staying = images.iter().filter(|it| !names.contains(&it.name));
        let before = union(images.iter().map(|it| &it.counted_packs));
        let after = union(staying.map(|it| &it.counted_packs).chain(&new));
        let [before, after] = [before, after].map(|packs| machines.with(&packs).stored_bytes);
        match after.saturating_sub(before).div_ceil(1 << 20).try_into().unwrap_or(u32::MAX) {
            0 => Ok(()),
            mib => node.change_room(project, Step::Reserve, room, mib).await,
        }
    }

    /// Ends any reservation of `room`, once its image counts by itself or never will.
    pub async fn release_for_image(&self, project: &Name, room: Name) {
        // If this fails, the reservation expires.
        drop(self.change_room(project, Step::Release, room, 0).await);
    }

    async fn change_room(&self, project: &Name, step: Step, room: Name, mib: u32) -> Result<()> {
        let want = Arc::new(Want { kind: Kind::Volume, names: vec![room], mib });
        let reservation = Reservation { call: 0, ..self.reservation(mib, 0) };
        self.change_ledger(project, step, want, reservation).await.map(drop)
    }
}
