//! Entries that collection rewrites or that others lean on, and readers who were paused meanwhile.

use roost_fence::record::{Checkpoint, Machine, Receipt, Share, Tombstone};

use super::*;

const BIRTH: Birth = Birth { position: Position { generation: 0, index: 0 }, nonce: 1 };

/// A machine with so many checkpoints, whose record has at least `padding` bytes besides.
pub fn machine(checkpoints: usize, padding: usize) -> State {
    let host = "host".parse().expect("a good name");
    let receipt = Receipt {
        request: RequestId([0; 16]),
        epoch: Epoch(1),
        host,
        parent_epoch: None,
        settings: None,
    };
    let checkpoint =
        |number| Checkpoint::new(format!("{number:016}"), 0, Epoch(1), Default::default());
    let environment = [("PADDING".to_owned(), "x".repeat(padding))].into();
    let profile = Arc::new(roost_types::Profile { environment, ..Default::default() });
    let (settings, saved, shares) = Default::default();
    let kept = (0..checkpoints).map(checkpoint).collect();
    State::Machine(
        Machine::new(BIRTH, receipt, None, settings, profile, saved, kept, shares, None).into(),
    )
}

impl Host {
    /// Commits, and deletes at once whatever that has dropped.
    async fn append(&self, writer: &mut Writer, state: State) {
        let dropped = writer.append(Vec::new(), Epoch(1), state, CLASS).await.expect("no rival");
        let keys: Vec<_> = dropped.iter().map(|pack| pack.key()).collect();
        self.link.delete(&keys).await.expect("a bucket");
    }

