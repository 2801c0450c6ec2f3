//! The machine itself: carries out calls on its memory and disks, one at a time.

use std::io;

use bytes::Bytes;
use roost_types::{Name, PAGE_BYTES};
use rustix::rand::GetRandomFlags;

use crate::call::{Run, Space};
use crate::channel::{Assignment, MAX_TRANSFER_PAGES, Sizes};
use crate::host::{HostChannel, VolumeVersion};
use crate::http::Response;
use crate::pattern::{self, Digest};

/// The start of page 0. Saved memory outlives this build, so the layout never changes.
const BOOT_ID_AT: usize = 0;
const COUNTER_AT: usize = 16;

/// An answer, and how much of the volume must be durable before it is sent. That goes for reads
/// too: nobody is shown a page that a crash could take back.
pub type Outcome = io::Result<(Response, VolumeVersion)>;

/// A running machine.
pub struct Machine<'a> {
    pub host_channel: HostChannel,
    pub sizes: Sizes,
    name: Name,
    pid: u32,
    memory: &'a mut [u8],
}

impl<'a> Machine<'a> {
    /// Boots the machine, or finds it as it was.
    pub fn new(
        host_channel: HostChannel,
        memory: &'a mut [u8],
        assignment: Assignment,
    ) -> io::Result<Self> {
        let Assignment { name, boot, sizes } = assignment;
        if boot {
            let mut boot_id = [0; COUNTER_AT - BOOT_ID_AT];
            rustix::rand::getrandom(&mut boot_id, GetRandomFlags::empty())?;
            memory[BOOT_ID_AT..COUNTER_AT].copy_from_slice(&boot_id);
        }
        Ok(Self { host_channel, sizes, name, pid: std::process::id(), memory })
    }

    /// `GET /`
    pub fn status(&self) -> Outcome {
        Ok((self.describe(None), VolumeVersion::default()))
    }

    /// `POST /count`
    pub fn count(&mut self) -> Outcome {
        self.add_one();
        self.status()
    }

    /// `GET /{space}/{page}`
    pub fn get(&mut self, run: Run) -> Outcome {
        let mut body = Vec::with_capacity(run.count as usize * PAGE_BYTES);
        self.read(&[run], |pages| body.extend_from_slice(pages))?;
        Ok((Response::Pages(body), self.mark([run.space])))
    }

    /// `PUT /{space}/{page}`
    pub fn put(&mut self, run: Run, body: &[u8]) -> Outcome {
        self.write(run, |pages, first| {
            let from = (first - run.page) as usize * PAGE_BYTES;
            pages.copy_from_slice(&body[from..from + pages.len()]);
        })?;
        self.finish_writes(|space| space == run.space)?;
        Ok((Response::NoContent, self.mark([run.space])))
    }

    /// `POST /work`
    pub fn work(&mut self, read: &[Run], write: &[(Run, u64)]) -> Outcome {
        let mut digest = Digest::default();
        self.read(read, |pages| digest.add(pages))?;
        for &(run, seed) in write {
            self.write(run, |pages, first| pattern::fill(pages, first, seed))?;
        }
        self.finish_writes(|space| write.iter().any(|(run, _)| run.space == space))?;
        self.add_one();
        let runs = read.iter().chain(write.iter().map(|(run, _)| run));
        Ok((self.describe(Some(digest)), self.mark(runs.map(|run| run.space))))
    }

    /// Shows `reader` the runs' pages in order. Runs on one device share a trip to the host.
    fn read(&mut self, runs: &[Run], mut reader: impl FnMut(&[u8])) -> io::Result<()> {
        for runs in runs.chunk_by(|a, b| a.space == b.space) {
            let Some(device) = runs[0].space.device() else {
                runs.iter().for_each(|&run| reader(self.pages(run)));
                continue;
            };
            let (mut batch, mut pages) = (Vec::new(), 0);
            for (first, count) in runs.iter().flat_map(|&run| pieces(run)) {
                if pages + count > MAX_TRANSFER_PAGES {
                    reader(&self.host_channel.read(device, std::mem::take(&mut batch))?);
                    pages = 0;
                }
                batch.push((first, count));
                pages += count;
            }
            reader(&self.host_channel.read(device, batch)?);
        }
        Ok(())
    }

    /// Has `writer` fill the run's pages, given the number of the first in each piece.
    fn write(&mut self, run: Run, writer: impl Fn(&mut [u8], u64)) -> io::Result<()> {
        let Some(device) = run.space.device() else {
            writer(self.pages(run), run.page);
            return Ok(());
        };
        for (first, count) in pieces(run) {
            let mut pages = vec![0; count as usize * PAGE_BYTES];
            writer(&mut pages, first);
            self.host_channel.write(device, first, Bytes::from(pages))?;
        }
        Ok(())
    }

    fn finish_writes(&mut self, wrote: impl Fn(Space) -> bool) -> io::Result<()> {
        if wrote(Space::Volume) {
            self.host_channel.sync()?;
        }
        // A flush that follows the answer must find these pages.
        if wrote(Space::Disk) { self.host_channel.barrier() } else { Ok(()) }
    }

    fn mark(&self, spaces: impl IntoIterator<Item = Space>) -> VolumeVersion {
        let on_volume = spaces.into_iter().any(|space| space == Space::Volume);
        if on_volume { self.host_channel.written() } else { VolumeVersion::default() }
    }

    fn pages(&mut self, run: Run) -> &mut [u8] {
        &mut self.memory[run.page as usize * PAGE_BYTES..][..run.count as usize * PAGE_BYTES]
    }

    fn own<const BYTES: usize>(&self, at: usize) -> [u8; BYTES] {
        std::array::from_fn(|index| self.memory[at + index])
    }

    fn counter(&self) -> u64 {
        u64::from_le_bytes(self.own(COUNTER_AT))
    }

    fn add_one(&mut self) {
        let counter = self.counter().wrapping_add(1).to_le_bytes();
        self.memory[COUNTER_AT..][..counter.len()].copy_from_slice(&counter);
    }

    fn describe(&self, digest: Option<Digest>) -> Response {
        let Self { name, pid, .. } = self;
        let (boot_id, counter) = (u128::from_le_bytes(self.own(BOOT_ID_AT)), self.counter());
        let digest = digest.map(|Digest(d)| format!(r#","digest":"{d:016x}""#)).unwrap_or_default();
        // A name is a DNS label, so nothing here needs escaping.
        let json = format!(
            r#"{{"name":"{name}","boot_id":"{boot_id:032x}","counter":{counter},"pid":{pid}{digest}}}"#
        );
        Response::Json(json.into_bytes())
    }
}

/// A run, cut to fit messages.
fn pieces(run: Run) -> impl Iterator<Item = (u64, u32)> {
    let end = run.page + run.count;
    let firsts = (run.page..end).step_by(MAX_TRANSFER_PAGES as usize);
    firsts.map(move |first| (first, (end - first).min(MAX_TRANSFER_PAGES.into()) as u32))
}
