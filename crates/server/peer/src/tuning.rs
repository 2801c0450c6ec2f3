//! The peer network's timeouts and limits.

use std::time::Duration;

use roost_types::tuning::{LEASE_TERM, PROMISED_WAIT, REQUEST_DEADLINE, fraction, is_shorter};

// Noticing that a peer has gone.

/// A request that is sent to a dead host may have to be reported as perhaps done. So once a peer
/// has left a request unanswered for this long, it is sent no other until it has been heard from.
pub const PING_AFTER_SILENCE: Duration = Duration::from_millis(20);
/// How long a peer has to answer a ping. A requester gives up on a forwarded request only after
/// this long in silence, so its word that it is still waiting holds for this long too.
pub const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// A forwarded request that is unanswered this long before its deadline gets a receipt, as soon as
/// it has reached its guest. Few requests take so long, and a lost packet can still be sent again.
pub const RECEIPT_AHEAD: Duration = fraction(REQUEST_DEADLINE, 1, 2);
/// How long after its deadline a forwarded request waits for a receipt or a refusal.
pub const RECEIPT_GRACE: Duration = fraction(PING_TIMEOUT, 1, 4);
/// How often a peer is pinged while a forwarded request waits for its guest past the deadline.
pub const OVERDUE_PING_INTERVAL: Duration = fraction(PING_TIMEOUT, 2, 1);
/// A connection that carries a stream ends after this many ping timeouts in a row. They are counted
/// rather than timed, so that a stall of this host is not held against the peer.
pub const MAX_MISSED_PINGS: u32 = 5;
/// A starved host counts slowly. So the connection also ends when the kernel has heard nothing for
/// as long as those timeouts would take, and has retransmitted so many times, which takes 3 s.
pub const CUT_AFTER_SILENCE: Duration = fraction(PING_TIMEOUT, MAX_MISSED_PINGS as u64, 1);
pub const CUT_AFTER_RETRANSMITS: u8 = 4;

// A pause that a host's lease survives must not break that host's streams.
const _: () = assert!(is_shorter(LEASE_TERM, fraction(PING_TIMEOUT, MAX_MISSED_PINGS as u64, 1)));
// A request that has not reached its guest fails within the promised wait.
const _: () = assert!(is_shorter(REQUEST_DEADLINE.saturating_add(RECEIPT_GRACE), PROMISED_WAIT));

// Peers' clocks.

/// A peer's clock gains or loses at most one part in this many against this host's. Each runs within
/// 2% of the true rate, and 102 / 98 is a little under 25 / 24.
pub const DRIFT_PARTS: u32 = 24;
const _: () = assert!(102 * DRIFT_PARTS <= 98 * (DRIFT_PARTS + 1));
/// An idle peer is pinged for its time once a deadline would lose this much to drift: every 22 s.
pub const MAX_IDLE_DRIFT: Duration = fraction(REQUEST_DEADLINE, 1, 10);

// Dialling.

/// How long a dial waits for the peer's kernel to accept the connection.
pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the dialling host waits for the TLS handshake and the peer's greeting.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// The accepting host waits longer, so that the dialling host is the one to give up.
pub const ACCEPTED_HANDSHAKE_TIMEOUT: Duration = fraction(HANDSHAKE_TIMEOUT, 2, 1);
/// When a ping has been unanswered for this long, its connection is in doubt.
pub const PONG_DUE_AFTER: Duration = Duration::from_millis(50);
/// No new connection is tried while the peer's kernel acknowledges the pings, unless they have been
/// unanswered for one to three times this long. The acknowledgements might be those of a proxy. A
/// handshake with a slow peer may take about this much longer too.
pub const BEAR_WITH_SLOW_PEER_FOR: Duration = fraction(HANDSHAKE_TIMEOUT, 5, 1);
/// After a dial has timed out, forwarded requests fail at once for this long while dials go on in
/// the background, so only the first of them waits to learn of a partition. Calls always wait for
/// a dial, because a host may lose its lease when one fails.
pub const FAIL_FAST_PERIOD: Duration = Duration::from_secs(1);
/// Connections to a peer count as blocked once so many dials in a row have failed while its
/// datagrams arrived.
pub const BLOCKED_AFTER_DIALS: u32 = 4;
/// How long a connection may be silent before it is tested, if its peer is not a live member.
pub const PING_DEAD_PEER_AFTER: Duration = Duration::from_secs(20);
/// How many times a request is sent, if each time it is known not to have been delivered.
pub const MAX_SEND_ATTEMPTS: usize = 3;
/// A host opens connections ahead of need one at a time, with this pause after each. So it goes as
/// fast as its own and its peers' CPU allow. When a whole fleet restarts, the connections are then
/// made while the old leases run out, and not later, all at once, beside the cold wakes.
pub const DIAL_AHEAD_PAUSE: Duration = Duration::from_millis(10);
/// It opens none ahead of need once it has this many peers. So what an idle host spends on
/// connections stops growing with the fleet, and what a busy one spends goes by its requests.
pub const READY_PEERS: usize = 1024;
/// Beyond that many, it closes a connection that has had no new request for this long.
pub const SURPLUS_IDLE: Duration = Duration::from_secs(180);