    async fn delete_and_collect(&self, writer: Writer) {
        let tombstone = State::Tombstone(Tombstone { birth: Some(BIRTH), ..Tombstone::default() });
        let intent = Intent { log: writer.log().name().clone(), position: BIRTH.position };
        let log = writer.log().clone();
        writer.resign(tombstone, CLASS).await.expect("no rival");
        let tail = log.tail(CLASS).await.expect("a bucket").expect("a log");
        assert!(self.fence.collect_life(&intent, &tail).await.expect("a bucket").done);
        let born = log.read(BIRTH.position, CLASS).await.expect("a bucket").expect("it stays");
        assert_eq!(born.state, State::Redacted(BIRTH));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_does_not_take_a_redacted_entry_for_the_tail() {
    let [host, reader] = hosts();
    let owner = host.claim(None).await.unwrap();
    reader.suffer(Fault::SlowReads);
    let between_its_list_and_its_read = async {
        sleep(Duration::from_millis(500)).await;
        host.delete_and_collect(owner).await;
    };
    let (found, ()) = tokio::join!(reader.tail(), between_its_list_and_its_read);
    assert!(matches!(found.state, State::Tombstone(_)), "{found:?}");
}

#[tokio::test(start_paused = true)]
async fn redacted_entries_still_refuse_an_old_owner_and_a_paused_creator() {
    let [old, new] = hosts();
    let mut stale = old.claim(None).await.unwrap();
    commit(&mut stale, 1).await.unwrap();
    new.delete_and_collect(new.take_over().await).await;
    assert_eq!(commit(&mut stale, 2).await, Err(Fenced));
    assert!(old.claim(None).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_birth_in_doubt_is_recognised_after_it_has_been_redacted() {
    let [slow, other] = hosts();
    slow.suffer(Fault::LoseOneAnswer);
    let meanwhile = async { other.delete_and_collect(other.take_over().await).await };
    let (born, ()) = tokio::join!(biased; slow.claim(None), meanwhile);
    assert!(born.is_ok(), "its creator would make it a second time");
}

/// A deleted machine keeps its pin for as long as a fork of its own reads the grandparent's packs.
#[tokio::test(start_paused = true)]
async fn the_pin_of_a_machine_whose_birth_has_been_redacted_still_counts() {
    let [host] = hosts();
    let (parent, position) = (LogName::machine(&"parent".parse().unwrap()), Position::default());
    let origin = Origin { parent, parent_birth: position, share: position };
    let pin = pin_key(&origin, &name(), BIRTH);
    host.link.put(&pin, Vec::new(), Condition::None).await.unwrap();
    let log = host.fence.log(LogName::machine(&name()));
    host.delete_and_collect(log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap()).await;
    assert!(host.fence.is_pinned(&origin.parent, position).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn the_pin_of_a_machine_whose_log_has_been_lost_counts_for_as_long_as_it_has_forks() {
    let [host] = hosts();
    let (parent, position) = (LogName::machine(&"parent".parse().unwrap()), Position::default());
    let origin = Origin { parent, parent_birth: position, share: position };
    host.link.put(&pin_key(&origin, &name(), BIRTH), Vec::new(), Condition::None).await.unwrap();
    let log = host.fence.log(LogName::machine(&name()));
    let State::Machine(mut middle) = machine(0, 0) else { unreachable!() };
    middle.origin = Some(origin.clone());
    middle.shares.push(Share { id: position, open: true, packs: Vec::new(), inherits: true });
    log.claim(None, Epoch(1), State::Machine(middle), CLASS).await.unwrap();
    let (of_middle, child) =
        (Origin { parent: log.name().clone(), ..origin }, "child".parse().unwrap());
    assert!(host.fence.pin(&of_middle, &child, BIRTH, CLASS).await.unwrap());
    sleep(Duration::from_secs(1)).await;

    // As the guide advises for a lost log, something else is put in its place.
    host.link.delete(&[log.entry(position).key()]).await.unwrap();
    log.claim(None, Epoch(1), State::Tombstone(Tombstone::default()), CLASS).await.unwrap();
    let is_pinned = async || host.fence.is_pinned(&origin.parent, position).await.unwrap();
    assert!(is_pinned().await, "a living fork's packs would be deleted");
    host.fence.unpin(&of_middle, &LogName::machine(&child), BIRTH).await.unwrap();
    assert!(!is_pinned().await);
}

/// H30. Its log may yet be put back, so only an operator can free that pin.
#[tokio::test(start_paused = true)]
async fn the_pin_of_a_lost_fork_whose_name_had_been_used_before_is_kept() {
    let [host] = hosts();
    let (parent, position) =
        (LogName::machine(&"parent".parse().expect("all is well")), Position::default());
    let origin = Origin { parent, parent_birth: position, share: position };
    let birth = Birth { position: Position { generation: 2, index: 0 }, nonce: 1 };
    host.link
        .put(&pin_key(&origin, &name(), birth), Vec::new(), Condition::None)
        .await
        .expect("all is well");
    let is_pinned =
        async || host.fence.is_pinned(&origin.parent, position).await.expect("all is well");
    is_pinned().await;
    let intent = Intent { log: LogName::machine(&name()), position: birth.position };
    host.fence.abort_birth(&intent, CLASS).await.expect("all is well");
    assert!(is_pinned().await);
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_claim_that_alone_has_a_share_is_noticed() {
    let [host] = hosts();
    let mut owner = host.log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap();
    let State::Machine(mut parent) = machine(0, 0) else { unreachable!() };
    // The share keeps its own entry's predecessor for its pages, so the log can fall back to that.
    owner.append(Vec::new(), Epoch(1), machine(0, 0), CLASS).await.unwrap();
    let (kept, id) = (owner.last().position, owner.last().next());
    parent.shares.push(Share { id, open: true, packs: vec![(kept, None)], inherits: false });
    owner.append(Vec::new(), Epoch(1), State::Machine(parent), CLASS).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let claim = host.take_over().await.last().clone();
    host.collect(&claim).await;
    host.link.delete(&[host.log.entry(claim.position).key()]).await.unwrap();
    assert!(host.log.tail(CLASS).await.is_err_and(|it| it.is_damage()), "the share is gone");
}

#[tokio::test(start_paused = true)]
async fn a_base_stays_while_it_is_named_and_a_seal_that_was_one_stays_for_ever() {
    let [host] = hosts();
    let mut owner = host.log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap();
    let positions = async || -> Vec<_> {
        let objects = host.log.objects(Position::default(), CLASS).await.unwrap();
        objects.iter().map(|it| (it.position.generation, it.position.index)).collect()
    };
    for _ in 0..4 {
        host.append(&mut owner, machine(256, 0)).await;
        host.collect(owner.last()).await;
        assert_eq!(host.tail().await, *owner.last());
    }
    assert_eq!(positions().await, [(0, 0), (1, 0), (1, 3)]);

    let mut owner = host.take_over().await;
    host.collect(owner.last()).await;
    for checkpoints in [256, 256, 255, 255, 255, 0] {
        host.append(&mut owner, machine(checkpoints, 0)).await;
        assert_eq!(host.tail().await.state, machine(checkpoints, 0));
    }
    assert_eq!(positions().await, [(0, 0), (1, 4), (2, 5)]);
}

#[tokio::test(start_paused = true)]
async fn a_base_costs_a_reader_no_round_trip() {
    for (checkpoints, padding, rounds) in [(2, 0, 1), (256, 0, 2), (2, 9000, 2), (256, 9000, 2)] {
        let [host] = hosts();
        let state = machine(checkpoints, padding);
        let mut owner = host.log.claim(None, Epoch(1), state.clone(), CLASS).await.unwrap();
        host.append(&mut owner, state.clone()).await;
        host.suffer(Fault::SlowReads);
        let began = Instant::now();
        assert_eq!(host.tail().await.state, state);
        assert_eq!(began.elapsed().as_secs(), rounds, "{checkpoints} and {padding}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_base_that_has_gone_means_a_later_entry_or_else_damage() {
    let [host, reader] = hosts();
    let mut owner = host.log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap();
    host.append(&mut owner, machine(256, 0)).await;
    host.append(&mut owner, machine(256, 0)).await;
    reader.suffer(Fault::SlowReads);
    let between_its_two_reads = async {
        sleep(Duration::from_millis(1500)).await;
        host.append(&mut owner, machine(255, 0)).await;
        host.append(&mut owner, machine(255, 0)).await;
    };
    let (found, ()) = tokio::join!(reader.tail(), between_its_two_reads);
    assert_eq!(found.state, machine(255, 0));

    let base = host.log.entry(found.base.unwrap().position).key();
    host.link.delete(std::slice::from_ref(&base)).await.unwrap();
    let error = host.log.tail(CLASS).await.unwrap_err();
    assert!(matches!(&error, FenceError::Unreadable { key, .. } if *key == base), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_was_fenced_sweeps_the_side_packs_that_it_had_uploaded() {
    for is_deleted in [false, true] {
        let [old, new] = hosts();
        let mut stale = old.claim(None).await.unwrap();
        let owner = new.take_over().await;
        if is_deleted {
            new.delete_and_collect(owner).await;
        }
        let fence_entries = new.log.objects(Position::default(), CLASS).await.unwrap();
        let side = roost_chunks::PackId { side: Some(7), ..old.log.entry(stale.last().next()) };
        old.link.put(&side.key(), vec!["memory".into()], Condition::None).await.unwrap();
        assert_eq!(commit(&mut stale, 1).await, Err(Fenced));
        sleep(Duration::from_secs(300)).await;
        assert_eq!(new.log.objects(Position::default(), CLASS).await.unwrap(), fence_entries);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_commit_is_swept_from_a_log_that_lives_on() {
    let [host] = hosts();
    let mut owner = host.claim(None).await.unwrap();
    host.suffer(Fault::LoseOneAnswer);
    commit(&mut owner, 1).await.unwrap();
    let key = host.log.entry(owner.last().position).key();
    let copy = host.link.get(&key, Part::Whole).await.unwrap().bytes;
    Collector::of(&host).await.commit(&mut owner, state(2)).await;
    sleep(Duration::from_secs(60)).await;
    host.link.put(&key, vec![copy], Condition::Absent).await.unwrap();
    sleep(Duration::from_secs(240)).await;
    assert!(host.link.get(&key, Part::Whole).await.is_err());
    assert_eq!(host.tail().await, *owner.last());
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_tombstone_lost_sweeps_the_upload_that_it_had_abandoned() {
    let [old, new] = hosts();
    let stale = old.claim(None).await.unwrap();
    new.take_over().await;
    let side = roost_chunks::PackId { side: Some(7), ..old.log.entry(stale.last().next()) }.key();
    old.link.put(&side, vec!["memory".into()], Condition::None).await.unwrap();
    let tombstone = State::Tombstone(Tombstone { birth: Some(BIRTH), ..Tombstone::default() });
    assert_eq!(stale.resign(tombstone, CLASS).await, Err(Fenced));
    sleep(Duration::from_secs(300)).await;
    assert!(old.link.get(&side, Part::Whole).await.is_err(), "the abandoned pack stays");
}

/// Until its owner hears that a commit has landed, a guest pages from the record before it.
#[tokio::test(start_paused = true)]
async fn a_sweep_spares_what_a_commit_dropped_until_its_writer_has_heard_that_it_landed() {
    for follows_a_claim in [false, true] {
        let [host, other] = hosts();
        let mut owner = host.log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap();
        let position = owner.last().next();
        let pack = roost_chunks::PackId { side: Some(7), ..host.log.entry(position) }.key();
        host.link.put(&pack, vec!["memory".into()], Condition::None).await.unwrap();
        let State::Machine(mut user) = machine(0, 0) else { unreachable!() };
        let packs = vec![(position, Some(7))];
        user.shares.push(Share { id: position, open: true, packs, inherits: false });
        host.append(&mut owner, State::Machine(user)).await;
        if follows_a_claim {
            owner = host.take_over().await;
        }

        host.suffer(Fault::LoseOneAnswer);
        let in_doubt = async {
            host.suffer(Fault::NoWrites);
            let life = Intent { log: host.log.name().clone(), position: BIRTH.position };
            other.fence.sweep_later(life);
            sleep(Duration::from_secs(300)).await;
            assert!(other.tail().await.machine().unwrap().shares.is_empty(), "it has landed");
            assert!(host.link.get(&pack, Part::Whole).await.is_ok(), "a pack in use was deleted");
            host.suffer(Fault::None);
        };
        tokio::join!(biased; host.append(&mut owner, machine(0, 0)), in_doubt);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lands_after_the_last_sweep_is_scavenged() {
    for lives_again in [false, true] {
        let [host, other] = hosts();
        let mut owner = host.claim(None).await.unwrap();
        host.suffer(Fault::LoseOneAnswer);
        commit(&mut owner, 1).await.unwrap();
        let key = host.log.entry(owner.last().position).key();
        let copy = host.link.get(&key, Part::Whole).await.unwrap().bytes;
        host.delete_and_collect(owner).await;
        if lives_again {
            let born = |birth| {
                let State::Volume(volume) = state(0) else { unreachable!() };
                State::Volume(Volume { birth, ..*volume }.into())
            };
            let last = host.tail().await;
            let born = host.log.claim_for_birth(Some(&last), born, CLASS).await;
            commit_as_it_is(&mut born.unwrap().unwrap()).await;
        }
        sleep(Duration::from_secs(200)).await;
        let before = host.log.objects(Position::default(), CLASS).await.unwrap();
        host.link.put(&key, vec![copy], Condition::Absent).await.unwrap();
        other.fence.scavenge(|_| lives_again).await.unwrap();
        assert!(host.link.get(&key, Part::Whole).await.is_err(), "the late copy stays");
        assert_eq!(host.log.objects(Position::default(), CLASS).await.unwrap(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_is_scavenged_though_an_earlier_life_still_has_its_intent_record() {
    for lives_again in [false, true] {
        let [host] = hosts();
        let begin_life = async |last: Option<&Record>| {
            let born = |birth| {
                let State::Volume(volume) = state(0) else { unreachable!() };
                State::Volume(Volume { birth, ..*volume }.into())
            };
            let mut owner = host.log.claim_for_birth(last, born, CLASS).await.unwrap().unwrap();
            commit_as_it_is(&mut owner).await;
            owner
        };
        let end_life = async |owner: Writer| {
            let tombstone = Tombstone { birth: owner.last().birth(), ..Tombstone::default() };
            owner.resign(State::Tombstone(tombstone), CLASS).await.unwrap();
            host.log.tail(CLASS).await.unwrap().unwrap()
        };
        // The first life is not collected, as if a fork were reading it.
        let first = end_life(begin_life(None).await).await.record;
        let owner = begin_life(Some(&first)).await;
        let key = host.log.entry(owner.last().position).key();
        let copy = host.link.get(&key, Part::Whole).await.unwrap().bytes;
        let tail = end_life(owner).await;
        let intent = Intent { log: host.log.name().clone(), position: first.next() };
        assert!(host.fence.collect_life(&intent, &tail).await.unwrap().done);
        if lives_again {
            begin_life(Some(&tail.record)).await;
        }
        sleep(Duration::from_secs(200)).await;
        host.link.put(&key, vec![copy], Condition::Absent).await.unwrap();
        host.fence.scavenge(|_| lives_again).await.unwrap();
        assert!(host.link.get(&key, Part::Whole).await.is_err(), "the late copy stays");
    }
}

async fn commit_as_it_is(writer: &mut Writer) {
    writer
        .append(Vec::new(), Epoch(1), writer.last().state.clone(), CLASS)
        .await
        .expect("no rival");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_log_can_be_deleted_though_the_base_of_its_last_sound_entry_has_gone() {
    let [host] = hosts();
    let mut owner = host.log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap();
    for _ in 0..3 {
        owner.append(Vec::new(), Epoch(1), machine(256, 0), CLASS).await.unwrap();
    }
    let base = host.log.entry(owner.last().base.unwrap().position).key();
    host.link.delete(&[base]).await.unwrap();

    let remains = host.log.remains(CLASS).await.unwrap().unwrap();
    assert_eq!(remains.birth(), BIRTH);
    let tombstone = host.log.delete_damaged(&remains, CLASS).await.unwrap().unwrap();
    assert_eq!(host.tail().await, tombstone);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_machines_collection_spares_what_its_volumes_next_holder_may_still_read() {
    let [host, next] = hosts();
    let mut volume = host.claim(None).await.unwrap();
    commit(&mut volume, 1).await.unwrap();
    let pack = volume.log().entry(volume.last().position).key();
    // Its next holder's first commit has landed, and refers to nothing that is older.
    let mut holder = next.take_over().await;
    let State::Volume(mut held) = state(2) else { unreachable!() };
    held.holder = Some(Holder { machine: name(), birth: Birth { nonce: 2, ..BIRTH } });
    holder.append(Vec::new(), Epoch(1), State::Volume(held), CLASS).await.unwrap();

    let State::Machine(mut deleted) = machine(0, 0) else { unreachable!() };
    deleted.settings.volume = Some(name());
    let log = host.fence.log(LogName::machine(&name()));
    let writer = log.claim(None, Epoch(1), State::Machine(deleted), CLASS).await.unwrap();
    host.delete_and_collect(writer).await;
    assert!(host.link.get(&pack, Part::Whole).await.is_ok(), "a pack in use was deleted");
}

#[tokio::test(start_paused = true)]
async fn the_ancestors_of_a_chain_do_not_wait_for_each_others_deletes() {
    let [host] = hosts();
    let (mut origin, mut logs) = (None, Vec::new());
    for generation in 0..200 {
        let name = format!("fork{generation}").parse().unwrap();
        let log = host.fence.log(LogName::machine(&name));
        if let Some(origin) = &origin {
            let pin = pin_key(origin, &name, BIRTH);
            host.link.put(&pin, Vec::new(), Condition::None).await.unwrap();
        }
        let mut writer = log.claim(None, Epoch(1), machine(0, 0), CLASS).await.unwrap();
        commit_as_it_is(&mut writer).await;
        let id = writer.last().position;
        let shares = vec![Share { id, open: false, packs: vec![(id, None)], inherits: true }];
        let tombstone = Tombstone::new(Some(BIRTH), shares, origin);
        writer.resign(State::Tombstone(tombstone), CLASS).await.unwrap();
        origin =
            Some(Origin { parent: log.name().clone(), parent_birth: BIRTH.position, share: id });
        logs.push(log);
    }
    let began = Instant::now();
    let mut next = origin.map(|it| Intent { log: it.parent, position: it.parent_birth });
    while let Some(parent) = next {
        next = host.fence.collect_parent(&parent).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert!(began.elapsed() < Duration::from_secs(300), "it took {:?}", began.elapsed());
    for log in logs {
        assert_eq!(log.objects(Position::default(), CLASS).await.unwrap().len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn sweeps_that_fall_due_together_hold_up_no_other_background_call() {
    let [host] = hosts();
    host.link.set_latency(|_, _, _| Duration::from_millis(10));
    for number in 0..20_000 {
        let log = LogName::machine(&format!("m{number}").parse().unwrap());
        host.fence.sweep_later(Intent { log, position: Position::default() });
    }
    sleep(roost_fence::tuning::SWEEP_DELAYS[1] + Duration::from_millis(5)).await;
    let listing = host.log.objects(Position::default(), Class::Background);
    assert_eq!(timeout(Duration::from_millis(100), listing).await, Ok(Ok(Vec::new())));
}
