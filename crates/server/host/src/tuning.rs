//! The host's timeouts and limits. Those that the API's description fixes are beside their routes.

use std::time::Duration;

pub use roost_listener::{
    BODY_READ_BYTES, CONFIRM_TIMEOUT, HALF_CLOSE_TIMEOUT, HEAD_READ_BYTES, MAX_HEAD_BYTES,
    UPSTREAM_BYTES,
};
use roost_node::Quota;
use roost_types::tuning::{LEASE_TERM, PROMISED_WAIT, fraction};

// The process.

/// Handing work to another thread costs more than most requests do, so more threads are slower.
pub const DEFAULT_THREADS: usize = 2;
/// More guests starting at once would only take turns on those threads, and delay requests.
pub const MAX_STARTS_AT_ONCE: usize = 2 * DEFAULT_THREADS;
/// A Linux guest's start keeps a core busy, so too many at once would all be late.
pub const LINUX_STARTS_PER_CORE: usize = 2;
/// The descriptors that a thousand running guests and their clients need. A table of this size
/// costs the kernel 128 KiB.
pub const EXPECTED_DESCRIPTORS: u64 = 16_384;
/// How long a starting host, or `roost doctor`, waits for a bucket that does not answer.
pub const BUCKET_STARTUP_TIMEOUT: Duration = Duration::from_secs(15);
/// How often peer connections, the outbound policy, metrics and the crash monitor are seen to.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a host that has left the fleet goes on serving its peers, so that the news reaches them
/// before one of their requests finds the process gone.
pub const EXIT_GRACE: Duration = Duration::from_millis(500);
/// The same before a restart in place, when requests are waiting for the new binary.
pub const RESTART_GRACE: Duration = Duration::from_millis(150);
/// Before a restart in place, the port closes once all requests in flight have ended within this time.
pub const BRIEF_REQUEST: Duration = Duration::from_millis(100);
/// An answer of no stated length gets 15 s before a restart in place. The wait for all clients is the rest.
pub const HEAD_START_FOR_STREAMS: Duration = Duration::from_secs(15).saturating_sub(PROMISED_WAIT);
/// How long a new binary may take to show that it runs.
pub const NEW_BINARY_CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// The most that `--linger-s` may be. Amazon's balancers drain a target for no longer.
pub const MAX_LINGER: Duration = Duration::from_secs(3600);
/// How often a host that is leaving asks its supervisor for more time, and for how much.
pub const EXTEND_STOP_EVERY: Duration = Duration::from_secs(1);
pub const EXTEND_STOP_BY: Duration = Duration::from_secs(120);
/// How long a drain waits for an answer that has begun and has no stated length, and so may be
/// endless.
pub const FINISH_STREAMS_FOR: Duration = Duration::from_secs(15);
/// How long after its client's timeout a stream from an agent is cut off, if it has not ended.
pub const STREAM_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);
/// How long the crash monitor tries to end a lease. Later, peers have little left to wait out.
pub const CRASH_MONITOR_TIMEOUT: Duration = fraction(LEASE_TERM, 2, 5);

// Stalls of this host.

/// A host that lags refuses a call that only reads so long after its deadline, whatever step the call
/// has reached. Until then the call may give a better answer by itself.
pub const READING_CALL_GRACE: Duration = Duration::from_millis(400);

// Clients' connections.

pub const MAX_CLIENT_CONNECTIONS: u64 = 2 * EXPECTED_DESCRIPTORS;
/// How long a small body is waited for, so that it can be sent again. A slower one is streamed.
pub const GATHER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a small body, or any body that comes with no token, may pause.
pub const CLIENT_STALL_TIMEOUT: Duration = Duration::from_secs(60);

// Requests in flight.

pub const MAX_IN_FLIGHT: usize = 16_384;
/// One machine's share is enough for a herd of requests that all wait for it to wake, and it takes
/// hundreds of busy machines to crowd out a quiet one.
pub const IN_FLIGHT: Quota =
    Quota { total: MAX_IN_FLIGHT, each: MAX_IN_FLIGHT / 4, each_when_crowded: 16 };
/// The room for tenants' API calls, in all and for each project.
pub const TENANTS_CALL_BYTES: Quota =
    Quota { total: 128 << 20, each: 48 << 20, each_when_crowded: 256 << 10 };
/// How a project's room is shared among its tokens. Each may have about a thousand small calls.
pub const PROJECTS_CALL_BYTES: Quota =
    Quota { total: TENANTS_CALL_BYTES.each, each: 16 << 20, each_when_crowded: 256 << 10 };
/// How many of projects' lists are made at once. A list keeps a page, however short its request is.
pub const LISTS: Quota = Quota { total: 48, each: 8, each_when_crowded: 1 };
/// How many uploads for builds are taken at once. Each keeps a few parts in memory.
pub const UPLOADS: Quota = Quota { total: 16, each: 8, each_when_crowded: 1 };
/// How long a long body may take to arrive, if it never pauses for as long as a call's deadline.
pub const LONG_BODY_TIMEOUT: Duration = Duration::from_secs(120);
/// The operator has room of its own, which tenants cannot take.
pub const OPERATORS_CALL_BYTES: Quota =
    Quota { total: 256 << 20, each: 256 << 20, each_when_crowded: 256 << 20 };

