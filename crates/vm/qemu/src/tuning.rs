//! The durations and limits of this crate.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use roost_types::tuning::{fraction, is_shorter};

// Starting a guest.

/// How long a boot may take. It is less than a host gives a start, so that the console of a guest
/// that does not boot can be reported.
pub const BOOT_TIMEOUT: Duration = Duration::from_secs(28);
/// How long a wake waits for QEMU to load a guest, and then for the guest's init to answer.
pub const RESUME_TIMEOUT: Duration = Duration::from_secs(25);
/// A kernel that KVM really runs is through its start with a fraction of this CPU time. The clock
/// would not do, since a host's first boot may well come while it is busy.
pub const KVM_TRIAL_CPU_TIME: Duration = Duration::from_secs(2);
/// This ends a trial that neither gets on nor uses any CPU.
pub const KVM_TRIAL_TIMEOUT: Duration = Duration::from_secs(15);
/// A trial that has failed is made again, beside the first boot after this long.
pub const KVM_RETRIAL_INTERVAL: Duration = Duration::from_secs(60);
/// How many kinds of virtual hardware have a QEMU started ahead for them.
pub const MAX_WARM_PROCESSES: usize = 4;
/// How many images have a warm guest. Each takes some 60 MiB.
pub const MAX_WARM_GUESTS: usize = 2;
/// After a burst, each of those pools may have one more for each so many cores.
pub const CORES_PER_WARM_SPARE: usize = 4;
pub const MAX_WARM_SPARES: usize = 7;
/// How many kernels and kinds of hardware have a snapshot to boot from. Each takes some 90 MiB.
pub const MAX_KERNEL_SNAPSHOTS: usize = 3;
/// A kernel that has written more memory than this (192 MiB) as it starts gets no snapshot.
pub const MAX_KERNEL_SNAPSHOT_PAGES: usize = 3 << 14;
/// How much of a new filesystem (48 MiB) is held back until it is whole. The largest has a quarter
/// of this.
pub const MAX_FORMAT_PAGES: usize = 3 << 12;

const _: () = assert!(is_shorter(RESUME_TIMEOUT, BOOT_TIMEOUT));

// The QEMU process.

/// How often a host looks whether QEMU's program has been replaced.
pub const UPGRADE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How often it looks whether KVM has given up on a guest.
pub const KVM_HEALTH_INTERVAL: Duration = Duration::from_secs(1);
/// Room for translated code. When it is full, all is translated again. A boot needs some 90 MiB, and a
/// server with an agent's commands over 64. Only what has been used takes memory.
pub const TRANSLATION_MIB: u32 = 256;
/// About how much code one wake of an emulated guest translates.
pub const WAKE_TRANSLATION_BYTES: u64 = 14 << 20;
/// How long an emulated processor may keep a core that others want: about one request to a small server.
pub const EMULATED_SLICE: Duration = Duration::from_millis(20);
/// How much of the console is read at a time.
pub const CONSOLE_READ_BYTES: usize = 8192;
/// The pause after each read of the console, so that a guest that floods it slows only itself.
pub const CONSOLE_READ_INTERVAL: Duration = Duration::from_millis(2);
/// The longest reply that is read from QMP, or from an agent that is being warmed up.
pub const MAX_REPLY_BYTES: usize = 64 << 10;

// What one guest may take.

/// A guest counts as busy once it has used this much processor time in one wake, which is more than
/// an emulated boot and a small server take.
pub const FULL_SHARE_CPU_TIME: Duration = Duration::from_secs(10);
/// So many busy guests weigh as much as one other. With many more, a busy guest could be too slow to
/// pause, and be taken for hung.
pub const BUSY_GUESTS_PER_SHARE: f64 = 3.0;
/// How often the host counts how many of a busy guest's processors want a core.
pub const SHARE_REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// The weight of a guest's control group, which is the kernel's default.
pub const GUEST_CPU_WEIGHT: f64 = 100.0;
/// That of the host's, beside the same default for all its guests together.
pub const HOST_CPU_WEIGHT: u32 = 1000;
/// What QEMU may have beside its guest's memory: its room for translated code, and as much again.
pub const QEMU_OWN_BYTES: u64 = 2 * ((TRANSLATION_MIB as u64) << 20);
/// QEMU has a thread for each processor, a pool of up to 64, and a few more.
pub const MAX_QEMU_THREADS: u64 = 256;
/// It has a few descriptors for each processor.
pub const MAX_QEMU_DESCRIPTORS: u64 = 1024;
pub const DEFAULT_READ_MIB_S: u32 = 512;
pub const DEFAULT_WRITE_MIB_S: u32 = 64;
pub const DEFAULT_NETWORK_MIB_S: u32 = 256;
/// What each of those may be set to.
pub const RATES_MIB_S: RangeInclusive<i64> = 8..=16_384;
/// A guest that has been quiet may use so many seconds of a rate at once.
pub const RATE_BURST_S: u32 = 1;
/// A smaller request to a disk counts as this much, since it costs the host about as much.
pub const MIN_DISK_CHARGE_BYTES: usize = 16 << 10;
/// But so many are allowed each second at any rate. A guest's cache holds as many unwritten pages, and
/// a host counts on those being written within a second.
pub const MIN_DISK_REQUESTS_PER_S: usize = 2048;
/// Each frame from a guest counts as this much more than it holds.
pub const FRAME_CHARGE_BYTES: usize = 1 << 10;
/// Each outbound connection, look-up and reply from init counts as this much.
pub const OPENING_CHARGE_BYTES: usize = 128 << 10;

