//! When a command's end must be told, so that the call which waits for it does not time out.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::DEADLINE_MARGIN;

/// The time just before a call's deadline, if it has one.
type LastMoments = Option<Range<Instant>>;

/// Those of the calls that follow one command, oldest first.
#[derive(Default)]
pub struct Deadlines(Mutex<Vec<Weak<LastMoments>>>);

impl Deadlines {
    /// The call counts until the result is dropped.
    pub fn add(&self, deadline: Option<Instant>) -> Arc<LastMoments> {
        let margin = |end: Instant| DEADLINE_MARGIN.min((end - Instant::now()) / 2);
        let call = Arc::new(deadline.map(|end| end - margin(end)..end));
        let mut calls = self.0.lock();
        calls.retain(|it| it.strong_count() > 0);
        calls.push(Arc::downgrade(&call));
        call
    }

    /// The oldest call decides, so that a short look by another client costs it no output.
    pub fn is_near(&self) -> bool {
        let oldest = self.0.lock().iter().find_map(Weak::upgrade);
        matches!(oldest.as_deref(), Some(Some(last)) if last.contains(&Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_coming_deadline_of_the_oldest_call_hurries_a_commands_end() {
        let (deadlines, began) = (Deadlines::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        let is_near_at = async |ms| {
            tokio::time::sleep_until(at(ms)).await;
            deadlines.is_near()
        };
        let [short, long, onlooker] = [1000, 5000, 3000].map(|ms| deadlines.add(Some(at(ms))));
        assert!(!is_near_at(400).await && is_near_at(600).await && !is_near_at(1100).await);
        drop(short);
        assert!(!is_near_at(2900).await && !is_near_at(3900).await && is_near_at(4100).await);
        drop((long, onlooker));
        assert!(!deadlines.is_near());
    }
}
