//! Deletes of an image that outlast their callers, and images that are forks of others.

use futures::StreamExt;
use roost_chunks::{Cache, Chunks, Draft, MemoryMedium, Space, verify};
use roost_fence::image::NotBegun;
use roost_fence::index::Shard;
use roost_fence::record::Image;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{PAGE_BYTES, Shape};

use super::*;

impl Host {
    async fn make_image(&self) {
        let shape: Shape = roost_types::Settings::default().shape();
        let builder = self.fence.begin_image(&name(), shape).await.expect("a bucket");
        let builder = builder.expect("the name is free");
        let mut image = builder.last().image().expect("it is being built").clone();
        image.is_ready = true;
        builder.resign(State::Image(image.into()), CLASS).await.expect("no rival");
    }

    async fn delete_image(&self) -> bool {
        let deleted = self.fence.delete_image(&name(), self.env.now() + REQUEST_DEADLINE).await;
        deleted.is_ok_and(|tombstone| tombstone.is_some())
    }
}

/// Has the image replaced while a delete suffers `fault`, which ends after `held_up`.
async fn replace_under_a_delete(fault: Fault, held_up: Duration) {
    let [late, other] = hosts();
    other.make_image().await;
    late.suffer(fault);
    let replace = async {
        sleep(held_up / 2).await;
        assert!(other.delete_image().await);
        other.make_image().await;
        sleep(held_up / 2).await;
        late.suffer(Fault::None);
    };
    let (has_deleted, ()) = tokio::join!(late.delete_image(), replace);
    assert!(!has_deleted && other.delete_image().await, "the new image was deleted");
}

#[tokio::test(start_paused = true)]
async fn a_delete_whose_tombstone_lost_spares_the_next_image_of_that_name() {
    for held_up_s in [2, 60] {
        replace_under_a_delete(Fault::NoWrites, Duration::from_secs(held_up_s)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_reads_the_log_after_its_deadline_deletes_nothing() {
    let [host] = hosts();
    host.make_image().await;
    host.suffer(Fault::SlowReads);
    let deadline = host.env.now() + Duration::from_millis(500);
    assert!(host.fence.delete_image(&name(), deadline).await.is_err());
    assert!(host.delete_image().await);
}

fn image_log(name: &str) -> LogName {
    LogName::image(&name.parse().expect("a good name"))
}

impl Host {
    fn plain_bucket(&self) -> Bucket {
        Bucket::new(self.env.clone(), self.link.clone())
    }

    /// Makes an image that begins as `first`, and then writes each of `pages` in a pack of its own.
    async fn make_from(&self, name: &str, first: &Image, pages: &[u64]) -> Result<Image, NotBegun> {
        let log = image_log(name);
        let mut writer = self.fence.begin_image_as(&log.name, first).await.expect("a bucket")?;
        let mut image = writer.last().image().expect("it is being built").clone();
        let cache = Cache::in_memory(MemoryMedium::default(), 1 << 24);
        let chunks = Chunks::new(self.env.clone(), self.plain_bucket(), cache);
        let disk = Space::open(&chunks, image.snapshot.disk.clone(), 1 << 20);
        for &page in pages {
            let words = (0..300 * PAGE_BYTES / 8).flat_map(|_| self.env.random().to_le_bytes());
            disk.write(page * 1000, &Vec::from_iter(words));
            let mut draft = Draft::new(&chunks, log.clone(), writer.last().next(), CLASS);
            image.snapshot.disk = draft.add(&disk.freeze()).await.expect("a bucket").manifest;
            let (pack, staged) = draft.finish().await.expect("a bucket");
            let state = State::Image(image.clone().into());
            writer.append(pack, Epoch::default(), state, CLASS).await.expect("no rival");
            staged.committed();
        }
        self.fence.finish_image(writer, image.clone()).await.expect("no rival");
        Ok(image)
    }

    async fn drop_image(&self, name: &str) {
        let (log, deadline) = (image_log(name), self.env.now() + REQUEST_DEADLINE);
        self.fence.delete_image(&log.name, deadline).await.expect("a bucket");
        let life = Intent { log, position: Position::default() };
        if let Ok(BirthOutcome::Over(tail)) = self.fence.birth_outcome(&life, CLASS).await {
            self.fence.collect_life(&life, &tail).await.expect("a bucket");
        }
    }

    /// How many of the packs that [`Host::make_from`] wrote are left.
    async fn packs(&self) -> usize {
        let objects = self.plain_bucket().list_all("images/", CLASS).await.expect("a bucket");
        objects.iter().filter(|object| object.size > 1 << 20).count()
    }

    async fn assert_whole(&self, image: &Image) {
        let checked = verify(&self.plain_bucket(), &image.snapshot.disk).await.expect("a bucket");
        assert_eq!(checked.problems, []);
    }
}

fn blank() -> Image {
    Image::blank(roost_types::Settings::default().shape())
}

#[tokio::test(start_paused = true)]
async fn deleted_images_keep_just_the_packs_that_their_descendants_read() {
    let [host] = hosts();
    let a = host.make_from("a", &blank(), &[0, 1, 2]).await.unwrap();
    let b = host.make_from("b", &a.fork(&image_log("a")), &[0, 3]).await.unwrap();
    let c = host.make_from("c", &b.fork(&image_log("b")), &[1, 3]).await.unwrap();
    let (of_c, birth) = (c.origin(&image_log("c")), c.birth);
    assert_eq!(host.fence.pin(&of_c, &name(), birth, CLASS).await, Ok(true));
    assert_eq!(host.packs().await, 7);

    for (deleted, left) in [("a", 6), ("b", 5), ("a", 4), ("c", 4), ("b", 4), ("a", 4)] {
        host.drop_image(deleted).await;
        assert_eq!(host.packs().await, left, "after {deleted}");
        host.assert_whole(&c).await;
    }
    let listing =
        host.fence.list_index(Shard::all().collect(), CLASS).next().await.unwrap().unwrap();
    assert_eq!(listing.deleted.len(), 3, "each pinned record is marked");
    host.fence.unpin(&of_c, &LogName::machine(&name()), birth).await.unwrap();
    for deleted in ["c", "b", "a"] {
        host.drop_image(deleted).await;
    }
    assert_eq!(host.packs().await, 0);
    assert_eq!(host.plain_bucket().list_all("forks/", CLASS).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn an_image_whose_parent_is_deleted_as_it_begins_is_refused_or_whole() {
    let mut outcomes = [0, 0];
    for delay_ms in (0..4000).step_by(250) {
        let [forker, deleter] = hosts();
        let first = forker.make_from("a", &blank(), &[0]).await.unwrap().fork(&image_log("a"));
        forker.suffer(Fault::SlowListings(Duration::from_secs(1)));
        let (made, ()) = tokio::join!(forker.make_from("b", &first, &[]), async {
            sleep(Duration::from_millis(delay_ms)).await;
            deleter.drop_image("a").await;
        });
        match &made {
            Ok(image) => deleter.assert_whole(image).await,
            Err(why) => assert_eq!((*why, deleter.packs().await), (NotBegun::ParentGone, 0)),
        }
        outcomes[usize::from(made.is_ok())] += 1;
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}
