//! The store against a map, through compaction, restarts and torn tails.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use proptest::prelude::*;

use super::*;

type Contents = BTreeMap<String, Vec<u8>>;

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}

fn put(store: &Store, key: &str, body: &[u8]) {
    let mut content = Content::default();
    content.push(Bytes::copy_from_slice(body));
    block_on(store.put(key, content, "tag".into(), Attributes::default(), Condition::None))
        .unwrap();
}

fn delete(store: &Store, key: &str) {
    block_on(store.delete(vec![key.into()])).unwrap();
}

fn contents(store: &Store) -> Contents {
    let all = store.list(&Query { prefix: "", delimiter: "", after: "", limit: usize::MAX });
    let read = |entry: &Entry| {
        let object = store.get(entry.name()).unwrap();
        (entry.name().into(), block_on(object.read(0..object.meta.size)).unwrap().into())
    };
    all.entries.iter().map(read).collect()
}

fn segments(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let held = (0..6000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        holds()
    });
    assert!(held, "never happened: {what}");
}

/// A store of one segment, with three records that were each synced alone.
fn three_records() -> (tempfile::TempDir, PathBuf, Vec<u8>) {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path()).unwrap();
    for key in ["a", "b", "c"] {
        put(&store, key, &key.repeat(100).into_bytes());
    }
    drop(store);
    let [path] = &segments(dir.path())[..] else { panic!("expected one segment") };
    let bytes = fs::read(path).unwrap();
    (dir, path.clone(), bytes)
}

#[test]
fn a_tombstone_outlives_its_segment_while_the_put_is_on_disk() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path()).unwrap();
    put(&store, "doomed", b"x");
    // These keep the first segment alive, and fill it.
    (0..5).for_each(|n| put(&store, &format!("kept{n}"), &[1; 16_000]));
    put(&store, "churn", &[2; 1000]);
    delete(&store, "doomed");
    let [first, second] = &segments(dir.path())[..] else { panic!("expected two segments") };
    (0..20).for_each(|_| put(&store, "churn", &[2; 1000]));
    wait_until("the tombstone's segment is compacted", || !second.exists());
    assert!(first.exists());
    drop(store);

    let store = Store::open(dir.path()).unwrap();
    assert!(store.get("doomed").is_none());
    contents(&store).keys().for_each(|key| delete(&store, key));
    drop(store);
    // Each start seals the segments, so that even the smallest is collected.
    wait_until("the tombstones go too", || {
        let store = Store::open(dir.path()).unwrap();
        assert_eq!(store.totals(), (0, 0));
        std::thread::sleep(Duration::from_millis(10));
        segments(dir.path()).is_empty()
    });
}

#[test]
fn rot_before_durable_records_stops_the_start_and_cuts_nothing() {
    let (dir, path, mut bytes) = three_records();
    bytes[14] ^= 1;
    fs::write(&path, &bytes).unwrap();
    let error = Store::open(dir.path()).err().unwrap();
    assert!(error.to_string().contains("damaged at byte 0"), "{error}");
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn rot_in_the_last_batch_of_a_segment_costs_no_other_write() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path()).unwrap();
    for key in ["a", "b", "c"] {
        put(&store, key, &key.repeat(100).into_bytes());
    }
    let [first] = &segments(dir.path())[..] else { panic!("expected one segment") };
    // The compactor copies the three in one batch.
    (0..100).for_each(|_| put(&store, "churn", &[2; 1000]));
    wait_until("the segment is compacted", || !first.exists());
    drop(store);
    for path in segments(dir.path()) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = memchr::memmem::find(&bytes, &[b'a'; 100]) {
            bytes[at] ^= 1;
            fs::write(&path, &bytes).unwrap();
        }
    }
    let found = contents(&Store::open(dir.path()).unwrap());
    assert_eq!(Vec::from_iter(found.keys()), ["a", "b", "c", "churn"]);
}

#[test]
fn rot_in_the_head_of_the_last_write_stops_the_start() {
    let (dir, path, mut bytes) = three_records();
    let body = memchr::memmem::find(&bytes, &[b'c'; 100]).unwrap();
    bytes[body - 3] ^= 1;
    fs::write(&path, &bytes).unwrap();
    let error = Store::open(dir.path()).err().expect("an acknowledged write was cut off");
    assert!(error.to_string().contains("not by a crash"), "{error}");
}

