//! Bytes that make no sense are skipped and counted.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parking_lot::Mutex;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::world::{World, gone, key, secs};

fn on_paused_time<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().expect("a runtime").block_on(test)
}

/// A few of each kind of datagram and request that a fleet sends. The first three hosts of any
/// world with this seed are the same incarnations, so these mean something to them.
static REAL: LazyLock<Vec<Bytes>> = LazyLock::new(|| {
    on_paused_time(async {
        let (world, seen) = (World::settled(1, 34).await, Arc::new(Mutex::new(Vec::new())));
        let tapped = seen.clone();
        world.tap(move |bytes| tapped.lock().push(bytes.clone()));
        world.host(1).take(0..20, 1);
        world.env.sleep(secs(1)).await;
        world.set_loss(20);
        world.host(2).gossip.publish(gone(1, 1));
        world.host(2).take(5..1500, 2);
        world.host(1).gossip.announce_ended(world.host(20).incarnation.id);
        world.start(34).gossip.catch_up(&world.runs()).await;
        world.env.sleep(secs(3)).await;
        let mut kinds = std::collections::BTreeMap::<_, Vec<Bytes>>::new();
        for bytes in seen.lock().drain(..) {
            kinds.entry(bytes.get(9).copied()).or_default().push(bytes);
        }
        kinds.into_values().flat_map(|kind| kind.into_iter().take(40)).collect()
    })
});

fn mutated() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), Just(0), Just(0xff)];
    let edits = vec((any::<Index>(), byte, 1..11usize), 0..3);
    (any::<Index>(), edits).prop_map(|(which, edits)| {
        let mut bytes = which.get(&REAL).to_vec();
        for (at, byte, count) in edits {
            let at = at.index(bytes.len());
            bytes.splice(at..=at, std::iter::repeat_n(byte, if byte == 0xff { count } else { 1 }));
        }
        bytes
    })
}

proptest! {
    #[test]
    fn nothing_that_arrives_makes_a_host_panic(
        inputs in vec(prop_oneof![1 => vec(any::<u8>(), 0..200), 9 => mutated()], 1..200),
    ) {
        on_paused_time(async {
            let world = World::settled(1, 3).await;
            let host = world.host(0);
            for input in inputs {
                host.gossip.on_datagram(&input);
                host.gossip.on_call(input.into()).await;
            }
            world.env.sleep(secs(5)).await;
            let listed = host.gossip.list(roost_types::Kind::Machine, None, usize::MAX);
            assert!(listed.iter().all(|row| host.gossip.get(&row.key).as_ref() == Some(row)));
        });
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_row_is_counted_and_spoils_no_other() {
    let world = World::settled(1, 3).await;
    world.env.sleep(secs(5)).await;
    let seen = Arc::new(Mutex::new(Vec::new()));
    let tapped = seen.clone();
    world.tap(move |bytes| tapped.lock().push(bytes.to_vec()));
    world.cut(|from, _| from == 0);
    world.host(0).take(1..4, 1);
    world.env.sleep(secs(1)).await;

    // Host 1 is handed the three rows, with a capital letter in the second one's name.
    let name = key(2).name;
    let is_name = |window: &[u8]| window == name.as_str().as_bytes();
    let find = |bytes: &Vec<u8>| Some((bytes.clone(), bytes.windows(13).position(is_name)?));
    let (mut datagram, at) = seen.lock().iter().find_map(find).unwrap();
    datagram[at] = b'V';
    let reader = world.host(1).gossip;
    reader.on_datagram(&datagram);
    reader.on_datagram(b"\x09 from a later version");
    assert_eq!((reader.digest().0, reader.stats().skipped), (2, 2));

    // Its checksums do not take the row from the host that can read it.
    world.heal();
    world.env.sleep(secs(60)).await;
    assert_eq!(world.host(0).gossip.digest().0, 3);
}
