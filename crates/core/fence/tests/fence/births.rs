//! What surrounds a birth: its note in the index, the mark that a token reserves for it, and the
//! packs that an import uploads ahead of it.

use roost_chunks::PackId;
use roost_fence::tuning::IMPORT_EXPIRY;

use super::*;

fn vole() -> LogName {
    LogName::machine(&"vole".parse().expect("a good name"))
}

impl Host {
    async fn keys(&self, prefix: &str) -> Vec<String> {
        let listed = self.link.objects.list(prefix, None).await.expect("the store is well");
        listed.objects.into_iter().map(|object| object.key).collect()
    }

    /// Uploads one pack, as an import does for a birth at `position`.
    async fn upload(&self, position: Position, tag: u64) -> String {
        let key = PackId { side: Some(1 << 32 | tag), ..self.log.entry(position) }.key();
        self.link
            .objects
            .put(&key, vec!["pages".into()], Condition::None)
            .await
            .expect("it is well");
        key
    }

    async fn scavenge_after(&self, pause: Duration) {
        sleep(pause).await;
        self.fence.scavenge(|_| false).await.expect("the store is well");
    }
}

#[tokio::test(start_paused = true)]
async fn every_birth_of_a_burst_is_noted_however_long_the_bucket_turns_the_notes_away() {
    let [host] = hosts();
    let logs = (0..200).map(|number| LogName::volume(&format!("v{number}").parse().unwrap()));
    let intents = Vec::from_iter(logs.map(|log| Intent { log, position: Position::default() }));
    for intent in &intents {
        host.fence.write_intent(intent, CLASS).await.unwrap();
    }
    host.suffer(Fault::IndexIsBusy);
    for intent in intents {
        host.fence.log(intent.log).claim(None, Epoch(1), state(0), CLASS).await.unwrap();
    }
    sleep(Duration::from_secs(120)).await;
    host.suffer(Fault::None);
    sleep(Duration::from_secs(30)).await;
    let index = host.link.objects.list("index/", None).await.unwrap().objects;
    assert_eq!(index.iter().filter(|intent| intent.size > 0).count(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_reserved_mark_is_shared_by_rivals_and_outlasts_the_tombstones_that_follow_it() {
    let [one, other] = hosts();
    let reserve = async |host: &Host| {
        host.fence.log(vole()).life_for_token(Position::default(), CLASS).await.unwrap()
    };
    let (life, rivals) = tokio::join!(reserve(&one), reserve(&other));
    assert!(life == rivals && life != life.unmarked());

    let log = one.fence.log(vole());
    let last = async || log.tail(CLASS).await.unwrap().unwrap().record;
    let aborted = Intent { log: vole(), position: last().await.next() };
    one.fence.abort_birth(&aborted, CLASS).await.unwrap();
    let stamp = Some(Position { generation: 5, index: 0 });
    log.pad_past(Some(&last().await), stamp, CLASS).await.unwrap().unwrap_err();
    assert_eq!(Some(last().await.position), stamp);
    assert_eq!(Record::next_life(Some(&last().await.redacted())), life);

    assert_eq!(life.check_unborn(Some(life)), Ok(()));
    assert!(Record::next_life(None).check_unborn(Some(life)).is_err(), "the log has been lost");
}

#[tokio::test(start_paused = true)]
async fn a_token_reserves_no_mark_in_place_of_a_lost_birth() {
    let [host] = hosts();
    let (log, position) = (host.fence.log(vole()), Position::default());
    let lost = Intent { log: vole(), position };
    host.fence.write_intent(&lost, CLASS).await.unwrap();
    host.fence.write_birth_note(&lost, CLASS).await.unwrap();
    let refused = log.life_for_token(position, CLASS).await;
    assert!(matches!(refused, Err(FenceError::Incomplete { .. })), "{refused:?}");
    assert_eq!(host.keys("machines/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_import_is_collected_once_it_has_stalled_for_long_and_can_then_no_longer_be_born() {
    let ([host], position) = (hosts(), Position::default());
    let mut uploaded = Vec::new();
    for tag in 0..4 {
        uploaded.push(host.upload(position, tag).await);
        host.scavenge_after(Duration::ZERO).await;
        host.scavenge_after(IMPORT_EXPIRY).await;
        assert_eq!(host.keys("volumes/").await, uploaded, "it is still making progress");
    }
    host.scavenge_after(IMPORT_EXPIRY / 10).await;
    host.scavenge_after(Duration::ZERO).await;
    assert_eq!(host.keys("volumes/").await, [host.log.entry(position).key()]);
    assert_eq!(host.log.claim(None, Epoch(1), state(0), CLASS).await.err(), Some(Fenced));
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_an_import_that_was_born_are_never_collected_though_its_entry_is_lost() {
    let ([host], position) = (hosts(), Position::default());
    let pack = host.upload(position, 0).await;
    host.fence
        .write_intent(&Intent { log: host.log.name().clone(), position }, CLASS)
        .await
        .unwrap();
    host.log.claim(None, Epoch(1), state(0), CLASS).await.unwrap();
    for is_lost in [false, true] {
        if is_lost {
            host.link.objects.delete(&[host.log.entry(position).key()]).await.unwrap();
        }
        for _ in 0..4 {
            host.scavenge_after(IMPORT_EXPIRY).await;
        }
        let keys = host.keys("volumes/").await;
        assert!(keys.contains(&pack) && keys.len() == 2 - usize::from(is_lost), "{keys:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_a_large_index_have_each_wanted_shard_once_and_whole() {
    use futures::TryStreamExt;
    use roost_fence::index::Shard;

    let [host] = hosts();
    let (wanted, mut expected) =
        (Vec::from_iter(Shard::all().filter(|it| it.0 % 3 > 0)), Vec::new());
    for number in 0..20_000 {
        let log = LogName::machine(&format!("m{number}").parse().expect("a good name"));
        let intent = Intent { log, position: Position::default() };
        host.link.objects.put(&intent.key(), vec![], Condition::None).await.expect("it is well");
        expected.extend(wanted.contains(&intent.shard()).then_some(intent));
    }
    let parts = host.fence.list_index(wanted.iter().copied().collect(), CLASS);
    let mut parts: Vec<_> = parts.try_collect().await.expect("the store is well");
    parts.sort_by_key(|part| part.shards.first().copied());
    expected.sort();
    assert!(parts.len() > 2 && parts.iter().flat_map(|part| &part.shards).eq(&wanted));
    for part in parts {
        let its = expected.iter().filter(|it| part.shards.contains(&it.shard()));
        assert!(its.eq(&part.intents) && part.unnoted.iter().eq(&part.intents));
    }
}
