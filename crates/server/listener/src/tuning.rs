//! The timeouts and limits of clients' connections.

use std::time::Duration;

use roost_types::tuning::{PROMISED_WAIT, REQUEST_DEADLINE, TICK, fraction, is_shorter};

// Certificates, and the output of commands.

/// `--tls-cert` documents this. Reading follows links and renames, which watching would not.
pub const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(2);
/// How long a command's output may take to be confirmed, by the client's TCP and back through any
/// hosts between. A piece may wait for two such answers, and the agent must hear of a doubt before
/// it takes that piece for received.
pub const CONFIRM_TIMEOUT: Duration = fraction(roost_agent::protocol::DELIVERY_TIME, 3, 8);
/// How often a client's socket is looked at meanwhile.
pub const ACK_CHECK_INTERVAL: Duration = fraction(CONFIRM_TIMEOUT, 1, 15);

// Stalls of this host.

/// A response waits this long for so much of a body that nobody wants, to keep its connection.
pub const DISCARD_BODY_TIMEOUT: Duration = Duration::from_millis(50);
pub const DISCARD_BODY_BYTES: usize = 64 << 10;
/// A client that fails its streams at a GOAWAY is sent one only after this long with none open.
pub const QUIET_BEFORE_GOAWAY: Duration = Duration::from_millis(100);
/// A longer gap between two ticks of the poll clock is a stall. A request that cannot have waited
/// longer than this in the kernel counts as new.
pub const STALL_THRESHOLD: Duration = Duration::from_millis(700);

// A request that counts as new must still reach its guest within the promised wait, or never.
const _: () = assert!(is_shorter(REQUEST_DEADLINE.saturating_add(STALL_THRESHOLD), PROMISED_WAIT));
const _: () = assert!(is_shorter(TICK, STALL_THRESHOLD));

// Sending clients to other hosts.

/// A host dismisses its connections once it has been unhealthy at so many checks in a row. By then a
/// balancer has noticed, and a short lapse of the lease is over.
pub const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub const UNHEALTHY_CHECKS: u32 = 5;
/// A client that connected just before the port closed has this long to send its request.
pub const FIRST_REQUEST_GRACE: Duration = Duration::from_millis(100);
/// How long new streams are left unread, so that the open ones can end before a final GOAWAY.
pub const HOLD_NEW_STREAMS_FOR: Duration = Duration::from_secs(2);
/// A client that multiplexes gets that GOAWAY once it has been silent through so many nudges.
pub const NUDGE_INTERVAL: Duration = Duration::from_millis(10);
pub const SILENT_NUDGES: u32 = 30;
/// By default, httpx sends no request on a connection that has been idle for longer.
pub const HTTPX_KEEPS_IDLE_FOR: Duration = Duration::from_secs(5);

// Clients' connections.

/// Ranking connections for eviction takes a pass over all of them, so it is done only this often
/// while as many are admitted as the limit allows.
pub const RANKINGS_PER_TURNOVER: usize = 16;
pub const MAX_STREAMS_PER_CONNECTION: u32 = 1024;
/// How much of a body in HTTP/2 may wait unread, and so how much may be sent in one round trip.
pub const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// The largest window that HTTP/2 allows, so that no stream waits for another. hyper also ends a
/// connection whose small unread frames count for half of its window, which at this size comes
/// only after [`MAX_RECEIVED_BYTES`] has been passed.
pub const CONNECTION_WINDOW_BYTES: u32 = u32::MAX >> 1;
/// How long a new connection may take over its TLS handshake, and then over its first request head.
pub const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that begins no request in one such period, and has no open stream of HTTP/2 in it,
/// is closed once its responses have ended. This is longer than most load balancers keep a
/// connection, so that they are the ones to close.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// How often an anonymous connection in HTTP/2 is checked for progress.
pub const STRANGER_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How long it has to answer the PING that it is sent after [`IDLE_TIMEOUT`] with none.
pub const STRANGER_PING_TIMEOUT: Duration = Duration::from_secs(20);
/// Once a client has shut down its sending half, the host looks this often whether it has gone. If
/// it is owed no response in HTTP/1, the connection ends when nothing has been written for this
/// long. A guest has as long for its last messages on a WebSocket. An upload that has been
/// answered holds up no suspend or move once its client has been silent for as long.
pub const HALF_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A client that shuts down its sending half this soon after its request is presumed to be there,
/// and is sent nothing ahead of its response unless that takes [`HALF_CLOSE_PROBE_AFTER`].
pub const HALF_CLOSE_FOLLOWS_WITHIN: Duration = Duration::from_millis(250);
pub const HALF_CLOSE_PROBE_AFTER: Duration = Duration::from_secs(20);
/// The host looks for the reset of a client that it has probed after this long, and then ever less often.
pub const FIRST_RESET_CHECK_AFTER: Duration = Duration::from_millis(2);
/// How often a connection that has a token is checked for a client that is alive but does not read.
pub const READER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How long a closed connection goes on discarding input, for its client to finish and hang up.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// While this many connections are lingering, others are closed outright.
pub const MAX_LINGERING: usize = 256;
/// A future that wakes itself more often than this in a row does mean to yield.
pub const MAX_REPOLLS: usize = 3;