// Memory for requests and responses.

/// This is what hyper reads by default, less the few headers that hosts add.
pub const MAX_HEADERS: usize = 90;
/// What hyper reads in HTTP/1, to which API calls in HTTP/2 are held too.
pub const MAX_CALL_HEADERS: usize = 100;
pub const MAX_CHUNK_LINE_BYTES: usize = 4 << 10;
/// The room for request bodies that are kept to be sent again. Without room, a body is streamed.
pub const MAX_BUFFERED_BODY_BYTES: usize = 32 << 20;
/// The room for the heads and whole bodies that peers have forwarded, in all and for each machine.
pub const FORWARDED_BYTES: Quota =
    Quota { total: 256 << 20, each: 64 << 20, each_when_crowded: 1 << 20 };
/// The room for what the API's calls keep of their guests' answers, in all and for each project.
pub const ANSWER_BYTES: Quota =
    Quota { total: 256 << 20, each: 64 << 20, each_when_crowded: 1 << 20 };
/// How a project's part of that is shared among its tokens. One has room for the longest message, and leaves some.
pub const PROJECTS_ANSWER_BYTES: Quota =
    Quota { total: 112 << 20, each: 56 << 20, each_when_crowded: 1 << 20 };
/// A guest's message is kept as it came, as it is parsed, and as it is passed on.
pub const ANSWER_COPIES: usize = 3;
const _: () = assert!(
    ANSWER_COPIES * (roost_agent::protocol::MAX_MESSAGE_BYTES + FREE_ANSWER_BYTES)
        <= PROJECTS_ANSWER_BYTES.each
);
/// A message of up to this length needs none of that room, so a command's output is never refused for want of it.
pub const FREE_ANSWER_BYTES: usize = 96 << 10;
/// How much of a path or of an error's message is logged.
pub const MAX_LOGGED_TEXT_BYTES: usize = 512;
/// The room for forwarded uploads and WebSockets whose guests are behind with reading: some 300 for
/// each machine, which is more than the requests that it may have unanswered.
pub const BACKLOG_BYTES: Quota =
    Quota { total: 768 << 20, each: 96 << 20, each_when_crowded: 8 << 20 };
/// Every open WebSocket keeps a buffer of this size.
pub const TUNNEL_READ_BYTES: usize = 16 << 10;
/// The largest message that a tunnel's client may send.
pub const MAX_TUNNEL_MESSAGE_BYTES: usize = 64 << 10;
/// A quiet tunnel is pinged this often, since load balancers close what is silent for a minute.
pub const TUNNEL_PING_INTERVAL: Duration = Duration::from_secs(25);

// Connections to guests.

/// How many calls that give input to commands an agent may have besides: one for each command.
pub const MAX_INPUT_CONCURRENCY: usize = roost_agent::MAX_RUNNING;
/// While a new connection to a user's server has had no answer, older ones that are idle are closed this often.
pub const CLOSE_IDLE_EVERY: Duration = Duration::from_millis(50);
/// After this long, those that are in use are closed too, as they come free. If it were sooner, a server
/// that is only busy would be given a new connection for every request.
pub const RETIRE_OLDER_AFTER: Duration = Duration::from_millis(500);
/// The first and the longest pause before a port that took no connection is tried again.
pub const MIN_CONNECT_BACKOFF: Duration = Duration::from_millis(2);
pub const MAX_CONNECT_BACKOFF: Duration = Duration::from_millis(50);

// E2B's API.

/// How often an agent's `/health` looks again at a machine that is being rescued or stopped.
pub const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// For how long the list of hosts names one that has gone, how many it remembers, and how often it
/// looks at them.
pub const REMEMBER_HOSTS_FOR: Duration = Duration::from_hours(24);
pub const MAX_HOSTS_REMEMBERED: usize = 4096;
pub const NOTE_HOSTS_EVERY: Duration = Duration::from_secs(10);
/// For how long after a machine has gone back `/health` does not say that it is asleep. This is the
/// SDKs' default timeout for a command, within which a client comes back to look at it.
pub const HEALTH_IN_DOUBT_FOR: Duration = Duration::from_secs(60);

// Access tokens.

/// For how long a host believes that an access token fits the machine that has its name and life.
pub const ACCESS_TOKEN_TRUST: Duration = Duration::from_secs(30);
/// How many such tokens it remembers.
pub const MAX_CONFIRMED_ACCESS_TOKENS: usize = 1 << 14;

// The request log.

/// Limits the lines about failed or slow requests, so that a flood of failures does not become a
/// flood of lines for which requests would wait.
pub const INFO_LINES_PER_S: u32 = 10;
pub const INFO_LINE_BURST: u32 = 10 * INFO_LINES_PER_S;
pub const SLOW_WAKE: Duration = Duration::from_secs(1);

// `roost doctor`.

