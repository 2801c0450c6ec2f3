//! How many things refer to each pack of a manifest. A pack that nothing refers to is deleted, and
//! reading the whole map to confirm that would cost too much. So the count is guarded in two ways.
//!
//! 1. It carries a checksum of the indexes that it counts, and a pack is unused only when both are
//!    zero. That catches a count which was wrong before this commit, or a chunk released twice.
//! 2. Every commit works the counts out a second time, from the difference between the old map and
//!    the new (`commit::recount`). That catches a step of the commit which forgot to count.
//!
//! A pack that fails either test is *leaked*: the space keeps it until the space itself is deleted,
//! the host logs an error, and `roost fsck` reports it. The commit goes on, because failing it
//! would cost a guest its unsaved state.

/// The pages, map nodes and working set lists that lie in one pack. Pages may share a chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct References {
    pub count: u32,
    /// The sum of their indexes, each counted from 1.
    pub checksum: u64,
}

impl References {
    /// What a count that was found to be wrong becomes. It never changes again.
    pub const LEAKED: Self = Self { count: u32::MAX, checksum: 0 };

    /// One reference to each of so many chunks.
    pub fn to_all(count: u32) -> Self {
        Self { count, checksum: u64::from(count) * (u64::from(count) + 1) / 2 }
    }

    pub fn is_unused(self) -> bool {
        self == Self::default()
    }

    /// Whether the count says how much is in use.
    pub fn is_counted(self) -> bool {
        self != Self::LEAKED
    }

    pub fn add(&mut self, index: u32) {
        self.set(self.count.checked_add(1), self.checksum.checked_add(u64::from(index) + 1));
    }

    pub fn remove(&mut self, index: u32) {
        self.set(self.count.checked_sub(1), self.checksum.checked_sub(u64::from(index) + 1));
    }

    fn set(&mut self, count: Option<u32>, checksum: Option<u64>) {
        *self = match count.zip(checksum) {
            Some((count, checksum)) if self.is_counted() && (count == 0) == (checksum == 0) => {
                Self { count, checksum }
            }
            _ => Self::LEAKED,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releasing_one_chunk_twice_does_not_pass_for_releasing_two() {
        for index in [0, 1] {
            let mut references = References::to_all(2);
            references.remove(index);
            references.remove(index);
            assert_eq!(references, References::LEAKED);
            references.remove(1 - index);
            references.add(index);
            assert_eq!(references, References::LEAKED);
        }
    }
}