// Flow control and buffers.

/// How far the sender of a stream may be ahead of its reader, give or take a piece.
pub const WINDOW_BYTES: u32 = 256 << 10;
/// The most that one exchange sends before others get a turn. A host that has read this much in
/// silence sends a pong unasked, because a ping may be queued behind megabytes of requests.
pub const MAX_PIECE_BYTES: usize = WINDOW_BYTES as usize / 4;
/// What a piece takes of a window beside its bytes, so that tiny pieces are bounded too.
pub const PIECE_OVERHEAD_BYTES: usize = 64;
/// A connection that has this much waiting to be written takes no more requests.
pub const MAX_OUTBOX_BYTES: usize = 32 << 20;
/// The most that a call, or its response, may hold.
pub const MAX_CALL_BYTES: usize = 64 << 20;
/// An idle connection keeps buffers of this size.
pub const IDLE_BUFFER_BYTES: usize = 2 << 10;
/// With this many exchanges, the writer yields so that other tasks can add frames to its batch.
pub const BUSY_EXCHANGES: usize = 8;

// The peer port.

pub const MAX_CONNECTIONS: usize = 32_768;
/// How many calls a host serves at once, and also how many requests it relays at once.
pub const MAX_CONCURRENT_CALLS: usize = 8192;
/// Past this many the oldest handshake is dropped, so that silent strangers cannot lock peers out.
pub const MAX_HANDSHAKES: u64 = 1024;
/// Anyone can begin a handshake, so handshakes may take only one in this many of the descriptors.
pub const DESCRIPTORS_PER_HANDSHAKE: u64 = 8;
/// How many free TCP ports are tried in search of one whose number is free for UDP too.
pub const MAX_BIND_ATTEMPTS: usize = 16;

// Datagrams.

pub const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// How many datagrams of gossip may wait for the threads that serve requests.
pub const MAX_WAITING_DATAGRAMS: usize = 2048;
/// For how long they are handled before other tasks get a turn. A healthy host does dozens in this
/// time. On a starved one, the runtime's own turn of 128 would hold up every task for a second.
pub const GOSSIP_TURN: Duration = Duration::from_millis(2);
/// How many later datagrams of one sender may overtake one that is still accepted.
pub const REORDER_WINDOW: usize = 32;
/// How many datagrams to each peer are kept, to be sent again if that peer has a new session.
pub const RESEND_WINDOW: usize = 4;
/// How many peers' sessions are remembered.
pub const MAX_SESSIONS: usize = 8192;

// TCP options.

/// How long a request to a peer may go unacknowledged: time for three retransmissions. Without a
/// limit, TCP would back off for minutes in a partition, and be as slow to notice its end.
pub const REQUEST_ACK_TIMEOUT_MS: u32 = 2000;
/// The limit on clients' connections, and on a peer connection that carries a stream. It is long
/// because Linux also counts the time in which a reader merely has no room.
pub const STREAM_ACK_TIMEOUT_MS: u32 = 60_000;
pub const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// This leaves time for three probes before an idle connection times out.
pub const TCP_KEEPALIVE_IDLE: Duration = Duration::from_millis(STREAM_ACK_TIMEOUT_MS as u64)
    .saturating_sub(fraction(TCP_KEEPALIVE_INTERVAL, 3, 1));
pub const BACKLOG: u32 = 4096;
/// The pause after a failed accept, which nearly always means that descriptors have run out.
pub const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
