//! Readers that check, limit, decompress or keep what passes through them.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{bail, ensure};
use ring::digest;

use crate::tuning::{READ_BYTES, UNPACKED_DISKS};

/// Compares a stream with a digest such as `sha256:…`.
pub struct Checked<'a, R> {
    inner: R,
    hash: digest::Context,
    expected: &'a str,
}

impl<'a, R: Read> Checked<'a, R> {
    pub fn new(inner: R, expected: &'a str) -> anyhow::Result<Self> {
        let algorithm = match expected.split_once(':') {
            Some(("sha256", _)) => &digest::SHA256,
            Some(("sha512", _)) => &digest::SHA512,
            _ => bail!("the digest {expected:?} is neither SHA-256 nor SHA-512"),
        };
        Ok(Self { inner, hash: digest::Context::new(algorithm), expected })
    }

    /// Reads the rest, and gives the verdict.
    pub fn finish(mut self) -> anyhow::Result<()> {
        io::copy(&mut self, &mut io::sink())?;
        let (found, expected) = (hex::encode(self.hash.finish()), self.expected);
        let is_right = expected.split_once(':').is_some_and(|(_, digits)| digits == found);
        ensure!(is_right, "wrong digest: what should be {expected:?} hashes to {found}");
        Ok(())
    }
}

impl<R: Read> Read for Checked<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.inner.read(buffer)?;
        self.hash.update(&buffer[..length]);
        Ok(length)
    }
}

/// How many more bytes may be unpacked.
pub struct Allowance(u64);

impl Allowance {
    pub fn for_disk(disk_bytes: u64) -> Self {
        Self(disk_bytes.saturating_mul(UNPACKED_DISKS))
    }

    pub fn spend(&mut self, bytes: u64) -> io::Result<()> {
        self.0 = self.0.checked_sub(bytes).ok_or_else(|| {
            io::Error::other(format!(
                "it unpacks to more than {UNPACKED_DISKS} times the disk's size, \
                 so it needs a larger --disk-mib"
            ))
        })?;
        Ok(())
    }
}

/// A reader that fails once it has spent an allowance.
pub struct Limited<'a, R>(pub R, pub &'a mut Allowance);

impl<R: Read> Read for Limited<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1.spend(length as u64).map(|()| length)
    }
}

/// Undoes gzip or zstd. The first bytes decide, since `docker save` states no media type.
pub fn decompressed<'a>(mut stream: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut magic = Vec::new();
    stream.by_ref().take(4).read_to_end(&mut magic)?;
    let source =
        BufReader::with_capacity(READ_BYTES as usize, io::Cursor::new(magic.clone()).chain(stream));
    Ok(match magic[..] {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(source)),
        [0x28, 0xb5, 0x2f, 0xfd] | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
            Box::new(roost_agent::archive::zstd::Decoder::new(source))
        }
        _ => Box::new(source),
    })
}

/// An unnamed scratch file that keeps streams, one after another.
pub struct Spool {
    file: BufWriter<File>,
    length: u64,
}

/// Where a spool has one stream.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    offset: u64,
    pub length: u64,
}

impl Spool {
    pub fn new(scratch: &Path) -> io::Result<Self> {
        Ok(Self {
            file: BufWriter::with_capacity(READ_BYTES as usize, tempfile::tempfile_in(scratch)?),
            length: 0,
        })
    }

    pub fn keep(&mut self, stream: &mut impl Read) -> io::Result<Extent> {
        let extent = Extent { offset: self.length, length: io::copy(stream, &mut self.file)? };
        self.file.flush()?;
        self.length += extent.length;
        Ok(extent)
    }

    pub fn open(&self, Extent { offset, length }: Extent) -> impl Read + use<'_> {
        ReadAt(self.file.get_ref(), offset).take(length)
    }
}

struct ReadAt<'a>(&'a File, u64);

impl Read for ReadAt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read_at(buffer, self.1)?;
        self.1 += length as u64;
        Ok(length)
    }
}