// Memory for requests and responses.

/// The longest head of a request or a response.
pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// The room for clients' connections and for what they have sent. It holds about as many ordinary
/// requests as may be in flight, each on a connection of its own.
pub const MAX_RECEIVED_BYTES: usize = 640 << 20;
/// Choosing connections to cut takes a pass over all, so each pass frees this part of the room.
pub const CUT_ONE_PART_IN: usize = 16;
/// The room for what clients have yet to read: some 700 long responses to slow clients.
pub const MAX_UNREAD_BYTES: usize = 256 << 20;
/// What may gather on its way from another host, behind a piece that a client has not read.
pub const UPSTREAM_BYTES: usize = roost_peer::WINDOW_BYTES as usize;
/// What an unread piece is charged beside its bytes, so that tiny pieces are bounded too.
pub const PIECE_OVERHEAD_BYTES: usize = 1 << 10;
/// The buffer that a head is first read into. It is the size of hyper's.
pub const HEAD_READ_BYTES: usize = 8 << 10;
/// The buffer that a body is read into.
pub const BODY_READ_BYTES: usize = 64 << 10;

// A head, with what hosts add to it, must fit in the first frame of a message to a peer.
const _: () = assert!(2 * MAX_HEAD_BYTES <= roost_peer::MAX_WHOLE_BYTES);

// What a connection is charged for memory that libraries keep for it. These err on the high side.

/// An idle connection's task and socket.
pub const CONNECTION_BYTES: usize = 2 << 10;
/// The keys and the smallest buffers of TLS.
pub const TLS_BYTES: usize = 12 << 10;
/// The most that TLS buffers of a message that is incomplete.
pub const MAX_TLS_INPUT_BYTES: usize = 64 << 10;
/// What HTTP and TLS may have buffered, beside the pieces of bodies, once the socket is full.
pub const BACKED_UP_BYTES: usize = 128 << 10;
/// hyper's state during a request in HTTP/1.
pub const HTTP1_BYTES: usize = 20 << 10;
/// The buffers and tables of HTTP/2.
pub const HTTP2_BYTES: usize = 64 << 10;
/// An open stream of HTTP/2, with its task.
pub const STREAM_BYTES: usize = 3 << 10;
/// A stream's or a frame's place in the tables of HTTP/2, which never shrink.
pub const SLOT_BYTES: usize = 512;
/// A header block, whose size HPACK hides until it has been decoded.
pub const HEADER_BLOCK_BYTES: usize = 4 * MAX_HEAD_BYTES;
/// One place in a map of headers.
pub const HEADER_BYTES: usize = 112;
/// The future that answers a request.
pub const REQUEST_BYTES: usize = 13 << 10;

// Unread bodies can use up neither a connection's window nor, on one connection, the host's room,
// even if each frame keeps as much again of the buffer that it was read into.
const ALL_STREAM_WINDOWS: u32 = MAX_STREAMS_PER_CONNECTION * STREAM_WINDOW_BYTES;
const _: () = assert!(ALL_STREAM_WINDOWS < CONNECTION_WINDOW_BYTES);
const _: () = assert!(2 * (ALL_STREAM_WINDOWS as usize) < MAX_RECEIVED_BYTES);

// hyper counts a small frame as up to 256 bytes.
const _: () = assert!(MAX_RECEIVED_BYTES / SLOT_BYTES < CONNECTION_WINDOW_BYTES as usize / 2 / 256);
/// Output gets no PING while so many are unanswered, since a client takes a thousand for a flood.
pub const MAX_UNANSWERED_PINGS: u64 = 256;
