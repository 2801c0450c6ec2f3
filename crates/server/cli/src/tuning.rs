//! The command line's timeouts and limits.

use std::time::Duration;

/// How often a command looks again at a process or a machine that it is waiting for.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The hosts of a `roost dev` that was killed die after it, and hold their ports until then.
pub const PORT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long `roost dev` gives a process to become ready, or a host to put its machines to sleep.
pub const PROCESS_TIMEOUT: Duration = Duration::from_secs(120);
/// How much of its log is shown for a process that did not become ready.
pub const LOG_TAIL_LINES: usize = 20;
/// How many bytes of a server's audit lines may wait to be written, and how many of its errors.
pub const MAX_WAITING_LOG_BYTES: usize = 16 << 20;

// Calls on a fleet.

/// A call that moves data may take long, as long as it makes progress.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a host's kernel has to accept a connection. That leaves time for two lost packets.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// After this much silence, a host is probed to see whether it is still there.
pub const PROBE_AFTER: Duration = Duration::from_secs(5);
/// How long TCP waits for the answer to each keepalive probe.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A host that misses so many probes in a row is taken to be gone.
pub const MAX_MISSED_PROBES: u32 = 3;
/// The pause before a call is repeated, unless `Retry-After` asks for a longer one.
pub const MIN_RETRY_PAUSE: Duration = Duration::from_millis(250);

// Finding out why a command's stream broke.

/// A machine that moves is asleep on its old host for a moment. One that stays asleep for longer
/// than this was suspended.
pub const MAX_ASLEEP_IN_MOVE: Duration = Duration::from_secs(2);
/// A machine that is being suspended counts as running until its state is uploaded. If one stays
/// running for longer than this, its host is asked whether a suspend is under way.
pub const MAX_RUNNING_IN_SUSPEND: Duration = Duration::from_secs(10);

// A command's output.

/// The most output that waits here to be written.
pub const MAX_UNWRITTEN_BYTES: usize = 4 << 20;
/// How long output may stay unread after a signal, before `roost exec` gives it up.
pub const MAX_BLOCKED_AFTER_SIGNAL: Duration = Duration::from_secs(5);
/// How long `roost exec` tries to tell the agent that it is leaving, and then to tell its user why. A server
/// that is leaving waits as long for the reader of its log.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);

// Sending input and files to a machine.

/// How much of a file, or of standard input, is read at a time.
pub const READ_BYTES: usize = 256 << 10;
/// Once this much standard input has gathered, it is sent in one call.
pub const MAX_INPUT_BYTES: usize = 4 * READ_BYTES;

/// How often a build is asked after.
pub const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How much of a build's files is sent at a time.
pub const UPLOAD_PIECE_BYTES: usize = 256 << 10;

/// A stream of events that has been silent for this long is dead, since hosts write every 5 s.
pub const EVENTS_SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// The pause before it is followed again.
pub const EVENTS_RECONNECT_PAUSE: Duration = Duration::from_millis(250);