pub const TIMED_WRITES: usize = 5;
/// A lease is renewed with one write, and lapses if a few writes in a row are slower than this.
pub const SLOW_WRITE: Duration = fraction(LEASE_TERM, 3, 25);

// The liveness thread.

/// Its priority, where the host may raise it. This weighs as much as 28 ordinary threads.
pub const LIVENESS_NICE: i32 = -15;
/// Its time slice, which is the shortest that Linux allows. Beside busy threads a thread waits in
/// proportion to its slice, which is about 3 ms unless it asks.
pub const LIVENESS_SLICE: Duration = Duration::from_micros(100);
/// How often a host looks whether its threads get anything done.
pub const BOOST_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// If they have not at so many looks in a row, they are lent that priority. This is within a term.
pub const BOOST_AFTER_CHECKS: u32 = 2;
/// For how long they keep it.
pub const BOOST_FOR: Duration = Duration::from_millis(250);

/// How much of an agent's metrics is read. They take some 150 bytes.
pub const MAX_USAGE_BYTES: usize = 4 << 10;
/// The longest query of a signed URL. Linux's longest path fits, with every byte escaped.
pub const MAX_SIGNED_QUERY_BYTES: usize = 16 << 10;
/// A signed URL is tried with so many of a project's tokens for each of its sandboxes, and then with its
/// other tokens until the search has made [`MAX_FURTHER_SIGNATURES`]. Each takes a few microseconds.
pub const SIGNERS_ALWAYS_TRIED: usize = 16;
pub const MAX_FURTHER_SIGNATURES: usize = 250_000;
/// How many signed URLs that name no sandbox may wait for the search of the replica.
pub const MAX_WAITING_SIGNED_URLS: usize = 1024;

/// For how long `roost doctor` looks for a host that can tell it of the zones.
pub const DOCTOR_ASKS_FOR: Duration = Duration::from_secs(6);
/// How many it asks at once.
pub const DOCTOR_ASKS_AT_ONCE: usize = 8;

// Secrets.

/// The longest value. Servers take no longer header.
pub const MAX_SECRET_BYTES: usize = 16 << 10;
/// The most that a secret's metadata may hold, as in E2B.
pub const MAX_SECRET_METADATA_BYTES: usize = 8 << 10;
/// The most that the headers in a machine's rules may hold. They are in every entry of its log.
pub const MAX_RULE_HEADER_BYTES: usize = 16 << 10;
/// How many placeholders they may have.
pub const MAX_SECRETS_IN_RULES: usize = 64;
/// How many secrets a host remembers.
pub const MAX_CACHED_SECRETS: usize = 8192;
/// For how many rules a host remembers that it has read one secret. This is twice a large host's slots.
pub const MAX_RULES_PER_SECRET: usize = 12_000;
/// It forgets one that has not been used for this long.
pub const FORGET_SECRET_AFTER: Duration = Duration::from_secs(600);
/// Until then it reads it again this often, in case it has not been told of a change.
pub const SECRET_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// It never uses what it read longer ago than this. That outlasts any outage that a host rides out.
pub const MAX_SECRET_AGE: Duration = Duration::from_secs(90);
/// For how long a call may hold a secret that awaits its domains. It outlasts the call's deadline.
pub const SECRET_HOLD_LASTS: Duration = Duration::from_secs(15);
/// Each guess at a cluster key costs this many rounds of PBKDF2, as it does on the key's fingerprint.
/// The unit tests start thousands of keyrings, and so do with one round.
pub const KEY_STRETCH_ROUNDS: std::num::NonZero<u32> =
    std::num::NonZero::new(if cfg!(test) { 1 } else { 100_000 }).expect("it is not zero");
/// How often the data keys are read again while they cannot be had, or one that is needed is lost.
pub const KEYS_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How often a host looks whether the bucket still has them.
pub const KEYS_CHECK_INTERVAL: Duration = Duration::from_secs(300);
/// A host that starts waits this long for them, beside its wait for a lease.
pub const KEYS_STARTUP_WAIT: Duration = Duration::from_secs(2);

/// How many connections to `--admin-listen` are served at once.
pub const MAX_ADMIN_CONNECTIONS: usize = 16;

// The audit log.

/// What the lines of calls whose tokens cannot be checked yet may take up. That is some 14,000 of them.
pub const WAITING_AUDIT_BYTES: usize = 32 << 20;
/// What each counts for, besides its token.
pub const AUDIT_LINE_BYTES: usize = 2 << 10;

// Events.

/// A stream of events is never silent for longer, so that no load balancer takes it for idle.
pub const EVENTS_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// It is ended if its client reads nothing for this long.
pub const EVENTS_UNREAD_TIMEOUT: Duration = Duration::from_secs(30);
/// How long one of a webhook's addresses has to take a connection.
pub const WEBHOOK_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long that connection is kept idle. Many servers close theirs after 5 s.
pub const WEBHOOK_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// How much of a webhook's answer is read.
pub const WEBHOOK_ANSWER_BYTES: usize = 16 << 10;
