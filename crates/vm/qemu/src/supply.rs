//! What a host supplies to each boot: its own init and agent, and the fleet's kernel.
//!
//! A guest has all of it by the end of its boot: the kernel and the program in its memory, and the
//! kernel's modules on its root disk. So its hardware is as it always was, and it can be resumed by a
//! host of any build, whatever has become of `base`.

use std::io::{self, Read};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use flate2::bufread::GzDecoder;
use roost_driver::{Console, Disk, GuestError};
use roost_init::programs::IN_RAM_DISK;
use roost_init::protocol::Offer;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Software, SoftwareId};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::boot::{Boot, Header};

/// Where a driver gets those things.
#[async_trait]
pub trait Supplier: Send + Sync + 'static {
    /// The static program that is init and the agent. This blocks.
    fn program(&self) -> Vec<u8>;

    /// Tells that program from any other.
    fn program_id(&self) -> [u8; 4];

    /// The fleet's kernel, if it has one. This takes a bounded time.
    async fn kernel(&self) -> anyhow::Result<Option<Arc<FleetKernel>>>;
}

/// The kernel of the image `base`.
pub struct FleetKernel {
    header: Header,
    disk: Arc<dyn Disk>,
    /// Its supplies are a plain tar file. It is read only for an image that has another kernel.
    whole: OnceCell<Boot>,
}

impl FleetKernel {
    /// The kernel on this root disk, unless it lacks its modules.
    pub async fn on(disk: Arc<dyn Disk>) -> Result<Option<Self>, GuestError> {
        let header = Header::read(&*disk).await?;
        Ok(header.supplies_bytes.map(|_| Self { header, disk, whole: OnceCell::new() }))
    }

    /// What a [`SoftwareId`] calls it.
    pub fn id(&self) -> [u8; 4] {
        start_of(&self.header.kernel)
    }

    async fn whole(&self) -> anyhow::Result<&Boot> {
        let read = async {
            let (boot, mut tar) = (Boot::read_with_supplies(&*self.disk).await?, Vec::new());
            let inflate = move || {
                GzDecoder::new(&boot.supplies[..]).read_to_end(&mut tar)?;
                Ok(Boot { supplies: tar.into(), ..boot })
            };
            spawn_blocking(inflate).await?
        };
        timeout(REQUEST_DEADLINE, self.whole.get_or_try_init(|| read)).await?
    }
}

