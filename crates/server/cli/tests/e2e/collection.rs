//! The bucket does not grow for ever, and collection takes nothing that is still needed.

use std::sync::Arc;
use std::time::Duration;

use roost_fence::Fence;
use roost_store::{Bucket, S3Backend};
use roost_types::{Env, Name, Shape, SystemRuntime};

use crate::harness::*;

const MIB: u64 = 1 << 20;
/// 4 MiB of pages.
const DATA: std::ops::Range<u64> = 16..1040;
/// Room for tombstones, fence records, maps and the guest's own pages.
const SLACK: u64 = MIB / 2;

async fn shrinks_to(lab: &Lab, bytes: u64) {
    let what = format!("the bucket holds at most {bytes} bytes");
    until_within(Duration::from_secs(300), &what, async || lab.stored_bytes().await <= bytes).await;
}

#[tokio::test]
async fn space_returns_after_each_kind_of_delete() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, DATA, 1).await;
    client.fill("vole", Memory, DATA, 2).await;
    let checkpoint = client.checkpoint("vole").await.unwrap();
    client.fill("vole", Memory, DATA, 3).await;
    client.suspend("vole").await.unwrap();
    assert!(lab.stored_bytes().await >= 12 * MIB);

    client.call(&delete(format!("/v1/machines/vole/checkpoints/{checkpoint}"))).await.unwrap();
    shrinks_to(&lab, 8 * MIB + SLACK).await;
    client.delete("vole").await.unwrap();
    shrinks_to(&lab, 4 * MIB + SLACK).await;
    client.delete_volume("data").await.unwrap();
    shrinks_to(&lab, SLACK).await;
}

#[tokio::test]
async fn under_churn_the_bucket_settles_within_twice_the_live_data() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    let mut seeds = vec![0; DATA.count()];
    for space in [Memory, Volume] {
        client.fill("vole", space, DATA, 0).await;
    }
    // Each write leaves a little of the one before it, so that no pack empties by itself.
    for seed in 1..=120 {
        let start = DATA.start + 4 * seed;
        for space in [Memory, Volume] {
            client.fill("vole", space, start..start + 128, seed).await;
        }
        seeds[(start - DATA.start) as usize..][..128].fill(seed);
        client.suspend("vole").await.unwrap();
    }
    shrinks_to(&lab, 2 * 8 * MIB + SLACK).await;

    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    for (page, seed) in DATA.zip(seeds).step_by(4) {
        for space in [Memory, Volume] {
            survivor.check("vole", space, page..page + 4, Some(seed)).await;
        }
    }
}

#[tokio::test]
async fn a_fork_outlives_its_ancestors_and_their_space_goes_with_it() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    client.make("parent").await;
    client.fill("parent", Memory, DATA, 1).await;
    client.fork("parent", "child", None).await.unwrap();
    client.fill("child", Disk, DATA, 2).await;
    client.fork("child", "grandchild", None).await.unwrap();
    // What only the ancestors hold shows, by going, that they have been collected.
    for (seed, name) in [(3, "parent"), (4, "child")] {
        client.fill(name, Memory, DATA, seed).await;
        client.suspend(name).await.unwrap();
        client.delete(name).await.unwrap();
    }
    shrinks_to(&lab, 8 * MIB + SLACK).await;
    client.make("parent").await;
    client.mark("parent", 5).await;
    client.suspend("parent").await.unwrap();
    client.delete("parent").await.unwrap();

    lab.replace_every_host().await;
    retried(async || client.wake("grandchild").await).await;
    client.check("grandchild", Memory, DATA, Some(1)).await;
    client.check("grandchild", Disk, DATA, Some(2)).await;
    client.delete("grandchild").await.unwrap();
    shrinks_to(&lab, SLACK).await;
}

