//! The durations and limits of this crate. The limits bound what the agent takes of a guest's
//! memory.

use std::time::Duration;

// The server.

/// How often a silent stream says that it is alive, unless its client asks otherwise.
pub const KEEPALIVE_S: u32 = 50;
/// The largest message that carries no input. Linux starts no command with even half as much.
pub const MAX_CALL_BYTES: usize = 4 << 20;
/// The most that a message of input may have besides.
pub const MAX_BESIDE_INPUT_BYTES: usize = 16 << 10;

// Memory.

/// The unit in which spools keep data, and the size of a narrow connection's buffers and pieces.
pub const PAGE_BYTES: usize = 4 << 10;
/// The same, for a wide connection.
pub const WIDE_PIECE_BYTES: usize = 64 << 10;
/// The most that a wide connection holds: a doubled buffer, a piece beyond that, and the next piece.
pub const WIDE_CONNECTION_BYTES: usize = 4 * WIDE_PIECE_BYTES;
/// A wide connection that has moved no more than pages for this long becomes narrow. By then the host
/// has closed one that is idle.
pub const WIDE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most that is read from a connection at a time. hyper doubles a buffer of 8 KiB that a read has
/// filled, and the connection keeps it.
pub const MAX_READ_BYTES: usize = 8000;
/// The agent's reserve is divided into this many parts.
pub const RESERVE_PARTS: usize = 12;
/// The parts for the output and the changes that are kept for clients.
pub const KEPT_PARTS: usize = 2;
/// The parts for the messages, input and listings that are on their way.
pub const TRANSIT_PARTS: usize = 1;
/// The parts for wide connections.
pub const WIDE_PARTS: usize = 2;

/// What the agent's code and threads take.
pub const IDLE_BYTES: usize = 4 << 20;
/// What a transfer takes, in the agent and in the kernel, however narrow its connection is.
pub const TRANSFER_BYTES: usize = 40 << 10;
/// Even the smallest guest takes this many transfers at once.
pub const MIN_TRANSFERS: usize = 32;

/// How many uploads, downloads, listings and calls with input may be under way. They get the rest of the
/// reserve, and in a burst as much again from the commands' page cache, which init keeps about that large.
pub const fn max_transfers(reserve_bytes: usize) -> usize {
    let fixed = reserve_bytes / RESERVE_PARTS * (KEPT_PARTS + TRANSIT_PARTS + WIDE_PARTS);
    let count =
        (2 * reserve_bytes - fixed).saturating_sub(IDLE_BYTES + reserve_bytes / 8) / TRANSFER_BYTES;
    if count > MIN_TRANSFERS { count } else { MIN_TRANSFERS }
}

// A guest of 256 MiB has 218, and takes as many uploads and calls with input as a host lets through.
const _: () = assert!(max_transfers((218 << 20) / 16) >= 128 + MAX_RUNNING);

// Commands.

/// The most commands that may run at once.
pub const MAX_RUNNING: usize = 256;
/// How many commands that have ended are kept for clients that were away.
pub const MAX_ENDED: usize = 16;
/// How much of a command's output is read at a time.
pub const PIPE_READ_BYTES: usize = 32 << 10;
/// How much of its input is written at a time.
pub const PIPE_WRITE_BYTES: usize = 32 << 10;
/// How much of a command's output is kept, and how much more is read from each of its pipes after
/// it has exited.
pub const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// In how many pages it is kept. Only output that changes its channel every few bytes fills them.
pub const MAX_OUTPUT_PAGES: usize = MAX_OUTPUT_BYTES / PAGE_BYTES * 5 / 4;
/// How many of its full pages a command may keep in memory whatever others keep, so that a short
/// output never needs the disk.
pub const OWN_OUTPUT_PAGES: usize = 3;
/// How many clients that are not attached a command remembers.
pub const MAX_ABSENT_CLIENTS: usize = 64;
/// How long a command waits for a client that acknowledges output, once its stream has broken.
pub const RETURN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a command's pipe may be silent after it has exited. What it has left in the background may
/// hold that open for ever.
pub const DRAIN_SILENCE: Duration = Duration::from_millis(250);
/// How long such a pipe is waited for in all, if it is not silent.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// The same, silent or not, while a filter has yet to finish. It counts from when that last took input.
pub const FILTER_TIMEOUT: Duration = Duration::from_secs(10);
/// The same, filter or not, if the call that waits for the command's end is about to time out.
pub const URGENT_DRAIN_TIMEOUT: Duration = DRAIN_SILENCE.saturating_mul(2);
/// How long before its deadline that is. The client's clock has started earlier, and the end has yet to reach it.
pub const DEADLINE_MARGIN: Duration = Duration::from_secs(1);
/// How much is read from the pipe for a filter.
pub const MAX_FILTERED_BYTES: usize = 256 << 20;
/// Among how many of a command's processes filters are looked for.
pub const MAX_FILTER_CANDIDATES: usize = 64;
/// How long the end of a command that was killed waits for its other processes. One may be waiting for a disk.
pub const KILL_TIMEOUT: Duration = Duration::from_secs(2);

