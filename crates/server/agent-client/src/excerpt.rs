//! The beginning and the end of an output of any length.

use std::collections::VecDeque;

/// An output, without its middle if it is too long. The end is the longer part, since that is where a
/// build says what went wrong.
pub struct Excerpt {
    /// How much is kept. It may be raised while all is.
    pub max_bytes: usize,
    head: Vec<u8>,
    omitted: u64,
    tail: VecDeque<u8>,
}

impl Excerpt {
    /// An empty one.
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, head: Vec::new(), omitted: 0, tail: VecDeque::new() }
    }

    /// The length of the output, unless some of it is left out.
    pub fn whole_bytes(&self) -> Option<usize> {
        (self.omitted == 0).then_some(self.tail.len())
    }

    /// Adds the next piece.
    pub fn push(&mut self, bytes: &[u8]) {
        self.tail.extend(bytes);
        let excess = (self.head.len() + self.tail.len()).saturating_sub(self.max_bytes);
        if excess > 0 && self.omitted == 0 {
            self.head.extend(self.tail.drain(..self.max_bytes / 4));
        }
        self.tail.drain(..excess);
        self.omitted += excess as u64;
    }

    /// What is kept, with a line in place of what is not.
    pub fn into_bytes(self) -> Vec<u8> {
        let Self { head: mut all, omitted, tail, .. } = self;
        if omitted > 0 {
            all.extend(format!("\n[{omitted} bytes are left out]\n").bytes());
        }
        all.extend(tail);
        all
    }

    /// The same, as text.
    pub fn into_text(self) -> String {
        String::from_utf8_lossy(&self.into_bytes()).into_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD_BYTES: usize = 16 << 10;
    const TAIL_BYTES: usize = 48 << 10;

    #[test]
    fn an_output_that_fits_is_whole_and_a_longer_one_says_what_it_lacks() {
        let of = |text: &str| {
            let mut excerpt = Excerpt::new(HEAD_BYTES + TAIL_BYTES);
            text.as_bytes().chunks(999).for_each(|piece| excerpt.push(piece));
            excerpt.into_text()
        };
        let fits = "€".repeat((HEAD_BYTES + TAIL_BYTES) / 3);
        assert_eq!(of(&fits), fits);
        let (head, tail) = ("a".repeat(HEAD_BYTES), "z".repeat(TAIL_BYTES));
        assert_eq!(
            of(&format!("{head}middle{tail}")),
            format!("{head}\n[6 bytes are left out]\n{tail}")
        );
    }
}
