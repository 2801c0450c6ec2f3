//! The end of what a machine has printed, kept in its host's memory.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::tuning::CONSOLE_BYTES;

/// A machine's console, which outlasts each of its guests. Clones share it.
#[derive(Clone, Default)]
pub struct Console(Arc<Mutex<VecDeque<u8>>>);

impl Console {
    /// Adds what the guest has printed, at the cost of the oldest.
    pub fn write(&self, bytes: &[u8]) {
        let bytes = &bytes[bytes.len().saturating_sub(CONSOLE_BYTES)..];
        let mut kept = self.0.lock();
        let excess = (kept.len() + bytes.len()).saturating_sub(CONSOLE_BYTES);
        kept.drain(..excess);
        kept.reserve_exact(bytes.len());
        kept.extend(bytes);
    }

    /// Adds a line of the host's own.
    pub fn note(&self, what: impl Display) {
        let is_mid_line = self.0.lock().back().is_some_and(|&last| last != b'\n');
        self.write(format!("{}[roost] {what}\n", if is_mid_line { "\n" } else { "" }).as_bytes());
    }

    /// All that is kept, oldest first.
    pub fn read(&self) -> Vec<u8> {
        self.0.lock().iter().copied().collect()
    }

    /// Forgets it all.
    pub fn clear(&self) {
        *self.0.lock() = VecDeque::new();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_keeps_just_the_end(writes in prop::collection::vec((0..50_000_usize, 0..9_u8), 0..8)) {
            let (console, mut all) = (Console::default(), Vec::new());
            for (length, byte) in writes {
                let bytes: Vec<u8> = (byte..200).cycle().take(length).collect();
                console.write(&bytes);
                all.extend(bytes);
            }
            prop_assert!(console.read() == all[all.len().saturating_sub(CONSOLE_BYTES)..]);
            prop_assert!(console.0.lock().capacity() <= CONSOLE_BYTES);
        }
    }
}