// Guessing what a silent client has read. These are frozen with their module.

/// How long output may take to reach a client's computer, if there is room for it there.
pub const DELIVERY_TIME: Duration = Duration::from_secs(2);
/// A host that acknowledges nothing for this long is stalled, or the guest is. After a shorter stall
/// the host's doubt still comes within [`DELIVERY_TIME`]. Output that has had no confirmation for this
/// long is in doubt too, until it has.
pub const STALL_TIME: Duration = Duration::from_secs(1);
pub const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Output that is sent within this time waits for its confirmation as one, which bounds the record of it.
pub const CONFIRMATION_GRAIN: Duration = Duration::from_millis(50);
/// How long a client may have lost its network before a host notices, which takes a minute.
pub const UNNOTICED_TIME: Duration = Duration::from_secs(75);
/// How much output there is room for at a client's computer, even if the client reads none.
pub const CLIENT_BUFFER_BYTES: usize = 32 << 10;

// Files.

/// The most threads that work on files.
pub const MAX_FILE_THREADS: usize = 8;
/// How many more there are, so that spools get on while those all wait for a volume.
pub const SPOOL_THREADS: usize = 2;
/// The most entries in a listing.
pub const MAX_LISTED: usize = 50_000;
/// A listing sorts names in memory, so only one at a time may hold more than this many.
pub const FEW_NAMES: usize = 1000;
/// How many of the latest copies that have not been confirmed the agent remembers the progress of.
pub const MAX_COPIES: usize = 16_384;
/// And how many of those that have, in case a confirmation is repeated.
pub const MAX_CONFIRMED_COPIES: usize = 1024;
/// A listing is compressed in pieces of about this size.
pub const LISTING_PIECE_BYTES: usize = 16 << 10;
/// A file of up to this size is read whole before its download is answered.
pub const SMALL_FILE_BYTES: u64 = 128 << 10;
/// The most that is read of a file that does not know its length.
pub const MAX_UNMEASURED_BYTES: u64 = 8 << 20;
/// How long an upload waits to fill a piece before it writes what it has.
pub const GATHER_TIMEOUT: Duration = Duration::from_millis(100);
/// How much of a compressed upload is freed at a time, as it is expanded.
pub const FREED_AT_ONCE_BYTES: u64 = 1 << 20;
/// Clients that poll may vanish without a word, so past this many the oldest watcher is dropped.
pub const MAX_POLLED_WATCHERS: usize = 64;
/// How many changes a watcher keeps for a client that has not read them.
pub const MAX_UNREAD_CHANGES: usize = 16_384;
/// How much those may take.
pub const MAX_UNREAD_BYTES: u64 = 16 << 20;

/// The processors' use is measured over this long. The kernel counts it in hundredths of a second.
pub const CPU_SAMPLE_TIME: Duration = Duration::from_millis(250);

// SSH.

/// How much a client may send on one channel ahead of what its process has read.
pub const SSH_WINDOW_BYTES: u32 = 2 << 20;
/// How long a command whose input has broken off runs before it is hung up. A client may leave as soon as it has
/// asked for `nohup job &`, and `nohup` needs time to start.
pub const SSH_HANG_UP_DELAY: Duration = Duration::from_secs(2);
/// How long standard error waits for room, once the client has thrown standard output away.
pub const SSH_LOST_WINDOW_TIMEOUT: Duration = Duration::from_secs(2);
/// How much a terminal may write after its reader has gone. OpenSSH's server blocks a job long before this.
pub const MAX_UNREAD_TERMINAL_BYTES: usize = 256 << 10;
/// How much a forwarded socket may write after its client has gone, before it has read what the client sent.
pub const MAX_UNREAD_FORWARD_BYTES: u64 = 8 * SSH_WINDOW_BYTES as u64;
/// How often a server that runs as a command asks a silent client whether it is there. It gives up after three tries.
pub const SSH_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// How long a server that an older agent has started waits for its connection.
pub const SSH_HAND_OVER_TIMEOUT: Duration = Duration::from_millis(500);
/// How often a terminal is read after its shell has exited. That is enough to empty it, and what the shell
/// has left in the background may write for ever.
pub const TERMINAL_DRAIN_READS: usize = 256;
/// The most that one read in SFTP gives. OpenSSH's client takes no packet of more than 256 KiB.
pub const MAX_SFTP_READ_BYTES: usize = 255 << 10;
/// How many of a directory's entries go in one such packet.
pub const SFTP_NAMES_AT_ONCE: usize = 100;
