//! The boot area: the start of a root disk, hidden from the guest, which holds its kernel.
//!
//! So a machine needs nothing but its own chunks to boot, on any host, even once its image is gone.

use bytes::Bytes;
use roost_chunks::PageRun;
use roost_guest::{Disk, GuestError};
use roost_model::{PAGE_BYTES, PAGES_PER_MIB};

/// The area's size. What is unused is zeros, which cost nothing.
pub const BOOT_AREA_MIB: u32 = 32;
pub(crate) const AREA_PAGES: u64 = BOOT_AREA_MIB as u64 * PAGES_PER_MIB;
/// The first page holds this, which ends in a version, and the two lengths.
const MAGIC: &[u8; 8] = b"roostbt\x01";

/// What QEMU boots.
#[derive(Clone, Default)]
pub struct Boot {
    /// A bzImage.
    pub kernel: Bytes,
    /// Its initial RAM disk.
    pub initrd: Bytes,
}

impl Boot {
    /// The pages at the start of the area, unless they do not fit in it.
    pub fn to_pages(&self) -> Option<Vec<u8>> {
        let lengths = [&self.kernel, &self.initrd].map(|part| (part.len() as u32).to_le_bytes());
        let mut pages = [MAGIC, lengths.as_flattened()].concat();
        pages.resize(PAGE_BYTES, 0);
        pages.extend(self.kernel.iter().chain(&self.initrd));
        pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        ((pages.len() / PAGE_BYTES) as u64 <= AREA_PAGES).then_some(pages)
    }

    pub(crate) async fn read(disk: &dyn Disk) -> Result<Self, GuestError> {
        let read = async |first, count: usize| {
            let mut pages = vec![0; count * PAGE_BYTES];
            let read = disk.read(&[PageRun { first, count: count as u32 }], &mut pages).await;
            read.map(|()| pages).map_err(|error| GuestError::Unsupported(error.0))
        };
        let (kernel, initrd) = lengths(&read(0, 1).await?)
            .ok_or_else(|| GuestError::Unsupported("its root disk holds no kernel".into()))?;
        let both = Bytes::from(read(1, (kernel + initrd).div_ceil(PAGE_BYTES)).await?);
        Ok(Self { kernel: both.slice(..kernel), initrd: both.slice(kernel..kernel + initrd) })
    }
}

fn lengths(first_page: &[u8]) -> Option<(usize, usize)> {
    let [kernel, initrd, ..] = first_page.strip_prefix(MAGIC)?.as_chunks().0 else { return None };
    let [kernel, initrd] = [kernel, initrd].map(|length| u32::from_le_bytes(*length) as usize);
    (((kernel + initrd).div_ceil(PAGE_BYTES) as u64) < AREA_PAGES).then_some((kernel, initrd))
}
