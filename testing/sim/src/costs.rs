//! What work costs a real host in CPU time, and what it weighs at a real bucket.
//! `journal/decisions/simulated-cpu.md` says how each figure was measured.

use std::time::Duration;

const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

// Any task. These two are all that a held request's polling costs.

/// One poll.
pub const POLL: Duration = micros(2);
/// A thread's going to sleep and waking again, which a busy thread is spared.
pub const THREAD_WAKE: Duration = micros(70);

// Requests.

/// Reading a client's request, and writing its answer or its refusal.
pub const INGRESS: Duration = micros(14);
/// The owner's exchange with the guest, and the guest's own work.
pub const DELIVERY: Duration = micros(9);
pub const GUEST_REQUEST: Duration = micros(90);

// A wake and its sleep.

/// On the serving threads: reading the cache, hashing, and filling the guest's memory.
pub const WAKE: Duration = micros(2500);
/// The same threads find what the guest has changed, and end it.
pub const CAPTURE: Duration = micros(1000);
/// The guest's own process, from birth to exit.
pub const GUEST_WAKE: Duration = micros(1700);

// Creates.

/// Reading the call and writing its answer, which a refusal costs too.
pub const CREATE_CALL: Duration = micros(30);
/// The rest, apart from its calls to the bucket: its name, its actor, its record and its row.
pub const CREATE: Duration = micros(330);

// Peers.

/// Each end of a call, a forwarded request or a ping.
pub const PEER_EXCHANGE: Duration = micros(6);
/// Making a socket and trying to connect it.
pub const DIAL: Duration = micros(50);
/// Each end of a TLS handshake.
pub const HANDSHAKE: Duration = micros(245);

/// Each end of a datagram, or of a gossip call, with the encoding or merging of its rows.
pub fn gossip(bytes: usize) -> Duration {
    micros(10) + Duration::from_nanos(160 * bytes as u64)
}

// The bucket. Simulated guests have only a few pages, so calls weigh what a probe's would.

/// What an entry in a machine's log weighs, if it saves memory.
pub const COMMIT_BYTES: u64 = 110_000;
/// What a read of chunks weighs. A simulated cold wake makes two, and a real one reads a mebibyte.
pub const CHUNK_READ_BYTES: u64 = 1 << 19;

/// A call at the host: signing and HTTP, and hashing and copying its bytes.
pub fn bucket_call(bytes: u64) -> Duration {
    micros(100) + Duration::from_nanos(5 * bytes)
}

/// A call at a server that can take 30,000 small calls or 100 MB a second.
pub fn bucket_service(bytes: u64) -> Duration {
    micros(33) + Duration::from_nanos(10 * bytes)
}

/// What an emulated Linux machine of 1 GiB with a Python server costs, on top of the above.
pub mod linux {
    use std::time::Duration;

    /// In the guest: a request, and accepting a connection and starting a thread for it.
    const GUEST_REQUEST: Duration = Duration::from_millis(14);
    pub const GUEST_ACCEPT: Duration = Duration::from_millis(10);
    /// The same in a burst, when no thread has ended and left its memory for the next.
    pub const GUEST_ACCEPT_IN_BURST: Duration = Duration::from_millis(40);
    /// QEMU's restore of a saved machine, and the guest's part in going to sleep.
    pub const GUEST_START: Duration = Duration::from_millis(370);
    pub const GUEST_SLEEP: Duration = Duration::from_millis(30);
    /// On the host's other threads: finding and packing what the guest has changed.
    pub const CAPTURE: Duration = Duration::from_millis(35);
    /// On its serving threads: the guest's network, for one request.
    pub const DELIVERY: Duration = Duration::from_millis(2);
    /// What a sleep uploads in all.
    pub const COMMIT_BYTES: u64 = 232 << 10;
    /// What a cold wake reads, and in how many calls.
    pub const COLD_BYTES: u64 = 146 << 20;
    pub const COLD_READS: u64 = 39;

    /// A request beside so many `others`. That 128 of them double its cost is an estimate.
    pub fn guest_request(others: u32) -> Duration {
        GUEST_REQUEST + GUEST_REQUEST * others / 128
    }

    /// Checking what has been read, and putting it in the cache.
    pub fn unpacking(bytes: u64) -> Duration {
        Duration::from_nanos(3 * bytes)
    }
}
