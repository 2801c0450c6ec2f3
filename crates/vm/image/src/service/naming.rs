//! Giving a name to a build's image, and taking it away.
//!
//! A build reads the end of the name's log, then checks its [bid](crate::records::bids), and then
//! writes only what follows that end. Whoever takes a bid away writes to the log afterwards. So
//! however long a host pauses, its entries either land before those, or are refused.
//!
//! A build that a later one has overtaken writes nothing. It counts as made, and replaced at once.

use futures::future::{join_all, try_join_all};
use roost_fence::image::NameState;
use roost_fence::record::{Image, Record};
use roost_node::Node;
use roost_types::{Code, Error, Instant, LogName, Name, Result};
use uuid::Uuid;

use super::{Builds, latest_key};
use crate::names::Title;
use crate::records::bids::Bids;
use crate::records::{BuildRecord, Phase};
use crate::tuning::SILENCE_LIMIT;
use crate::workshop::Workshop;

const DELETED: &str = "it was deleted while it was being made";
const OVERTAKEN: &str = "a build that began later has taken its name";

/// What a list has shown under a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Listed {
    /// The nonce of its image's birth, if it had an image.
    pub nonce: Option<u64>,
    /// The build that was under way, if one was.
    pub build: Option<Uuid>,
}

impl Listed {
    /// Refuses if the image in `last` was neither shown, nor made by the build that was.
    fn check(self, name: &Name, last: Option<&Record>) -> Result<()> {
        let is_shown = |image: &Image| {
            self.nonce == Some(image.birth.nonce)
                || self.build.is_some_and(|build| image.build == Some(build.into_bytes()))
        };
        let replaced = || roost_node::replaced(LogName::image(name));
        last.and_then(Record::image).is_none_or(is_shown).then_some(()).ok_or_else(replaced)
    }
}

impl Workshop {
    /// Gives a fork of the image `hidden` each name that `build` still has a bid to, and fails if
    /// there is none.
    pub(super) async fn give_names(&self, build: &BuildRecord, hidden: &Name) -> Result<()> {
        let name = |title| self.retried(move || self.give_name(build, hidden, title));
        let named = join_all(Vec::from_iter(build.order.titles.iter().map(name))).await;
        match named.into_iter().collect::<Result<Vec<_>>>()?.contains(&true) {
            true => Ok(()),
            false => Err(Code::NameTaken.because(format!("{OVERTAKEN}, or {DELETED}"))),
        }
    }

    /// Says whether `title` stands for the build's image, or for one that has replaced that. Several
    /// hosts may do this at once.
    #[roost_types::boxed]
    async fn give_name(&self, build: &BuildRecord, hidden: &Name, title: &Title) -> Result<bool> {
        let (name, replaces) = (build.order.scope.name_of(title), build.order.replaces);
        let (new, last) = futures::try_join!(self.find(hidden), self.last_record(&name))?;
        let is_named = match last.as_ref().and_then(Record::image).filter(|it| it.is_ready) {
            Some(Image { parent: Some(origin), .. }) if origin.parent.name == *hidden => true,
            Some(_) if !replaces => {
                return Err(Code::NameTaken.because("another image has taken its name meanwhile"));
            }
            _ if !self.use_bid(build, &name).await? => {
                replaces && self.is_replaced(build, &name).await?
            }
            _ => {
                let title = Some(title.to_string()).filter(|it| it != name.unqualified().as_str());
                self.put_after(&name, last, Image { title, ..new.ok_or_else(lost)?.fork() })
                    .await?;
                true
            }
        };
        self.mark_moving(&name, false).await.map(|()| is_named)
    }

    /// The builds that may yet take `name`, for a command that is to make an image under it. This refuses
    /// if any is at work. One that has fallen silent may have no host left to end it, so it is no obstacle.
    pub(crate) async fn idle_bidders(&self, name: &Name) -> Result<Vec<Uuid>> {
        let bidders = self.records.bids(name).await?.builds;
        for &id in &bidders {
            if let Some(build) = self.records.build(id).await?
                && build.phase.is_under_way()
                && !self.records.is_older(build.updated_unix_ms, SILENCE_LIMIT)
            {
                let why = format!("an image {name} is already being made");
                return Err(Code::NameTaken.because(why));
            }
        }
        Ok(bidders)
    }

