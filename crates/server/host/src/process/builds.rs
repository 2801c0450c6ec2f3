//! Sets up a host's part in making images.

use std::sync::{Arc, LazyLock};

use roost_chunks::Chunks;
use roost_image::{Builds, Rules, Workshop};
use roost_node::{HostStatus, Node, Parts};
use roost_qemu::Policy;
use tokio::runtime::{Builder, Runtime};

use super::args::Args;
use super::drivers::HostDrivers;

/// Builds download, hash and wait for the disk, none of which a request may have to wait behind. Clients'
/// lists and recipes are worked out here too.
pub static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(super::cores().min(2)).thread_name("roost-build");
    roost_driver::build_runtime(&mut builder).expect("threads can be started")
});

/// Returns what makes the host's builds and supplies its boots, once `parts` have become its node.
pub fn prepare(
    args: &Args,
    parts: &Parts,
    outbound: Arc<Policy>,
    drivers: Arc<HostDrivers>,
) -> impl FnOnce(Node) -> Builds + use<> {
    let rules = Rules { outbound, allowed: args.registry_allow.clone() };
    let (name, scratch) = (args.name.clone(), args.cache.join("builds"));
    let (env, bucket, driver) = (parts.env.clone(), parts.bucket.clone(), parts.driver.clone());
    let chunks = Chunks::clone(&parts.chunks);
    move |node| {
        let shop = Workshop::new(env, bucket, chunks, driver, scratch, Some(node.clone()));
        let builds = Builds::new(shop, rules, THREADS.handle().clone());
        drivers.boot_with(builds.supplies().clone());
        // It does no harm if several hosts take themselves for the first.
        builds.keep_sweeping(move || {
            node.hosts().iter().all(|host| host.status != HostStatus::Alive || host.name >= name)
        });
        builds
    }
}
