//! What one recipe may cost.
//!
//! Variables and stages multiply: a few lines can stand for gigabytes, or for an hour of matching. So
//! whatever makes a copy, keeps an item or matches a pattern pays for that here, and does so first.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::ensure;

use crate::tuning::{RECIPE_BUDGET_BYTES, RECIPE_ITEM_BYTES};

/// The bytes that have been spent on reading a recipe, or on following it.
#[derive(Default)]
pub struct Budget(AtomicUsize);

impl Budget {
    /// Pays for one item of so many bytes. Once this has failed, it always does.
    pub fn spend(&self, bytes: usize) -> anyhow::Result<()> {
        let cost = bytes + RECIPE_ITEM_BYTES;
        ensure!(
            self.0.fetch_add(cost, Relaxed) + cost <= RECIPE_BUDGET_BYTES,
            "the recipe is too long: with its variables and patterns worked out, it may take {} MiB",
            RECIPE_BUDGET_BYTES >> 20
        );
        Ok(())
    }

    /// Pays for a copy of each of these texts.
    pub(crate) fn spend_on<'a>(
        &self,
        texts: impl IntoIterator<Item = &'a String>,
    ) -> anyhow::Result<()> {
        texts.into_iter().try_for_each(|text| self.spend(text.len()))
    }

    /// Pays for a copy of these variables.
    pub(crate) fn spend_on_pairs(&self, pairs: &roost_types::Pairs) -> anyhow::Result<()> {
        pairs.iter().try_for_each(|(name, value)| self.spend(name.len() + value.len()))
    }
}