// A guest's init and clock.

/// How long init is given for a call that the host can do without.
pub const INIT_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a capture waits for its guest to park, unless its caller gives up sooner.
pub const PARK_FOR_CAPTURE_TIMEOUT: Duration = Duration::from_secs(30);
/// How soon a call to init is sent again, since a datagram may be lost.
pub const INIT_RESEND_INTERVAL: Duration = fraction(INIT_CALL_TIMEOUT, 1, 4);
/// Init replies before it starts a service. The host looks for a process for this long.
pub const SERVICE_START_TIME: Duration = Duration::from_secs(2);
/// The first pause while the host waits for a parked guest to empty its mailbox. Later ones grow.
pub const MAILBOX_POLL_INTERVAL: Duration = Duration::from_micros(100);
/// A refresh that took longer than this has left the guest's clock behind, and is made again.
pub const CLOCK_SLACK: Duration = Duration::from_millis(100);

// Memory and disks.

/// How many pages are installed or saved in one step.
pub const BATCH_PAGES: u64 = 64;
/// A guest that has faulted on the first number of pages in a row is taken to be sweeping. Each
/// fault then brings as many as it has passed, up to the second.
pub const SWEEP_PAGES: Range<u64> = 4..BATCH_PAGES;
/// How long a faulting guest shares a core with the thread that serves it: about one request.
pub const PIN_TIME: Duration = Duration::from_millis(20);
/// A thread that installs a working set gets at least this many pages, and takes about as many at a
/// time: a millisecond or two of work.
pub const PAGES_PER_INSTALLER: usize = 256;
/// The most threads that install one working set.
pub const MAX_INSTALLERS: usize = 4;
/// How many threads are kept for the calls that may wait for the host's own FUSE server.
pub const MAX_IDLE_APART_THREADS: usize = 32;
/// How many reads of the files that a guest boots from are made at once.
pub const MAX_PARALLEL_READS: usize = 8;
/// A thread that saves changed pages during a capture gets at least this many (16 MiB).
pub const PAGES_PER_SAVER: usize = 4096;
/// So few changed pages (8 MiB) are left to the capture. To copy them while the guest runs takes a second
/// scan of the page tables, and many are written and copied again.
pub const QUICK_CAPTURE_PAGES: usize = PAGES_PER_SAVER / 2;
/// The most threads that one capture uses.
pub const MAX_SAVERS: usize = 4;
/// The memory of a running guest that has more unsaved pages than this (4 GiB) is not flushed.
pub const MAX_FLUSHED_PAGES: usize = 1 << 20;

// What a frozen guest keeps when its host is short of memory.

/// A guest may keep this many pages (10 MiB) without showing that it uses them again and again.
pub const KEPT_PAGES: usize = 2560;
/// A page shows that by being used at two of so many captures.
pub const RECENT_CAPTURES: usize = 6;
/// Such pages are noted by blocks of this many, which is what a cold wake fetches around a page.
pub const RECURRING_BLOCK_PAGES: u64 = 128;
/// At most so many blocks are noted (128 MiB).
pub const MAX_RECURRING_BLOCKS: usize = 256;
/// A working set is learnt again at one capture in so many, and sooner if it lacks one page in twice as many
/// of those in use. No page is forgotten in between.
pub const CAPTURES_PER_LESSON: usize = 4;
const _: () = assert!(CAPTURES_PER_LESSON <= RECENT_CAPTURES);
/// Fewer pages than this (2 MiB) are not worth the work of giving them back.
pub const MIN_TRIM_PAGES: usize = 512;
/// How many guests are trimmed at once.
pub const MAX_TRIMS: usize = 4;
/// A guest whose pages cannot be brought into the cache in this time is ended, and not trimmed.
pub const CACHE_PIN_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long after a thaw those pages stay pinned, so that the wake finds them.
pub const CACHE_PIN_AFTER_THAW: Duration = Duration::from_secs(1);

// The network.

