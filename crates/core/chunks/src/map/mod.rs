//! Reading the page map. Only the nodes on the way to the pages asked for are loaded.

mod node;
mod node_cache;
mod patch;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use self::node::{Entry, FANOUT, Node};
pub use self::node_cache::KeptMap;
pub(crate) use self::node_cache::NodeCache;
pub(crate) use self::patch::{Chains, MAX_CHAIN_BYTES, Patch, difference, merge};
use crate::fetch::Source;
use crate::hash::Hash;
use crate::manifest::Layer;
use crate::pack::Chunk;
use crate::tuning::BATCH_PAGES;
use crate::{ReadError, ZERO_PAGE};

/// What the map says of a page.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Found {
    /// None if the page is zero.
    pub chunk: Option<Chunk>,
    /// The layer that decided, or [`Found::NOWHERE`].
    pub depth: usize,
}

impl Found {
    const NOWHERE: usize = usize::MAX;
}

/// All that is needed to read some pages.
pub(crate) struct Lookup {
    /// One for each page.
    pub found: Vec<Found>,
    pub chains: Chains,
}

/// All that a layer holds.
#[derive(Default)]
pub(crate) struct Contents {
    /// These and the patches are sorted. A layer has only one or the other.
    pub entries: Vec<Entry>,
    pub patches: Vec<Patch>,
    pub nodes: Vec<Chunk>,
}

impl Contents {
    /// Takes in a leaf, or returns the nodes below any other node.
    pub fn add(&mut self, node: Node) -> Vec<Chunk> {
        if node.height > 0 {
            return node.children().collect();
        }
        self.entries.extend(node.entries);
        self.patches.extend(node.patches);
        Vec::new()
    }
}

/// One search of the map, for pages in any order.
struct Search<'a> {
    pages: &'a [u64],
    found: Vec<Found>,
    chains: Chains,
    /// For each page, whether its chain has been followed to its first patch.
    has_whole_chain: Vec<bool>,
    /// Nodes that the search needed and did not have.
    missing: Vec<Chunk>,
    /// All the nodes that it needed.
    visited: Vec<Chunk>,
}

pub(crate) struct MapReader<'a> {
    source: Source<'a>,
    node_cache: &'a NodeCache,
    /// Nodes that came from the bucket. Neither the node cache nor the chunk cache is sure to keep
    /// them.
    fetched: BTreeMap<Hash, Arc<Node>>,
}

impl<'a> MapReader<'a> {
    pub fn new(source: Source<'a>, node_cache: &'a NodeCache) -> Self {
        Self { source, node_cache, fetched: BTreeMap::new() }
    }

    /// Looks pages up, unless that takes the bucket.
    pub fn find_cached(&self, pages: &[u64]) -> Result<Option<Lookup>, ReadError> {
        let Search { found, chains, missing, .. } = self.search(pages, 0)?;
        Ok(missing.is_empty().then_some(Lookup { found, chains }))
    }

    /// Every chunk that a read of these pages needs, as far as the cached nodes tell, and whether
    /// that is all.
    pub fn chunks_behind(&self, pages: &[u64]) -> Result<(Vec<Chunk>, bool), ReadError> {
        let Search { found, missing, mut visited, .. } = self.search(pages, 0)?;
        visited.extend(found.iter().filter_map(|found| found.chunk));
        Ok((visited, missing.is_empty()))
    }

    /// Looks pages up. Each round of bucket reads goes one level down in all layers at once.
    pub async fn find(&mut self, pages: &[u64]) -> Result<Lookup, ReadError> {
        self.find_with_chains_from(pages, 0).await
    }

    /// The same, without the chains of the pages before the index `first`.
    #[roost_types::boxed]
    pub async fn find_with_chains_from(
        &mut self,
        pages: &[u64],
        first: usize,
    ) -> Result<Lookup, ReadError> {
        loop {
            let Search { found, chains, missing, .. } = self.search(pages, first)?;
            if missing.is_empty() {
                return Ok(Lookup { found, chains });
            }
            for (chunk, bytes) in missing.iter().zip(&self.source.load_all(&missing).await?) {
                let node = Arc::new(Node::decode(bytes)?);
                self.node_cache.keep(chunk.hash, node.clone());
                self.fetched.insert(chunk.hash, node);
            }
        }
    }

    pub async fn contents(&self, layer: &Layer) -> Result<Contents, ReadError> {
        let (mut level, mut contents) = (vec![layer.root()?], Contents::default());
        while !level.is_empty() {
            let mut below = Vec::new();
            for batch in level.chunks(8 * BATCH_PAGES) {
                for bytes in &self.source.load_all(batch).await? {
                    below.extend(contents.add(Node::decode(bytes)?));
                }
            }
            contents.nodes.extend(std::mem::replace(&mut level, below));
        }
        Ok(contents)
    }