#[test]
fn rot_in_the_batch_before_a_torn_one_costs_no_write() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path()).unwrap();
    put(&store, "a", &[b'a'; 100]);
    let [path] = &segments(dir.path())[..] else { panic!("expected one segment") };
    let size = fs::read(path).unwrap().len();
    put(&store, "torn", &[b't'; 100]);
    drop(store);
    // The power is cut once the disk has the new bytes, but not the file's new size.
    let mut bytes = fs::read(path).unwrap()[..size].to_vec();
    let body = memchr::memmem::find(&bytes, &[b'a'; 100]).unwrap();
    bytes[body] ^= 1;
    fs::write(path, &bytes).unwrap();
    assert_eq!(Vec::from_iter(contents(&Store::open(dir.path()).unwrap()).keys()), ["a"]);
}

#[test]
fn a_listing_folds_keys_at_the_delimiter_and_resumes_after_a_fold() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path()).unwrap();
    for key in ["o", "p/a", "p/b/1", "p/b/\u{10FFFF}x", "p/b0", "p/c/1", "p/gone/1", "q"] {
        put(&store, key, b"");
    }
    delete(&store, "p/gone/1");
    let list = |after, limit| {
        let page = store.list(&Query { prefix: "p/", delimiter: "/", after, limit });
        (page.entries.iter().map(Entry::name).collect::<Vec<_>>().join(" "), page.more)
    };
    assert_eq!(list("", 9), ("p/a p/b/ p/b0 p/c/".into(), false));
    assert_eq!(list("", 2), ("p/a p/b/".into(), true));
    assert_eq!(list("p/b/", 2), ("p/b0 p/c/".into(), false));
}

#[derive(Clone, Debug)]
enum Step {
    Put(u8, usize),
    Delete(u8),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => (0..8u8, 0..32_000usize).prop_map(|(key, size)| Step::Put(key, size)),
        3 => (0..8u8).prop_map(Step::Delete),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn the_store_is_a_map(steps in prop::collection::vec(step(), 0..60)) {
        let dir = tempfile::tempdir().unwrap();
        let (mut store, mut expected) = (Store::open(dir.path()).unwrap(), Contents::new());
        for (number, step) in steps.into_iter().chain([Step::Restart]).enumerate() {
            match step {
                Step::Put(key, size) => {
                    let body: Vec<u8> = (0..size).map(|at| (at * 31 + number) as u8).collect();
                    put(&store, &key.to_string(), &body);
                    expected.insert(key.to_string(), body);
                }
                Step::Delete(key) => {
                    delete(&store, &key.to_string());
                    expected.remove(&key.to_string());
                }
                Step::Restart => {
                    drop(store);
                    store = Store::open(dir.path()).unwrap();
                }
            }
            prop_assert!(contents(&store) == expected, "after step {}", number);
            let bytes = expected.values().map(|body| body.len() as u64).sum();
            prop_assert_eq!(store.totals(), (expected.len() as u64, bytes));
        }
    }

    #[test]
    fn a_torn_last_write_is_dropped_whole(at: prop::sample::Index, cut: bool, junk: Vec<u8>) {
        let (dir, path, mut bytes) = three_records();
        // A write that is torn never got as far as the mark that follows its sync.
        bytes.truncate(memchr::memmem::rfind(&bytes, record::MAGIC).unwrap());
        let last = memchr::memmem::rfind(&bytes, record::MAGIC).unwrap();
        let at = last + at.index(bytes.len() - last);
        bytes[at] ^= 0xFF;
        if cut {
            bytes.truncate(at);
        } else {
            bytes.extend(junk);
        }
        fs::write(&path, &bytes).unwrap();
        let store = Store::open(dir.path()).unwrap();
        put(&store, "d", &[b'd'; 100]);
        drop(store);
        let expected = ["a", "b", "d"].map(|key| (key.into(), key.repeat(100).into_bytes()));
        prop_assert_eq!(contents(&Store::open(dir.path()).unwrap()), Contents::from(expected));
    }
}

#[test]
fn a_file_that_only_resembles_a_segment_is_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let theirs = dir.path().join("7.segment");
    std::fs::write(&theirs, "not Roost's").unwrap();
    put(&Store::open(dir.path()).unwrap(), "key", b"body");
    assert_eq!(std::fs::read(theirs).unwrap(), b"not Roost's");
}

#[test]
fn only_its_user_can_read_what_is_stored() {
    use std::os::unix::fs::PermissionsExt;

    let (dir, segment, _) = three_records();
    let mode = || fs::metadata(&segment).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(), 0o600);
    // As an earlier release left it.
    fs::set_permissions(&segment, fs::Permissions::from_mode(0o644)).unwrap();
    let _store = Store::open(dir.path()).unwrap();
    assert_eq!(mode(), 0o600);
}
