//! Decompresses a whole zstd file.

use std::io::{self, BufRead, Read};

use ruzstd::decoding::errors::{FrameDecoderError, ReadFrameHeaderError};
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

/// `ruzstd` reads one frame. `pzstd` and `zstd:chunked` write many, and some that are to be skipped.
/// It also leaves each frame's checksum for its caller to compare.
pub struct Decoder<R> {
    source: R,
    frame: FrameDecoder,
}

impl<R> Decoder<R> {
    /// It refuses a frame whose window is over 128 MiB.
    pub fn new(source: R) -> Self {
        Self { source, frame: FrameDecoder::new() }
    }
}

impl<R: BufRead> Read for Decoder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self { source, frame } = self;
        while frame.can_collect() == 0 {
            let step = if !frame.is_finished() {
                frame.decode_blocks(&mut *source, BlockDecodingStrategy::UptoBlocks(1)).map(drop)
            } else if frame
                .get_checksum_from_data()
                .is_some_and(|stated| Some(stated) != frame.get_calculated_checksum())
            {
                return Err(io::Error::other("its zstd checksum is wrong, so it is damaged"));
            } else if source.fill_buf()?.is_empty() {
                return Ok(0);
            } else {
                frame.reset(&mut *source)
            };
            match step {
                Err(FrameDecoderError::ReadFrameHeaderError(ReadFrameHeaderError::SkipFrame {
                    length,
                    ..
                })) => {
                    if io::copy(&mut source.take(length.into()), &mut io::sink())? < length.into() {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                }
                other => other.map_err(io::Error::other)?,
            }
        }
        frame.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use ruzstd::encoding::{CompressionLevel, compress_to_vec};

    use super::*;

    /// W1950.
    #[test]
    fn a_changed_byte_or_a_cut_in_any_frame_is_an_error() {
        let frame = compress_to_vec(&b"contents"[..], CompressionLevel::Uncompressed);
        let skipped = b"\x50\x2a\x4d\x18\x02\0\0\0--";
        let read = |file: &[u8]| io::read_to_string(Decoder::new(file)).ok();
        let whole = [&frame[..], skipped, &frame].concat();
        assert_eq!(read(&whole).unwrap(), "contentscontents");
        for at in (0..whole.len()).filter(|&at| whole[at..].starts_with(b"contents")) {
            let mut changed = whole.clone();
            changed[at] ^= 1;
            assert_eq!(read(&changed), None, "a change at {at}");
        }
        for length in (frame.len() + 1..whole.len()).filter(|it| whole[*it..] != frame) {
            assert_eq!(read(&whole[..length]), None, "a cut at {length}");
        }
    }
}
