//! The crate's metrics, which all exist from the start.

use metrics::{Counter, Gauge, counter, gauge};

use crate::Stats;

/// Handles on the metrics.
pub struct Meters {
    pub sent_bytes: Counter,
    pub sent_datagrams: Counter,
    pub rows_written: Counter,
    pub copies: Counter,
    skipped: Counter,
    rejoins: Counter,
    rows: Gauge,
    gone_rows: Gauge,
    hints: Gauge,
    delayed_rows: Gauge,
    live_members: Gauge,
}

impl Meters {
    pub fn register() -> Self {
        let from_zero = |name: &'static str| {
            let counter = counter!(name);
            counter.increment(0);
            counter
        };
        Self {
            sent_bytes: from_zero("roost_gossip_sent_bytes_total"),
            sent_datagrams: from_zero("roost_gossip_sent_datagrams_total"),
            rows_written: from_zero("roost_gossip_rows_written_total"),
            copies: from_zero("roost_gossip_copies_total"),
            skipped: from_zero("roost_gossip_skipped_total"),
            rejoins: from_zero("roost_gossip_rejoins_total"),
            rows: gauge!("roost_gossip_rows"),
            gone_rows: gauge!("roost_gossip_gone_rows"),
            hints: gauge!("roost_gossip_hints"),
            delayed_rows: gauge!("roost_gossip_delayed_rows"),
            live_members: gauge!("roost_gossip_live_members"),
        }
    }

    /// Shows what the protocol counts for itself.
    pub fn show(&self, stats: &Stats) {
        self.skipped.absolute(stats.skipped);
        self.rejoins.absolute(stats.rejoins);
        self.rows.set(stats.rows as f64);
        self.gone_rows.set(stats.gone_rows as f64);
        self.hints.set(stats.hints as f64);
        self.delayed_rows.set(stats.delayed_rows as f64);
        self.live_members.set(stats.live_members as f64);
    }
}
