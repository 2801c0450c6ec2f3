//! The record that a machine may have lost writes, and that its clients may not know.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Says that a machine may have gone back to saved state, though no client asked for that.
///
/// A host cannot know whether anything was lost, nor tell the repeat of a save that was cut off from
/// a new one. So every save tells of this, for as long as its client may not have heard. E2B's saves can tell
/// only by failing, which a client may repeat unread, so they fail until a client has accepted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WentBack {
    /// When, by the bucket's clock.
    pub at_unix_ms: u64,
    /// When a save was first answered with it. That answer may have been lost too.
    told_unix_ms: Option<u64>,
}

impl WentBack {
    /// For how long after the first save later ones of Roost's own API are told.
    pub const TELL_FOR: Duration = Duration::from_secs(120);

    /// It has just happened.
    pub fn at(now_unix_ms: u64) -> Self {
        Self { at_unix_ms: now_unix_ms, told_unix_ms: None }
    }

    /// Whether a client may still not know.
    pub fn is_news(self, now_unix_ms: u64) -> bool {
        let since = |told| Duration::from_millis(now_unix_ms.saturating_sub(told));
        self.told_unix_ms.is_none_or(|told| since(told) < Self::TELL_FOR)
    }

    /// Whether any save has been answered with it.
    pub fn has_been_told(self) -> bool {
        self.told_unix_ms.is_some()
    }

    /// Notes a save, whose client is told.
    pub fn after_a_save(self, now_unix_ms: u64) -> Self {
        Self { told_unix_ms: self.told_unix_ms.or(Some(now_unix_ms)), ..self }
    }
}