#[tokio::test]
async fn a_dead_hosts_lease_goes_and_its_deleted_machine_never_comes_back() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    lab.converged(1).await;
    let owner = lab.owner("vole").await;
    let client = lab.besides(owner);

    let epoch = client.machine("vole").await.unwrap().epoch;
    processes::freeze(lab.pid(owner).unwrap()).await;
    assert!(retried(async || client.wake("vole").await).await.epoch() > Some(epoch));
    client.delete("vole").await.unwrap();
    until_within(Duration::from_secs(300), "its lease is collected", async || {
        lab.objects("leases/").await.len() == 2
    })
    .await;

    lab.signal(owner, Signal::CONT);
    assert!(lab.client(owner).count("vole").await.is_err());
    lab.wait_ready(owner).await.unwrap();
    lab.acquainted().await;
    lab.converged(0).await;
    for client in lab.clients() {
        assert_eq!(refusal(client.status("vole").await), 404);
    }
}

/// P40. Each name that an image has had leaves a tombstone for good.
#[tokio::test]
async fn a_list_of_images_does_not_read_every_tombstone_again() {
    let lab = Lab::start(1).await;
    // Collection would change the logs, and read them too.
    lab.tap.hold_scans();
    let env = Env::new(SystemRuntime::current());
    let fence = own_fence(&lab, &env).await;
    let begin = async |name| {
        let shape = Shape { memory_mib: 8, disk_mib: 8, cpus: 1 };
        fence.begin_image(name, shape).await.unwrap().unwrap();
    };
    let names: Vec<Name> = (0..40).map(|n| format!("app-{n}").parse().unwrap()).collect();
    for name in &names {
        begin(name).await;
        fence.delete_image(name, env.now() + TEST_TIMEOUT).await.unwrap().unwrap();
    }
    let listed = async || {
        let list: Value = retried(async || lab.client(0).call_json(&get("/v1/images")).await).await;
        list["images"].as_array().unwrap().len()
    };
    assert_eq!(listed().await, 0);
    begin(&names[7]).await;
    lab.tap.take_calls("");
    assert_eq!(listed().await, 1);
    let mut read = lab.tap.take_calls("images/app-");
    read.retain(|call| !call.key.starts_with("images/app-7/"));
    assert!(read.is_empty(), "{read:?}");
}

/// The bucket lists `app-1/` before `app/`, and here a page of its listing ends between the two.
#[tokio::test]
async fn a_page_of_images_is_in_the_order_of_names_and_reads_little_more_than_its_own_rows() {
    let lab = Lab::start(1).await;
    lab.tap.hold_scans();
    let env = Env::new(SystemRuntime::current());
    let fence = own_fence(&lab, &env).await;
    let names = (0..1100).map(|n| format!("app-{n:04}")).chain(["app".into()]);
    let names: Vec<Name> = names.map(|name| name.parse().unwrap()).collect();
    for some in names.chunks(100) {
        let shape = Shape { memory_mib: 8, disk_mib: 8, cpus: 1 };
        let begun = some.iter().map(|name| fence.begin_image(name, shape));
        futures::future::try_join_all(begun).await.unwrap();
    }
    lab.tap.take_calls("");
    for (after, expected) in [("a", ["app", "app-0000"]), ("app-0998", ["app-0999", "app-1000"])] {
        let call = get(format!("/v1/images?limit=2&after={after}"));
        let page: Value = retried(async || lab.client(0).call_json(&call).await).await;
        assert_eq!([&page["images"][0]["name"], &page["images"][1]["name"]], expected);
    }
    assert!(lab.tap.take_calls("images/app-05").is_empty());
}

async fn own_fence(lab: &Lab, env: &Env) -> Fence {
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    let (id, secret) = (&spec.access_key_id, &spec.secret_access_key);
    let store = S3Backend::connect_with_keys(&url, Some(&endpoint), id, secret).unwrap();
    let fence = Fence::new(env.clone(), Bucket::new(env.clone(), Arc::new(store)));
    fence.join_fleet(|_| Vec::new()).await.unwrap();
    fence
}
