//! Tells whether a line of any length could begin an HTTP request, without keeping it.

#[derive(Default)]
pub struct Outline {
    words: u64,
    begins_with_get: bool,
    has_url: bool,
    /// Some servers end a line at a bare CR.
    was_request_at_cr: bool,
    /// The start of the last word, in lower case.
    last_word: Vec<u8>,
    last_bytes: [u8; 3],
}

const VERSION: &[u8] = b"http/";

impl Outline {
    pub fn of(line: &[u8]) -> Self {
        let mut outline = Self::default();
        line.iter().for_each(|byte| outline.push(*byte));
        outline
    }

    pub fn push(&mut self, byte: u8) {
        let [_, earlier, last] = self.last_bytes;
        self.last_bytes = [earlier, last, byte];
        self.has_url |= self.last_bytes == *b"://";
        if may_be_space(byte) {
            self.was_request_at_cr |= byte == b'\r' && self.may_be_request();
            return;
        }
        if self.words == 0 || may_be_space(last) {
            self.words += 1;
            self.last_word.clear();
        }
        if self.last_word.len() < VERSION.len() {
            self.last_word.push(byte.to_ascii_lowercase());
        }
        if self.words == 1 {
            self.begins_with_get = self.last_word == b"get";
        }
    }

    /// Whether a lenient server might take the line for the start of a request that can name a host.
    pub fn may_be_request(&self) -> bool {
        self.was_request_at_cr
            || self.words >= 2 && self.last_word == VERSION
            || self.words == 2 && self.begins_with_get && self.has_url
    }
}

/// Whether a lenient server might skip `byte` before a request, or between its words.
pub fn may_be_space(byte: u8) -> bool {
    char::from(byte).is_whitespace() || (0x1c..0x20).contains(&byte)
}