    /// Says whether `build` may take `name`. If so, no earlier build may from now on.
    async fn use_bid(&self, build: &BuildRecord, name: &Name) -> Result<bool> {
        if self.records.change_bids(name, |bids| bids.overtake(build.id)).await? {
            return Ok(true);
        }
        // Nothing says what has overtaken an older release's build, so it only fills a gap.
        Ok(!build.has_bids && self.fence.name_state(name).await? == NameState::Moving)
    }

    /// Whether a later build has overtaken `build`, and is ready. Until then `name` may lead to no image
    /// or to an older one, so there is no answer yet.
    async fn is_replaced(&self, build: &BuildRecord, name: &Name) -> Result<bool> {
        let bids = self.records.bids(name).await?;
        let Some(&later) = bids.overtaken.get(&build.id) else { return Ok(false) };
        let phase = self.records.build(later).await?.map(|it| it.phase);
        if phase.as_ref().is_some_and(Phase::is_under_way) {
            self.node.iter().for_each(Node::note_name_awaited);
            return Err(Code::Unavailable.because(format!("image {name} is being replaced")));
        }
        Ok(phase == Some(Phase::Ready))
    }

    /// Puts `new` in place of whatever lives in `last`, unless the log has gone on.
    #[roost_types::boxed]
    async fn put_after(&self, name: &Name, mut last: Option<Record>, new: Image) -> Result<()> {
        let (log, now) = (self.fence.log(LogName::image(name)), self.records.now_unix_ms());
        let contended = |_| Code::Unavailable.because(format!("the name {name} is contended"));
        if last.as_ref().and_then(Record::image).is_some() {
            self.mark_moving(name, true).await?;
            let tombstone = log.end_image(last.as_ref(), Some(now)).await.map_err(contended)?;
            self.announce(name, last.insert(tombstone)).await?;
        }
        let first = Image { moving_since_unix_ms: last.as_ref().map(|_| now), ..new };
        let born = self.fence.write_image_birth(&log, last.as_ref(), &first).await?;
        let writer = born.map_err(contended)?.map_err(|_| lost())?;
        let birth = writer.last().birth().expect("it has just been born");
        let image = Image { birth, moving_since_unix_ms: None, ..first };
        self.announce(name, &self.fence.finish_image(writer, image).await.map_err(contended)?).await
    }

    async fn mark_moving(&self, name: &Name, is_moving: bool) -> Result<()> {
        let marked = self.fence.mark_name_moving(name, is_moving).await;
        marked.map_err(|error| Code::Unavailable.because(error))
    }

    pub(super) async fn give_up_bids(&self, build: &BuildRecord) -> Result<()> {
        let (names, remove) = (build.order.names(), |it: &mut Bids| it.retain(|it| it != build.id));
        let changes = names.iter().map(|name| self.records.change_bids(name, remove));
        try_join_all(Vec::from_iter(changes)).await.map(drop)
    }

    /// Fails a build that has yet to make its image, unless it still has a bid for some name.
    async fn stop(&self, id: Uuid, why: &str) -> Result<()> {
        let Some(build) = self.records.build(id).await? else { return Ok(()) };
        for name in build.order.names() {
            if self.records.bids(&name).await?.has(id) {
                return Ok(());
            }
        }
        let stop = |build: &mut BuildRecord| {
            let is_early = matches!(build.phase, Phase::Waiting | Phase::Building);
            if is_early {
                build.phase = Phase::failed(why);
            }
            is_early
        };
        self.records.update(id, stop).await.map(drop)
    }

    /// Deletes any image that has `name`. It writes a tombstone even if none has, which shuts out the
    /// builds that have checked their bids by now.
    async fn shut_out(&self, name: &Name, only: Option<Listed>, deadline: Instant) -> Result<()> {
        let log = self.fence.log(LogName::image(name));
        loop {
            let last = match self.by(deadline, self.last_record(name)).await {
                Err(error) if error.code == Code::Damaged && only.is_none() => {
                    return self.delete_by(name, deadline).await.map(drop);
                }
                last => last?,
            };
            only.map_or(Ok(()), |listed| listed.check(name, last.as_ref()))?;
            if let Ok(tombstone) = log.end_image(last.as_ref(), None).await {
                self.announce(name, &tombstone).await?;
                return self.mark_moving(name, false).await;
            }
        }
    }