/// The most TCP connections that one guest may have, in both directions together.
pub const MAX_CONNECTIONS: usize = 1024;
/// So many more are kept for clients with a token. Strangers who were already waiting for their
/// handshakes may take half of them.
pub const TOKEN_CONNECTIONS: usize = MAX_CONNECTIONS / 4;
/// And so many more may go to its agent, which clients of its other ports must not shut out. That is
/// enough for the output and the input of 256 commands, for 128 uploads and for 128 other calls.
pub const AGENT_CONNECTIONS: usize = MAX_CONNECTIONS * 3 / 4;
/// How many connections and name look-ups a guest may have going outward. The rest of the
/// connections are kept for requests, so that a guest cannot make itself unreachable.
pub const MAX_OUTBOUND: usize = MAX_CONNECTIONS / 4;
/// All guests together may have one in this many of the host's descriptors going outward.
pub const DESCRIPTORS_PER_OUTBOUND: usize = 8;
/// One in this many of those is kept for guests that have fewer than [`CROWDED_OUTBOUND`].
pub const OUTBOUND_RESERVE_PARTS: usize = 4;
pub const CROWDED_OUTBOUND: usize = 8;
/// The longest frame that QEMU may send, which is more than its own buffer holds.
pub const MAX_FRAME_BYTES: usize = 128 << 10;
/// With this much waiting for a guest, TCP holds back. At twice this, packets are dropped.
pub const BACKLOG_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// How long a connection to a guest is kept idle. Servers close idle ones after a few seconds, which
/// could cross with a request.
pub const IDLE_CONNECTION_LIMIT: Duration = Duration::from_millis(500);
/// How long a port's trial for spare connections may hold up a server that takes one at a time.
pub const TRIAL_ANSWER_TIME: Duration = Duration::from_millis(50);
/// How often a guest is pinged while a request waits for it to show that it runs.
pub const PING_INTERVAL: Duration = Duration::from_millis(250);
/// How soon a SYN that the guest has not answered is first sent again. The link loses nothing, so either
/// the guest is busy or its server's queue was full.
pub const SYN_RESEND_INTERVAL: Duration = Duration::from_millis(50);
/// How long a guest has to close its side, after the host has let go of a connection, and to take
/// what came before a far end's reset.
pub const LINGER: Duration = Duration::from_secs(10);
/// How often a guest that has ended its data on an outbound connection is asked whether it still has
/// that connection.
pub const HALF_CLOSED_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// How much an outbound connection copies at a time.
pub const RELAY_BYTES: usize = 32 << 10;
/// How long an outbound connection may take to open.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// For how long an upload that its guest has forgotten keeps that guest's place.
pub const ORPHAN_GRACE: Duration = Duration::from_secs(5);
/// For how long it is kept after that. Linux gives a silent peer about as long.
pub const ORPHAN_LIFETIME: Duration = Duration::from_secs(900);
pub const ORPHAN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A host keeps one such upload for this many of its guests' outbound connections.
pub const OUTBOUND_PER_ORPHAN: usize = 4;
/// Each may hold a socket's buffer, and 160 KiB besides.
pub const MAX_ORPHANS: usize = 256;
/// The C library asks no more name servers than this.
pub const MAX_NAME_SERVERS: usize = 3;
/// How long one has to answer before the next is asked too. A guest waits 5 s for them all.
pub const NEXT_NAME_SERVER_AFTER: Duration = Duration::from_secs(1);
/// How long the host's name servers are given to answer.
pub const RESOLVE_TIMEOUT: Duration = Duration::from_secs(5);

// Egress rules.

/// The longest line of an HTTP request in which a name is looked for.
pub const MAX_CLAIM_BYTES: usize = 64 << 10;
/// An address counts as a name's for the time that its name server gave, within these bounds.
pub const ADDRESS_LIFETIME: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(3600);
/// How many pairs of a name and an address are remembered for each guest.
pub const MAX_KNOWN_ADDRESSES: usize = 4096;
/// A guest that connects to unknown addresses has its allowed domains looked up at most this often.
pub const LOOKUP_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// How many of them are looked up at once.
pub const LOOKUPS_AT_ONCE: usize = 8;
/// A certificate that is made for a guest is good for this long before and after, whatever its clock says.
pub const CERTIFICATE_SLACK: Duration = Duration::from_secs(20 * 24 * 3600);
/// The longest head of a request, on a connection whose headers the host sets.
pub const MAX_INTERCEPTED_HEAD_BYTES: usize = 128 << 10;
/// How many unfinished requests such a connection may have.
pub const MAX_INTERCEPTED_REQUESTS: usize = 10_000;
/// How many of its guest's `SETTINGS` frames its server may have yet to acknowledge.
pub const MAX_UNACKNOWLEDGED_SETTINGS: usize = 1000;
/// How much of a guest's HTTP/2 window the bodies of the host's refusals may use before it is widened.
/// Clients widen it long before so little is left. Past this, a refusal has only its head.
pub const MAX_REFUSAL_DEBT_BYTES: u32 = 8 << 10;
/// The largest file of certificates that is read from a guest. Debian's has about 220 KiB.
pub const MAX_BUNDLE_BYTES: usize = 2 << 20;

/// For how long the last binary's guests wait for this one to claim their machines.
pub const KEEP_INHERITED_FOR: Duration = Duration::from_secs(60);