    /// A layer's leaves. None of them is read, unless it is the root.
    pub async fn leaves(&self, layer: &Layer) -> Result<Vec<Chunk>, ReadError> {
        let (mut level, mut height) = (vec![layer.root()?], u8::MAX);
        while height > 1 && !level.is_empty() {
            let (mut below, above) = (Vec::new(), height);
            for bytes in &self.source.load_all(&level).await? {
                let node = Node::decode(bytes)?;
                height = node.height;
                match height {
                    0 => return Ok(level),
                    _ if height >= above => return Err(ReadError::Malformed),
                    _ => below.extend(node.children()),
                }
            }
            level = below;
        }
        Ok(level)
    }

    /// Finds each page's base, and the chains of the pages from the index `chains_from` on.
    fn search<'p>(&self, pages: &'p [u64], chains_from: usize) -> Result<Search<'p>, ReadError> {
        let found = vec![Found { chunk: None, depth: Found::NOWHERE }; pages.len()];
        let (chains, missing, visited) = Default::default();
        let has_whole_chain = vec![false; pages.len()];
        let mut search = Search { pages, found, chains, has_whole_chain, missing, visited };
        let mut open: Vec<usize> = (0..pages.len()).collect();
        open.sort_unstable_by_key(|&at| pages[at]);

        let mut unchained = Vec::from_iter(open.iter().copied().filter(|&at| at >= chains_from));
        for (depth, layer) in self.source.layout.patches.iter().enumerate() {
            self.descend(layer.root()?, u8::MAX, depth, &unchained, &mut search)?;
            unchained.retain(|&at| !search.has_whole_chain[at]);
        }
        for (depth, layer) in self.source.layout.layers.iter().enumerate() {
            self.descend(layer.root()?, u8::MAX, depth, &open, &mut search)?;
            open.retain(|&at| search.found[at].depth == Found::NOWHERE);
        }
        Ok(search)
    }

    /// `open` indexes the pages to look for under this node, by page.
    fn descend(
        &self,
        chunk: Chunk,
        parent_height: u8,
        depth: usize,
        mut open: &[usize],
        search: &mut Search<'_>,
    ) -> Result<(), ReadError> {
        if open.is_empty() {
            return Ok(());
        }
        search.visited.push(chunk);
        let Some(node) = self.node(chunk)? else {
            search.missing.push(chunk);
            return Ok(());
        };
        if node.height >= parent_height {
            return Err(ReadError::Malformed);
        }
        let pages = search.pages;
        if node.height == 0 {
            let mut last_page = None;
            for &at in open {
                if let Ok(index) = node.entries.binary_search_by_key(&pages[at], |entry| entry.0) {
                    search.found[at] = Found { chunk: node.entries[index].1, depth };
                }
                if let Ok(index) = node.patches.binary_search_by_key(&pages[at], |it| it.page) {
                    search.has_whole_chain[at] = node.patches[index].is_first;
                    // A page may be asked for twice, and a patch that is applied twice is undone.
                    if last_page.replace(pages[at]) != Some(pages[at]) {
                        search.chains.push(&node.patches[index]);
                    }
                }
            }
            return Ok(());
        }
        while let Some(&first) = open.first() {
            let next = node.entries.partition_point(|entry| entry.0 <= pages[first]);
            let count = node.entries.get(next).map_or(open.len(), |(next_page, _)| {
                open.partition_point(|&at| pages[at] < *next_page)
            });
            if let Some((_, Some(child))) = node.entries[..next].last() {
                self.descend(*child, node.height, depth, &open[..count], search)?;
            }
            open = &open[count..];
        }
        Ok(())
    }

    fn node(&self, chunk: Chunk) -> Result<Option<Arc<Node>>, ReadError> {
        let known = self.fetched.get(&chunk.hash).cloned();
        if let Some(node) = known.or_else(|| self.node_cache.get(chunk.hash)) {
            return Ok(Some(node));
        }
        let mut bytes = ZERO_PAGE;
        if !self.source.load_cached(&[chunk], &mut [&mut bytes]).is_empty() {
            return Ok(None);
        }
        let node = Arc::new(Node::decode(&bytes)?);
        self.node_cache.keep(chunk.hash, node.clone());
        Ok(Some(node))
    }
}

/// Two sorted runs as one. Where both have a page, `newer` decides.
pub(crate) fn overlay(newer: Vec<Entry>, older: Vec<Entry>) -> Vec<Entry> {
    let mut merged = Vec::with_capacity(newer.len() + older.len());
    let mut older = older.into_iter().peekable();
    for entry in newer {
        merged.extend(std::iter::from_fn(|| older.next_if(|old| old.0 < entry.0)));
        older.next_if(|old| old.0 == entry.0);
        merged.push(entry);
    }
    merged.extend(older);
    merged
}
