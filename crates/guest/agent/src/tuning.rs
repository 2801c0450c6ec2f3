//! The durations and limits of this crate. The limits bound what the agent takes of a guest's
//! memory.

use std::time::Duration;

// The server.

/// How often a silent stream says that it is alive, unless its client asks otherwise.
pub const KEEPALIVE_S: u32 = 50;
/// The size of each connection's receive buffer, which the kernel doubles.
pub const RECEIVE_BUFFER_BYTES: usize = 64 << 10;
/// The pieces of bodies that are on their way may take one part in this many of the guest's memory.
pub const INTAKE_SHARE: usize = 32;
/// How many times the size of a read a call may hold. An upload has two batches of pieces, hyper and
/// the parser of forms have four more, and each may be in a buffer of twice its size.
pub const PIECES_PER_CALL: usize = 2 * (2 * PIECES_AHEAD + 4);
/// The least and the most that a read is limited to. hyper doubles a buffer that a read has filled, and
/// a connection keeps that buffer, so each is just under a power of two.
pub const MIN_READ_BYTES: usize = 8000;
pub const MAX_READ_BYTES: usize = 65_000;

// Commands.

/// The most commands that may run at once.
pub const MAX_RUNNING: usize = 256;
/// How many commands that have ended are kept for clients that were away.
pub const MAX_ENDED: usize = 16;
/// How much of a command's output is read at a time.
pub const PIPE_READ_BYTES: usize = 32 << 10;
/// How much of a command's output is kept, and how much more is read from each of its pipes after
/// it has exited.
pub const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// The output that is kept for all commands may take one part in this many of the guest's memory.
pub const OUTPUT_SHARE: usize = 4;
/// The input that all commands have yet to read may take one part in this many of the guest's memory.
pub const INPUT_SHARE: usize = 32;
/// How much of each message of input may be in memory besides, so that typing never needs the disk.
pub const SMALL_INPUT_BYTES: usize = 16 << 10;
/// In how many pieces a command's output is kept. Only output that changes its channel every few
/// bytes has so many.
pub const MAX_OUTPUT_PIECES: usize = MAX_OUTPUT_BYTES / 16;
/// Writes to one channel are joined into pieces of up to this size.
pub const SHARED_PIECE_BYTES: usize = 4 << 10;
/// How long a command waits for a client that acknowledges output, once its stream has broken.
pub const RETURN_TIMEOUT: Duration = Duration::from_secs(30);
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
/// How long a command's pipes are read after it has exited. What it has left in the background may
/// hold them open for ever.
pub const DRAIN_TIMEOUT: Duration = Duration::from_millis(250);

// Files.

/// The most threads that work on files.
pub const MAX_FILE_THREADS: usize = 8;
/// The most entries in a listing, which is put together in memory.
pub const MAX_LISTED: usize = 50_000;
/// How many of the latest copies the agent remembers the progress of.
pub const MAX_COPIES: usize = 1024;
/// The most of a file that is sent at a time.
pub const PIECE_BYTES: usize = (2 * MAX_READ_BYTES).next_power_of_two();
/// How many pieces of a download or a listing may wait for its client.
pub const UNSENT_PIECES: usize = 2;
/// A listing is compressed in pieces of about this size.
pub const LISTING_PIECE_BYTES: usize = 64 << 10;
/// The most that is read into memory of a file that does not know its length.
pub const MAX_UNMEASURED_BYTES: u64 = 64 * PIECE_BYTES as u64;
/// How many pieces of a transfer may wait between the disk and the network.
pub const PIECES_AHEAD: usize = 4;
/// Clients that poll may vanish without a word, so past this many the oldest watcher is dropped.
pub const MAX_POLLED_WATCHERS: usize = 64;
/// How many changes a watcher keeps for a client that has not read them.
pub const MAX_UNREAD_CHANGES: usize = 16_384;
/// The unread changes of all watchers may take one part in this many of the guest's memory.
pub const CHANGES_SHARE: usize = 16;
/// What an allocation counts for besides its bytes.
pub const ALLOCATION_OVERHEAD_BYTES: usize = 32;
