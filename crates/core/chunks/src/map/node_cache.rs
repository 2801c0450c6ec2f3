//! The parsed nodes that a space has lately used.
//!
//! To read, check and parse a node takes some 15 µs, and one page is found through a dozen. So a space
//! whose guest stays in memory keeps its nodes from one sleep to the next.

use std::sync::Arc;

use hashbrown::HashTable;
use parking_lot::Mutex;

use super::Node;
use crate::Cache;
use crate::hash::Hash;
use crate::tuning::{CACHED_NODES, KEPT_NODES};

#[derive(Default)]
pub(crate) struct NodeCache(Arc<Mutex<Nodes>>);

#[derive(Default)]
struct Nodes {
    table: HashTable<(Hash, Arc<Node>)>,
    bytes: usize,
    /// How many [`KeptMap`]s there are.
    keepers: usize,
}

impl Nodes {
    fn remove(&mut self, hash: Hash) {
        if let Ok(entry) = self.table.find_entry(hash.prefix(), |it| it.0 == hash) {
            self.bytes -= entry.remove().0.1.bytes();
        }
    }

    fn clear_unless_kept(&mut self) {
        if self.keepers == 0 {
            *self = Self::default();
        }
    }
}

/// While this lives, its space keeps more of its page map in memory, and also while it rests.
pub struct KeptMap(Arc<Mutex<Nodes>>);

impl KeptMap {
    /// About how much memory that takes.
    pub fn bytes(&self) -> u64 {
        self.0.lock().bytes as u64
    }
}

impl Drop for KeptMap {
    fn drop(&mut self) {
        let mut nodes = self.0.lock();
        nodes.keepers -= 1;
        nodes.clear_unless_kept();
    }
}

impl NodeCache {
    pub fn keep_all(&self) -> KeptMap {
        self.0.lock().keepers += 1;
        KeptMap(self.0.clone())
    }

    pub fn rest(&self) {
        self.0.lock().clear_unless_kept();
    }

    pub fn get(&self, hash: Hash) -> Option<Arc<Node>> {
        self.0.lock().table.find(hash.prefix(), |it| it.0 == hash).map(|it| it.1.clone())
    }

    pub fn keep(&self, hash: Hash, node: Arc<Node>) {
        let mut nodes = self.0.lock();
        nodes.remove(hash);
        let most = if nodes.keepers > 0 { KEPT_NODES } else { CACHED_NODES };
        // The table is in the order of hashes, so its first is as good as a random choice.
        if let Some(first) = nodes.table.iter().next().filter(|_| nodes.table.len() >= most) {
            let first = first.0;
            nodes.remove(first);
        }
        nodes.bytes += node.bytes();
        nodes.table.insert_unique(hash.prefix(), (hash, node), |it| it.0.prefix());
    }

    /// Drops the nodes among these chunks.
    pub fn forget(&self, chunks: &[Hash]) {
        let mut nodes = self.0.lock();
        chunks.iter().for_each(|&hash| nodes.remove(hash));
    }

    /// Counts kept nodes as used in the `cache`, from which the next guest will need them. Those that
    /// it has lost are dropped here too, so that they are fetched again.
    pub fn refresh_in(&self, cache: &Cache) {
        let nodes = self.0.lock();
        let mut lost =
            Vec::from_iter(nodes.table.iter().filter(|_| nodes.keepers > 0).map(|it| it.0));
        drop(nodes);
        cache.retain_absent(&mut lost, |hash| *hash);
        self.forget(&lost);
    }
}
