//! The list of promises. Their ids are stable: histories and `docs/promises.md` use them.

use serde::{Deserialize, Serialize};

macro_rules! promises {
    ($($variant:ident $id:literal $summary:literal,)*) => {
        /// Something that Roost promises and a trial can see broken.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Promise {
            $(#[doc = $summary] #[serde(rename = $id)] $variant,)*
        }

        impl Promise {
            /// Every promise, in the order of the documents.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// The short stable name.
            pub fn id(self) -> &'static str {
                match self { $(Self::$variant => $id,)* }
            }

            /// The promise in one line.
            pub fn summary(self) -> &'static str {
                match self { $(Self::$variant => $summary,)* }
            }
        }
    };
}

impl Promise {
    /// Whether a computer that is too slow for its emulated guests can break it.
    pub fn rests_on_speed(self) -> bool {
        matches!(self, Self::AnswerInTime | Self::Failover)
    }

    /// Whether it must hold even in a build that has no fence, no check of the lease before an
    /// answer, or no wait for the bucket before an acknowledgement.
    pub fn needs_no_safeguard(self) -> bool {
        use Promise::{Address, AnswerInTime, AnswerShape, Delivery, GuestsDie};
        matches!(self, Address | AnswerInTime | AnswerShape | Delivery | GuestsDie)
            || matches!(self, Self::Private | Self::StreamIntact | Self::TokenScope)
    }
}

promises! {
    OneHost "one-host" "one epoch has one host",
    EpochOrder "epoch-order" "once an epoch has answered, no lower one does",
    StreamFenced "stream-fenced" "nor does a lower one answer on a WebSocket that was already open",
    StreamIntact "stream-intact" "a WebSocket carries each message whole, once and in order",
    StreamEnds "stream-ends" "a WebSocket whose owner has failed is ended within 10 s",
    NothingLost "nothing-lost" "within an epoch nothing is lost, not even memory",
    BackOnlyOnCrash "back-only-on-crash" "state goes back only on a crash, a fence or a restore",
    VolumeDurable "volume-durable" "a volume keeps every acknowledged write",
    DiskMoment "disk-moment" "the root disk is from one moment",
    DiskFlushed "disk-flushed" "the root disk is no older than its last acknowledged save",
    DiskMinute "disk-minute" "the root disk is at most 60 s older than the last answer",
    MemoryResumed "memory-resumed" "saved memory is resumed if its disks are unchanged",
    MemoryWithDisks "memory-with-disks" "memory is resumed only with the disks it was saved with",
    LinuxCrash "linux-crash" "a running Linux machine is resumed after its host's crash, at most 60 s old",
    AtMostOnce "at-most-once" "a request that changes something is delivered at most once",
    PutWhole "put-whole" "no page of a PUT tears, and its pages are seen together",
    Delivery "delivery" "a request reaches the guest within 10 s or never",
    RefusalNoEffect "refusal-no-effect" "a refused request had no effect",
    AnswerInTime "answer-in-time" "requests and calls are answered within 10 s",
    Failover "failover" "a dead host's machines answer within 10 s",
    AnswerShape "answer-shape" "answers and errors have the documented form",
    WakeHeader "wake-header" "an answer that says `boot` comes from fresh memory",
    Address "address" "an address reaches its own machine, and never changes",
    Never404 "never-404" "an acknowledged machine is never unknown",
    Private "private" "a private machine answers only with a token",
    TokenScope "token-scope" "a machine token opens only its machines, and only until it is revoked",
    OwnWrites "own-writes" "a host shows the effect of every call that it answered",
    UniqueName "unique-name" "a name is given out once",
    UniqueAttachment "unique-attachment" "a volume has one machine, and outlives it",
    Slots "slots" "a new machine is refused with 507 only if no slot is free",
    DeletedStays "deleted-stays" "a deleted machine never comes back",
    Idempotency "idempotency" "a repeated key gets the first answer again",
    IfEpoch "if-epoch" "a conditional call acts only on the epoch that it names",
    SuspendSleeps "suspend-sleeps" "after a suspend the guest is gone",
    CheckpointKept "checkpoint-kept" "a checkpoint is there until it is deleted, and no longer",
    Restore "restore" "a restore brings back the checkpoint's memory and root disk",
    Fork "fork" "a fork starts from its parent's memory and root disk",
    Drain "drain" "drain and SIGTERM hand machines over, refusing nothing",
    AllAnswer "all-answer" "after healing, every machine answers",
    Converge "converge" "after healing, the replicas agree and list every machine",
    HostSurvives "host-survives" "a host exits only when it is told to",
    GuestsDie "guests-die" "guests die with their host",
    BucketSound "bucket-sound" "no chunk in the bucket is missing or damaged",
    TwoRescuers "two-rescuers" "of rescuers with different views, exactly one wins",
    Stampede "stampede" "a mass rescue swamps neither the bucket nor the survivors",
    LazyRescue "lazy-rescue" "a rescued machine that nobody asks for is not read",
    BucketOutage "bucket-outage" "a bucket outage only pauses the fleet",
    Minority "minority" "a side without a majority takes nothing from a live host",
    QuickFailover "quick-failover" "failover takes at most 5 s at p99, with no refusal",
    NoFalseTakeover "no-false-takeover" "a busy host that is alive keeps its machines",
}