fn start_of<const BYTES: usize>(hash: &blake3::Hash) -> [u8; BYTES] {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

/// What one boot is given.
pub(crate) struct Supply {
    supplier: Arc<dyn Supplier>,
    /// That of the machine's root disk.
    pub own: Header,
    /// The fleet's kernel, if that replaces the image's.
    other: Option<(Arc<FleetKernel>, Boot)>,
}

impl Supply {
    /// A machine that cannot have the fleet's kernel boots with its image's, and so stays outdated.
    pub async fn choose(
        supplier: &Arc<dyn Supplier>,
        disk: &dyn Disk,
        console: &Console,
    ) -> Result<Self, GuestError> {
        let (own, fleets) = tokio::join!(Header::read(disk), supplier.kernel());
        let own = own?;
        let other = async {
            let is_other = |it: &Arc<FleetKernel>| {
                it.header.kernel != own.kernel || own.supplies_bytes.is_none()
            };
            if own.is_images_own {
                return Ok(None);
            }
            let Some(kernel) = fleets?.filter(is_other) else { return Ok(None) };
            anyhow::Ok(Some((kernel.clone(), kernel.whole().await?.clone())))
        };
        let other = other.await.unwrap_or_else(|error| {
            console.note(format_args!(
                "using its image's kernel, as the fleet's cannot be read: {error:#}"
            ));
            None
        });
        Ok(Self { supplier: supplier.clone(), own, other })
    }

    fn header(&self) -> &Header {
        self.other.as_ref().map_or(&self.own, |(kernel, _)| &kernel.header)
    }

    /// Boots with the same value are alike until they see a disk.
    pub fn kernel_id(&self) -> blake3::Hash {
        self.header().kernel
    }

    pub fn software(&self) -> Software {
        let kernel = (!self.own.is_images_own).then(|| start_of(&self.kernel_id()));
        let id = SoftwareId { agent: self.supplier.program_id(), kernel };
        Software { id, kernel_release: self.header().release.clone() }
    }

    /// The modules of a kernel that is not the image's.
    pub fn offer(&self) -> Option<(Offer, Bytes)> {
        let tar = self.other.as_ref()?.1.supplies.clone();
        let kernel = u64::from_le_bytes(start_of(&self.kernel_id()));
        Some((Offer { kernel, bytes: tar.len() as u64 }, tar))
    }

    /// The kernel, and its RAM disk with this host's init in it. `disk` is the machine's.
    pub async fn boot(&self, disk: &dyn Disk) -> Result<Boot, GuestError> {
        let Boot { kernel, initrd, .. } = match &self.other {
            Some((_, boot)) => boot.clone(),
            None => self.own.read_kernel(disk).await?,
        };
        let supplier = self.supplier.clone();
        let added = spawn_blocking(move || with_init(&initrd, supplier.program())).await;
        let initrd = added.map_err(GuestError::unavailable)?.map_err(GuestError::unavailable)?;
        Ok(Boot { kernel, initrd: initrd.into(), ..Boot::default() })
    }
}

/// Linux unpacks archives that follow each other at multiples of four bytes, and a later file wins.
fn with_init(initrd: &[u8], program: Vec<u8>) -> io::Result<Vec<u8>> {
    let mut both = initrd.to_vec();
    both.resize(both.len().next_multiple_of(4), 0);
    let file = (cpio::NewcBuilder::new(IN_RAM_DISK).mode(0o100_755), io::Cursor::new(program));
    cpio::write_cpio([file].into_iter(), both)
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::bufread::GzEncoder;

    use super::*;
    use crate::boot::tests::Area;

    struct Fleet(Result<Option<Arc<FleetKernel>>, &'static str>);

    #[async_trait]
    impl Supplier for Fleet {
        fn program(&self) -> Vec<u8> {
            b"today's init".into()
        }

        fn program_id(&self) -> [u8; 4] {
            [7; 4]
        }

        async fn kernel(&self) -> anyhow::Result<Option<Arc<FleetKernel>>> {
            self.0.clone().map_err(anyhow::Error::msg)
        }
    }

    /// A root disk whose kernel is of this `release`, and whose supplies are that text.
    fn disk(release: &str, has_supplies: bool, is_images_own: bool) -> Area {
        let (mut kernel, mut supplies) = (vec![0; 0x300], Vec::new());
        kernel[0x20f] = 1;
        kernel.extend(format!("{release} #1 SMP\0").bytes());
        if has_supplies {
            let mut packed = GzEncoder::new(release.as_bytes(), Compression::fast());
            packed.read_to_end(&mut supplies).unwrap();
        }
        let (kernel, supplies) = (kernel.into(), supplies.into());
        let boot = Boot { kernel, initrd: "odd".into(), supplies, is_images_own, reads: vec![] };
        Area(boot.to_pages().unwrap())
    }

    #[tokio::test]
    async fn a_boot_gets_the_fleets_kernel_with_its_modules_or_else_its_images() {
        let kernel_on = async |disk| FleetKernel::on(Arc::new(disk)).await.unwrap().map(Arc::new);
        let base = kernel_on(disk("6.2", true, false)).await;
        let latest = SoftwareId { agent: [7; 4], kernel: base.as_ref().map(|it| it.id()) };
        let old_base = kernel_on(disk("6.2", false, false)).await;
        for (fleet, image, release, is_offered, is_outdated) in [
            (Ok(base.clone()), disk("6.1", true, false), "6.2", true, false),
            (Ok(base.clone()), disk("6.2", true, false), "6.2", false, false),
            (Ok(base.clone()), disk("6.2", false, false), "6.2", true, false),
            (Ok(base.clone()), disk("6.1", true, true), "6.1", false, false),
            (Ok(old_base), disk("6.1", true, false), "6.1", false, true),
            (Err("the bucket is away"), disk("6.1", true, false), "6.1", false, true),
        ] {
            let fleet: Arc<dyn Supplier> = Arc::new(Fleet(fleet));
            let supply = Supply::choose(&fleet, &image, &Console::default()).await.unwrap();
            assert_eq!(supply.software().kernel_release, release);
            assert_eq!(supply.software().id.is_outdated(latest), is_outdated);
            assert_eq!(supply.offer().map(|it| it.1), is_offered.then(|| release.into()));
            let Boot { kernel, initrd, .. } = supply.boot(&image).await.unwrap();
            assert!(kernel[0x300..].starts_with(release.as_bytes()));
            assert!(initrd.starts_with(b"odd\x00070701"));
            assert!(memchr::memmem::find(&initrd, b"today's init").is_some());
        }
    }
}
