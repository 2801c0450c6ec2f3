//! Hints, which are rows that gossip has not brought or has dropped, and the doubts about them.

use std::ops::Bound;

use roost_types::{IncarnationId, Instant, LogName, Row, Value};

use super::{Local, Replica};
use crate::message::LocalRow;
use crate::tuning::{
    HINT_RETENTION, LATE_ROW_TIMEOUT, LOCAL_ROWS_PER_PAGE, LOST_ROW_TIMEOUT, MAX_LATE_ROW_TIMEOUT,
    MAX_TRANSIENT_ROWS, SWEEP_ROWS,
};

impl Replica {
    /// Shows a row here alone, until gossip brings it or a later one.
    pub fn learn(&mut self, row: Row, now: Instant) {
        self.learn_from_peer(LocalRow { row, in_doubt: false }, now);
    }

    /// The same for a row that only a peer saw so far.
    pub fn learn_from_peer(&mut self, LocalRow { row, in_doubt }: LocalRow, now: Instant) {
        if self.get(&row.key).is_none_or(|known| known.stamp < row.stamp) {
            self.set_hint(row, in_doubt, now);
        }
    }

    /// A page of the rows that this host shows and does not pass on, by key.
    pub fn local_rows(&self, after: Option<LogName>) -> Vec<LocalRow> {
        let is_wanted = |row: &Row| {
            after.as_ref().is_none_or(|after| row.key > *after)
                && !self.local.contains_key(&row.key)
        };
        // Only a flood leaves more of these, and anti-entropy is then about to fill the gaps.
        let after_gaps = self.authors().flat_map(|it| self.rows_after_gap(it)).take(SWEEP_ROWS);
        let mut rows = Vec::from_iter(
            after_gaps.filter(is_wanted).map(|row| LocalRow { row, in_doubt: false }),
        );
        let later =
            self.local.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let later = later.map(|(_, it)| LocalRow { row: it.row.clone(), in_doubt: it.in_doubt });
        rows.extend(later.take(LOCAL_ROWS_PER_PAGE));
        rows.sort_by(|a, b| a.row.key.cmp(&b.row.key));
        rows.truncate(LOCAL_ROWS_PER_PAGE);
        rows
    }

    pub fn is_in_doubt(&self, key: &LogName) -> bool {
        self.local.get(key).is_some_and(|local| local.in_doubt)
    }

    /// Shows a hint, which is checked for being stale once its row is late.
    pub(super) fn set_hint(&mut self, row: Row, in_doubt: bool, now: Instant) {
        if self.unconfirmed.len() < MAX_TRANSIENT_ROWS {
            self.unconfirmed.push_back((now, row.key.clone(), row.stamp));
        }
        self.show_hint(row, in_doubt, now);
    }

    /// Shows a hint whose newer row is late already, and so is checked at once.
    pub(super) fn set_superseded_hint(&mut self, row: Row, now: Instant) {
        if self.unconfirmed.len() < MAX_TRANSIENT_ROWS {
            self.unconfirmed.push_front((now - LATE_ROW_TIMEOUT, row.key.clone(), row.stamp));
        }
        self.show_hint(row, true, now);
    }

    fn show_hint(&mut self, row: Row, in_doubt: bool, now: Instant) {
        self.hints.push_back((now, row.key.clone(), row.stamp));
        self.set_local(Local { row, unsent: false, in_doubt });
        if self.hints.len() > MAX_TRANSIENT_ROWS {
            self.expire_hint(now);
        }
    }

    /// Takes the next key that was dropped with its author, and that no row has come for since.
    pub fn take_lost(&mut self, now: Instant) -> Option<LogName> {
        while let Some((_, key)) = self.dropped.pop_front_if(|it| now - it.0 >= LOST_ROW_TIMEOUT) {
            if self.table.get(&key).is_none() && !self.local.get(&key).is_some_and(|it| it.unsent) {
                return Some(key);
            }
        }
        None
    }

    /// Takes the next key whose hint gossip has not replaced and perhaps never will. Either the
    /// hint is in doubt, or its owner `has_ended` and may have died with a row
    /// unsent.
    pub fn take_stale_hint(
        &mut self,
        has_ended: impl Fn(IncarnationId) -> bool,
        now: Instant,
    ) -> Option<LogName> {
        while let Some((_, key, stamp)) =
            self.unconfirmed.pop_front_if(|it| now - it.0 >= LATE_ROW_TIMEOUT)
        {
            let hint = self.local.get(&key).filter(|it| !it.unsent && it.row.stamp == stamp);
            // A deletion matters only while gossip still carries what was deleted.
            let is_carried = self.table.get(&key).is_some_and(|stored| !stored.is_gone());
            let hint = hint.filter(|it| it.row.value != Value::Gone || is_carried);
            let Some(hint) = hint else { continue };
            let owner = hint.row.machine().and_then(|it| it.owner);
            // It is checked again until some row has replaced it.
            self.unconfirmed.push_back((now, key.clone(), stamp));
            if hint.in_doubt || owner.is_none_or(&has_ended) {
                return Some(key);
            }
        }
        None
    }

    /// Notes that some member is out of reach, and may yet send the rows that hints stand in for.
    pub fn note_out_of_touch(&mut self, now: Instant) {
        self.out_of_touch_at = Some(now);
    }

    /// Drops old hints, once their rows have had the chance to arrive.
    pub(super) fn expire_hints(&mut self, now: Instant) {
        if self.out_of_touch_at.is_some_and(|at| now - at < MAX_LATE_ROW_TIMEOUT) {
            return;
        }
        for _ in 0..SWEEP_ROWS {
            if self.hints.front().is_none_or(|&(heard, ..)| now - heard < HINT_RETENTION) {
                break;
            }
            self.expire_hint(now);
        }
    }

    /// Drops the oldest hint, unless that would bring an older row back into view.
    fn expire_hint(&mut self, now: Instant) {
        let Some((_, key, stamp)) = self.hints.pop_front() else { return };
        if !self.local.get(&key).is_some_and(|local| !local.unsent && local.row.stamp == stamp) {
            return;
        }
        if self.table.get(&key).is_some_and(|stored| !stored.is_gone()) {
            self.hints.push_back((now, key, stamp));
        } else {
            self.changing(&key, |replica| drop(replica.local.remove(&key)));
        }
    }
}
