//! The only files of its machine that QEMU sees, served by FUSE.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen,
    ReplyWrite, Request, Session, SessionACL, WriteFlags,
};
use parking_lot::Mutex;
use roost_chunks::{PageRun, PageSet, Space};
use roost_driver::panics::{contain, uncontained};
use roost_types::PAGE_BYTES;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::apart::Notifier;
use super::freed::Freed;
use super::page_cache::PageCache;
use super::pinning::Pinning;
use crate::boot::Boot;
use crate::jail;
use crate::tuning::{BATCH_PAGES, MAX_INSTALLERS, PAGES_PER_INSTALLER};

/// One of the files.
#[derive(Clone, Copy, PartialEq)]
pub struct Entry(INodeNo, &'static str);

pub const MEMORY: Entry = Entry(INodeNo(2), "memory");
pub const KERNEL: Entry = Entry(INodeNo(3), "kernel");
pub const INITRD: Entry = Entry(INodeNo(4), "initrd");
/// The state of the guest's devices: read at a resume, and written at a capture.
pub const STATE: Entry = Entry(INodeNo(5), "state");

const ATTRIBUTE_TTL: Duration = Duration::from_secs(1 << 30);

impl Entry {
    /// As QEMU sees it.
    pub fn path(self) -> String {
        format!("{}/{}", jail::FILES, self.1)
    }
}

/// What is in the files.
pub struct FuseFiles {
    memory_pages: u64,
    /// Unset in a QEMU that was started ahead and has no machine yet.
    pub source: Mutex<Option<Space>>,
    pub boot: Mutex<Boot>,
    pub state: Mutex<Vec<u8>>,
    pub pinning: Pinning,
    /// While it is locked, QEMU drops no other page.
    pub freed: Mutex<Freed>,
    cache: Mutex<PageCache>,
    /// Shared from the read of pages until they are stored. What was read before a capture must
    /// not be stored after a truncation, when no private copy would hide it.
    storing: tokio::sync::RwLock<()>,
    notifier: Notifier,
    stop: CancellationToken,
    runtime: Handle,
}

impl FuseFiles {
    /// Ten times what QEMU writes.
    pub const MAX_STATE_BYTES: usize = 1 << 20;

    /// Serves on a thread of its own until QEMU is gone. A page that cannot be had cancels `stop`.
    pub fn serve(
        fuse: OwnedFd,
        memory_pages: u64,
        boot: Boot,
        stop: CancellationToken,
    ) -> io::Result<Arc<Self>> {
        let open =
            |server, fuse| Session::from_fd(server, fuse, SessionACL::All, Default::default());
        Self::serve_in(open, fuse, memory_pages, boot, stop)
    }

    /// The same for a connection that the last binary has served, and has `cached` these pages of.
    pub fn serve_again(
        fuse: OwnedFd,
        memory_pages: u64,
        cached: PageSet,
        stop: CancellationToken,
    ) -> io::Result<Arc<Self>> {
        let files =
            Self::serve_in(super::reopen::reopen, fuse, memory_pages, Boot::default(), stop)?;
        files.cache.lock().cached = cached;
        Ok(files)
    }

    fn serve_in(
        open: fn(Server, OwnedFd) -> io::Result<Session<Server>>,
        fuse: OwnedFd,
        memory_pages: u64,
        boot: Boot,
        stop: CancellationToken,
    ) -> io::Result<Arc<Self>> {
        let files = Arc::new(Self {
            memory_pages,
            source: Mutex::default(),
            boot: Mutex::new(boot),
            state: Mutex::default(),
            pinning: Pinning::default(),
            freed: Mutex::default(),
            cache: Mutex::default(),
            storing: Default::default(),
            notifier: Notifier::new(&fuse, MEMORY.0.0)?,
            stop,
            runtime: Handle::current(),
        });
        let served = files.clone();
        std::thread::Builder::new().name("roost-fuse".into()).spawn(move || {
            let server = Server(served.clone());
            let session = open(server, fuse);
            let outcome = session.and_then(Session::run);
            tracing::trace!(?outcome, "a guest's files are closed");
            served.stop.cancel();
        })?;
        Ok(files)
    }

    /// Starts to put cached pages where the guest finds them without asking. This may go on while
    /// the guest runs: it cannot touch a page that the guest has written.
    pub fn install(self: &Arc<Self>, runs: &[PageRun]) {
        let runs: Vec<_> = PageRun::split(runs.iter().map(PageRun::pages), BATCH_PAGES).collect();
        let pages: usize = runs.iter().map(|run| run.count as usize).sum();
        metrics::counter!("roost_guest_pages_prefetched_total").increment(pages as u64);
        let threads =
            (pages / PAGES_PER_INSTALLER).clamp(1, MAX_INSTALLERS.min(crate::platform::cores()));
        // This runs on other threads, because a store waits for any read of its page that is under
        // way.
        for share in runs.chunks(runs.len().div_ceil(threads).max(1)) {
            let (files, share) = (self.clone(), share.to_vec());
            self.runtime.spawn_blocking(move || files.store(&share));
        }
    }

    fn store(&self, runs: &[PageRun]) {
        let mut buffer = Vec::new();
        for group in groups_of(runs).take_while(|_| !self.stop.is_cancelled()) {
            let _storing = self.storing.blocking_read();
            let Some(source) = self.source.lock().clone() else { return };
            buffer.resize(group.iter().map(|run| run.count as usize * PAGE_BYTES).sum(), 0);
            if !source.read_cached(group, &mut buffer) {
                continue;
            }
            let runs = Vec::from_iter(group.iter().map(PageRun::pages));
            runs.iter().for_each(|run| self.cache.lock().give(run.clone()));
            // What is not installed is read on demand.
            buffer = self.notifier.store(runs, buffer).unwrap_or_default();
        }
    }

    /// The pages that are in the kernel's cache, unless it has needed their room.
    pub fn cached(&self) -> PageSet {
        self.cache.lock().cached.clone()
    }

    /// How many pages the guest has faulted on, or swept through, since its last capture.
    pub fn faulted_pages(&self) -> usize {
        self.cache.lock().used.len()
    }

    /// Keeps the faults of several wakes from adding up to what looks like a sweep.
    pub fn forget_faults(&self) {
        self.cache.lock().used = PageSet::default();
    }

    /// Counts `pages` as gone from the kernel's cache, and returns the blocking call that drops them.
    pub fn take_back(self: &Arc<Self>, pages: PageSet) -> impl FnOnce() + use<> {
        let (files, cached) = (self.clone(), &mut self.cache.lock().cached);
        *cached = cached.without(&pages);
        // A failure only leaves them there.
        move || drop(files.notifier.invalidate(pages.runs()))
    }

    /// Has QEMU `truncate` the memory file, and gives that its size back. Every page is then read
    /// from the source again, so the guest must not have run since its capture.
    pub async fn empty(&self, truncate: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let _storing = self.storing.write().await;
        truncate.await?;
        *self.cache.lock() = PageCache::default();
        // Only a store of some bytes makes a file longer, so it has a spare page after the memory.
        let spare = self.memory_pages..self.memory_pages + 1;
        self.notifier.store(vec![spare], vec![0; PAGE_BYTES]).map(drop)
    }

    /// Installs pages in the emptied file. This blocks.
    pub fn refill(&self, pages: &PageSet) {
        self.store(&Vec::from_iter(PageRun::split(pages.runs(), BATCH_PAGES)));
    }

    fn read_memory(self: &Arc<Self>, offset: u64, size: u32, reply: ReplyData) {
        let first = offset / PAGE_BYTES as u64;
        let count =
            (u64::from(size) / PAGE_BYTES as u64).min(self.memory_pages.saturating_sub(first));
        let is_whole = (offset | u64::from(size)).is_multiple_of(PAGE_BYTES as u64);
        if !is_whole || count == 0 {
            return reply.error(Errno::EIO);
        }
        let Some(source) = self.source.lock().clone() else {
            // A boot begins from zeros. A pooled process must cache none, or its machine would see
            // them.
            return match self.boot.lock().kernel.is_empty() {
                true => reply.error(Errno::EIO),
                false => {
                    self.cache.lock().give(first..first + count);
                    reply.data(&vec![0; count as usize * PAGE_BYTES])
                }
            };
        };
        metrics::counter!("roost_linux_faults_total").increment(1);
        let run = PageRun { first, count: count as u32 };
        let ahead = self.cache.lock().fault(run.pages(), self.memory_pages);
        let mut pages = vec![0; count as usize * PAGE_BYTES];
        if uncontained(|| source.read_cached(&[run], &mut pages)) {
            if ahead.is_empty() {
                return reply.data(&pages);
            }
            let files = self.clone();
            let serve = move || {
                let ahead = Vec::from_iter(PageRun::split([ahead], BATCH_PAGES));
                if count == 1 {
                    // The guest waits for the whole run, or it would fault on each page as that was
                    // stored.
                    files.store(&ahead);
                    reply.data(&pages);
                } else {
                    // The kernel is reading ahead. It may have locked the next pages, which a store
                    // waits for, and it asks for them only once it has this reply.
                    reply.data(&pages);
                    files.store(&ahead);
                }
            };
            // This thread may be pinned, and so must start no other.
            return drop(self.runtime.spawn(async { drop(tokio::task::spawn_blocking(serve)) }));
        }
        let stop = self.stop.clone();
        // QEMU cannot die while it waits for a reply, so it always gets one.
        self.runtime.spawn(async move {
            match stop.run_until_cancelled(source.read_or_stall(&[run], &mut pages)).await {
                Some(Ok(())) => return reply.data(&pages),
                Some(Err(error)) => tracing::error!(%error, "a guest's page cannot be had"),
                None => {}
            }
            stop.cancel();
            reply.error(Errno::EIO);
        });
    }

    fn note_freed(self: &Arc<Self>, offset: u64, length: u64, reply: ReplyEmpty) {
        let pages = offset / PAGE_BYTES as u64..offset.saturating_add(length) / PAGE_BYTES as u64;
        if !(offset | length).is_multiple_of(PAGE_BYTES as u64) || pages.end > self.memory_pages {
            return reply.error(Errno::EINVAL);
        }
        let files = self.clone();
        let note = move || {
            files.freed.lock().note(pages.clone());
            files.cache.lock().forget(pages);
            reply.ok();
        };
        // The lock's holder may be waiting behind a fault, which only this thread can serve.
        self.runtime.spawn(async { drop(tokio::task::spawn_blocking(note)) });
    }

    fn contents(&self, inode: INodeNo) -> Bytes {
        match inode {
            _ if inode == KERNEL.0 => self.boot.lock().kernel.clone(),
            _ if inode == INITRD.0 => self.boot.lock().initrd.clone(),
            _ if inode == STATE.0 => self.state.lock().clone().into(),
            _ => Bytes::new(),
        }
    }

    /// The files belong to whoever asks: the kernel opens none whose owner is outside the jail.
    fn attributes(&self, ino: INodeNo, asker: &Request) -> FileAttr {
        let size = match ino {
            _ if ino == MEMORY.0 => (self.memory_pages + 1) * PAGE_BYTES as u64,
            _ => self.contents(ino).len() as u64,
        };
        FileAttr {
            ino,
            size,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: if ino == INodeNo::ROOT { FileType::Directory } else { FileType::RegularFile },
            perm: 0o755,
            nlink: 1,
            uid: asker.uid().unwrap_or_default(),
            gid: asker.gid().unwrap_or_default(),
            rdev: 0,
            blksize: PAGE_BYTES as u32,
            flags: 0,
        }
    }
}

/// The runs that are installed together. Most runs are a page or two, and each group costs a search of
/// the page map and a change of thread.
fn groups_of(mut runs: &[PageRun]) -> impl Iterator<Item = &[PageRun]> {
    std::iter::from_fn(move || {
        let mut pages = 0;
        let last = runs.iter().position(|run| {
            pages += run.count as usize;
            pages >= PAGES_PER_INSTALLER
        });
        runs.split_off(..last.map_or(runs.len(), |at| at + 1)).filter(|it| !it.is_empty())
    })
}

struct Server(Arc<FuseFiles>);

impl Server {
    /// Handles a request whose numbers QEMU chose. A panic ends QEMU, which cannot die while it waits
    /// for a reply. But a reply that is dropped is sent as an error, and the session goes on.
    fn contain(&self, handle: impl FnOnce()) {
        if contain(handle).is_err() {
            self.0.stop.cancel();
        }
    }
}

impl fuser::Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // QEMU empties the state file as it opens it, and this makes that one request.
        let _ = config.add_capabilities(fuser::InitFlags::FUSE_ATOMIC_O_TRUNC);
        // A read in the background would outlive QEMU, and keep its pages locked. If the host were
        // killed before it had seen that read, a store of those pages would wait for ever.
        config.remove_capabilities(fuser::InitFlags::FUSE_ASYNC_READ);
        // Memory is all zeros at a boot. Otherwise the kernel's reading ahead would make a guest
        // wait for pages that it has not asked for, and put them in its working set.
        if self.0.boot.lock().kernel.is_empty() {
            let _ = config.set_max_readahead(1);
        }
        Ok(())
    }

    fn lookup(&self, asker: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match [MEMORY, KERNEL, INITRD, STATE].into_iter().find(|entry| name == entry.1) {
            Some(entry) => {
                reply.entry(&ATTRIBUTE_TTL, &self.0.attributes(entry.0, asker), Generation(0))
            }
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, asker: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&ATTRIBUTE_TTL, &self.0.attributes(inode, asker));
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let caching = if inode == STATE.0 {
            FopenFlags::FOPEN_DIRECT_IO
        } else {
            FopenFlags::FOPEN_KEEP_CACHE
        };
        reply.opened(FileHandle(0), caching | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self,
        asker: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if inode == MEMORY.0 {
            self.0.pinning.on_fault(asker.pid(), &self.0.runtime);
            return self.contain(|| self.0.read_memory(offset, size, reply));
        }
        self.contain(|| {
            let contents = self.0.contents(inode);
            let rest = contents.get(offset as usize..).unwrap_or_default();
            reply.data(&rest[..rest.len().min(size as usize)]);
        });
    }

    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        match inode == MEMORY.0 && mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            true => self.contain(|| self.0.note_freed(offset, length, reply)),
            false => reply.error(Errno::EPERM),
        }
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.contain(|| {
            let mut state = self.0.state.lock();
            let is_append = inode == STATE.0 && offset == state.len() as u64;
            if !is_append || state.len() + data.len() > FuseFiles::MAX_STATE_BYTES {
                return reply.error(Errno::EPERM);
            }
            state.extend(data);
            reply.written(data.len() as u32);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::process::Command;

    use roost_chunks::{Cache, Chunks, Manifest, MemoryMedium};
    use roost_store::{Bucket, MemoryBackend};
    use roost_types::{Env, SystemRuntime};

    use super::*;

    const PAGES: u64 = 1024;
    const PATIENCE: Duration = Duration::from_secs(30);

    /// Mounts the connection that is its input, says so, and prints the memory when it is told to.
    const READER: &str = r#"
        mount -cin -t fuse -o "fd=0,rootmode=40000,user_id=0,group_id=0,max_read=$1" roost /tmp
        exec </dev/null
        echo
        read -r _ <&1
        exec head -c "$2" /tmp/memory"#;

    /// Has a process read `memory` in order, in requests of so many pages at most.
    ///
    /// After a deadlock, the reader is killed and the server's descriptor is closed when the tests
    /// exit. That unlocks the pages, so no process stays behind.
    fn read_in_order(memory: &[u8], request_pages: usize) -> io::Result<Vec<u8>> {
        let env = Env::new(SystemRuntime::current());
        let bucket = Bucket::new(env.clone(), Arc::new(MemoryBackend::default()));
        let chunks = Chunks::new(env, bucket, Cache::in_memory(MemoryMedium::default(), 64 << 20));
        let source = Space::open(&chunks, Manifest::default(), PAGES);
        source.write(0, memory);

        let fuse = std::fs::File::options().read(true).write(true).open("/dev/fuse")?;
        let (mut ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(PATIENCE))?;
        let mut reader = Command::new("setpriv")
            .args(["--pdeathsig", "KILL", "unshare", "--mount", "sh", "-ec", READER, "reader"])
            .args([request_pages * PAGE_BYTES, memory.len()].map(|bytes| bytes.to_string()))
            .stdin(fuse.try_clone()?)
            .stdout(OwnedFd::from(theirs))
            .spawn()?;
        ours.read_exact(&mut [0])?;

        // A guest that boots has reading ahead left on.
        let boot = Boot { kernel: Bytes::from_static(b"kernel"), ..Boot::default() };
        let files = FuseFiles::serve(fuse.into(), PAGES, boot, CancellationToken::new())?;
        *files.source.lock() = Some(source);
        ours.write_all(b"\n")?;
        let mut read = Vec::new();
        ours.read_to_end(&mut read)?;
        reader.wait().map(|_| read)
    }

    /// Small requests make any kernel do what some do for huge pages: lock more pages than it asks
    /// for at once. With three pages, some batches also end in a request for one.
    #[test]
    fn a_sweep_is_served_while_the_kernel_has_locked_the_pages_ahead() {
        let words = 0..PAGES * PAGE_BYTES as u64 / 8;
        let memory = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let outcome = [2, 3].into_iter().try_for_each(|request_pages| {
            let _entered = runtime.enter();
            let read = read_in_order(&memory, request_pages)?;
            (read == memory).then_some(()).ok_or_else(|| io::Error::other("the bytes are wrong"))
        });
        // Dropping it would wait for a store that is stuck.
        runtime.shutdown_background();
        let is_stuck = outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        assert!(!is_stuck, "a read was never answered");
        outcome.unwrap();
    }
}