    /// What is read after a delete's deadline may be of a build that began after its client gave up.
    async fn by<T>(&self, deadline: Instant, work: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.env.timeout_at(deadline, work).await.ok();
        let late = || Code::Unavailable.because("the bucket did not answer in time");
        outcome.filter(|_| self.env.now() < deadline).ok_or_else(late)?
    }
}

fn lost() -> Error {
    Code::NotFound.because("what was built has been deleted")
}

impl Builds {
    /// Deletes the image that is stored under `name`, and keeps every build that has been ordered from
    /// making another. Says whether there was an image or a build.
    pub async fn delete_image(&self, name: &Name, deadline: Instant) -> Result<bool> {
        self.delete_only(name, None, deadline).await
    }

    /// The same, but it spares any image or build that has come since `only` was listed.
    pub async fn delete_only(
        &self,
        name: &Name,
        only: Option<Listed>,
        deadline: Instant,
    ) -> Result<bool> {
        let (shop, records) = (&self.shop, &self.shop.records);
        let mut has_listed_image = false;
        if let Some(listed) = only {
            let last = shop.by(deadline, shop.last_record(name)).await?;
            listed.check(name, last.as_ref())?;
            has_listed_image = last.is_some_and(|it| it.image().is_some());
        }
        let revoke = |bids: &mut Bids| {
            if shop.env.now() < deadline {
                match only {
                    Some(listed) => listed.build.into_iter().for_each(|it| bids.revoke_up_to(it)),
                    None => bids.revoke_all(),
                }
            }
            bids.revoked.clone()
        };
        let revoked = shop.by(deadline, records.change_bids(name, revoke)).await?;
        if revoked.is_empty() && !has_listed_image {
            let had_build = shop.by(deadline, self.forget_latest(name, only)).await?;
            return Ok(
                only.is_none() && Box::pin(shop.delete_by(name, deadline)).await? || had_build
            );
        }
        let stops = try_join_all(Vec::from_iter(revoked.iter().map(|&id| shop.stop(id, DELETED))));
        let (shut_out, stopped) =
            futures::join!(Box::pin(shop.shut_out(name, only, deadline)), stops);
        shut_out.and(stopped)?;
        self.forget_latest(name, only).await?;
        let forget = |bids: &mut Bids| bids.revoked.retain(|it| !revoked.contains(it));
        records.change_bids(name, forget).await.map(|()| true)
    }

    /// Has `name` no longer show a build that has not made its image and has no bid for it. Says whether
    /// it did show one.
    async fn forget_latest(&self, name: &Name, only: Option<Listed>) -> Result<bool> {
        let (records, key) = (&self.shop.records, latest_key(name));
        let (latest, version) = records.get_with_version(&key).await?;
        let Some(build) = self.read_if(latest).await? else { return Ok(false) };
        let is_unseen =
            build.phase.is_under_way() && only.is_some_and(|it| it.build != Some(build.id));
        if is_unseen || build.phase == Phase::Ready || records.bids(name).await?.has(build.id) {
            return Ok(false);
        }
        self.shop.stop(build.id, DELETED).await?;
        // A host of an older release heeds no bids.
        if !build.has_bids && self.read(build.id).await?.phase.is_under_way() {
            return Err(Code::Unavailable.because(format!("image {name} is nearly ready")));
        }
        records.swap(&key, version, &()).await.map(|_| true)
    }

    /// The stored names of those tags of a template, other than the default, that builds have bids to.
    pub async fn tags_with_bids(&self, template: &Title) -> Result<Vec<Name>> {
        let start = format!("{}{}", self.scope.space(), template.start_of_tags());
        let mut names = self.shop.records.names_with_bids(&start).await?;
        names.retain(|name| name.project() == self.scope.project);
        Ok(names)
    }
}
