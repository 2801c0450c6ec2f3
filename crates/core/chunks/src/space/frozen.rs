//! A space's contents at one moment, and the steps in which they are committed.

use std::sync::Arc;

use super::{Contents, Space};
use crate::PageSet;
use crate::prefetch::PageList;
use crate::tuning::ZEROS_PER_PAGE;

/// The weight of so many `pages`, of which some are `zeros`.
pub(super) fn weight(pages: usize, zeros: usize) -> usize {
    pages - zeros + zeros.div_ceil(ZEROS_PER_PAGE)
}

/// A space's contents at one moment, or the oldest part of them, to be committed. Cloning it is cheap.
#[derive(Clone)]
pub struct Frozen {
    pub(crate) space: Space,
    /// How many pages had been written to the space when this was taken from it.
    pub(crate) moment: u64,
    /// It has that moment's pages up to this serial number.
    pub(crate) serial: u64,
    /// These are sorted by page.
    pub(crate) unsaved: Arc<[Unsaved]>,
    pub(crate) working_set: Option<Arc<PageList>>,
    pub(crate) likely: Arc<PageSet>,
    pub(crate) keeps_wake_plan: bool,
    pub(crate) takes_patches: bool,
}

/// A page that is to be committed.
#[derive(Clone)]
pub(crate) struct Unsaved {
    pub page: u64,
    pub(super) serial: u64,
    pub contents: Contents,
}

impl Frozen {
    /// Its pages that have not been committed, by itself or by steps.
    fn left(&self) -> impl Iterator<Item = &Unsaved> + Clone {
        let saved = self.space.0.state.lock().saved_serial;
        self.unsaved.iter().filter(move |it| it.serial > saved)
    }

    /// The weight of those pages. It is zero only if there are none.
    pub fn unsaved_weight(&self) -> usize {
        let left = self.left();
        weight(left.clone().count(), left.filter(|it| it.contents.is_none()).count())
    }

    /// Which pages had not been committed when it was made.
    pub fn unsaved(&self) -> PageSet {
        self.unsaved.iter().map(|it| it.page).collect()
    }

    /// Those pages in order, each with its bytes. A page of zeros has none.
    pub fn changed_pages(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.unsaved
            .iter()
            .map(|it| (it.page, it.contents.as_deref().map_or(&[][..], |it| &it[..])))
    }

    /// Whether pages of a later moment have been committed, so that it no longer can be.
    pub fn is_overtaken(&self) -> bool {
        self.space.0.state.lock().saved_moment > self.moment
    }

    /// The next step towards its own commit: the oldest of the pages that are left, up to a weight of
    /// `pages`. If that is all of them, the space has this very moment once the step has been committed.
    pub fn step(&self, pages: usize) -> Frozen {
        let serial = self.first_beyond(pages).map_or(self.serial, |serial| serial - 1);
        let unsaved = self.left().filter(|it| it.serial <= serial).cloned().collect();
        Frozen { serial, unsaved, ..self.clone() }
    }

    /// The serial number of the oldest page that a step of this weight has no room for.
    fn first_beyond(&self, pages: usize) -> Option<u64> {
        if self.unsaved_weight() <= pages {
            return None;
        }
        let mut oldest = Vec::from_iter(self.left().map(|it| (it.serial, it.contents.is_none())));
        // Only the pages that may be in the step are sorted.
        let most = pages + oldest.iter().filter(|it| it.1).count().min(pages * ZEROS_PER_PAGE);
        if most < oldest.len() {
            oldest.select_nth_unstable(most);
            oldest.truncate(most + 1);
        }
        oldest.sort_unstable();
        let mut zeros = 0;
        (1..).zip(oldest).find_map(|(count, (serial, is_zero))| {
            zeros += usize::from(is_zero);
            (weight(count, zeros) > pages).then_some(serial)
        })
    }
}
