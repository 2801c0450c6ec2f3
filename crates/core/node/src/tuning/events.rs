//! Keeping events, following them, and delivering them to webhooks.

use std::time::Duration;

use crate::fair_limit::Quota;
use crate::rate_limit::Rate;

/// For how long a host keeps an event, and tries to deliver it.
pub const KEPT_FOR: Duration = Duration::from_secs(3600);
/// How much it keeps for all projects together, and how much for the operator: some 30,000 events.
pub const KEPT_BYTES: usize = 8 << 20;
/// How much it drops at a time, so that it seldom has to look for the project that has the most.
pub const DROPPED_BYTES: usize = 32 << 10;

/// The streams and lists that one host serves at once, by project.
pub const READERS: Quota = Quota { total: 256, each: 16, each_when_crowded: 2 };
/// How often they may ask other hosts, all together.
pub const QUESTIONS: Rate = Rate { per_s: 4000, burst: 1000 };
/// What one of them may be sent by all hosts in one round.
pub const ROUND_BYTES: usize = 4 << 20;
/// And by any one host.
pub const BATCH_BYTES: usize = 512 << 10;
/// How many hosts a list asks at once.
pub const HOSTS_ASKED_AT_ONCE: usize = 32;
/// How long a host has to answer, beyond the time that it was asked to wait.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// For how long a host holds a stream's question while it has nothing new.
pub const HOLD_FOR: Duration = Duration::from_secs(5);
/// The questions that it holds, by project. Any other is answered at once.
pub const HELD: Quota = Quota { total: 512, each: 64, each_when_crowded: 4 };
/// A stream waits so long before it asks a host again, so that a busy host's events come in batches.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// It asks a host that gave it nothing no more often than this, and looks as often for new hosts.
pub const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A stream that is resumed goes back this much further, for a host that it had not yet heard of.
pub const RESUME_OVERLAP_MS: u64 = 10_000;
/// How many answers a new host wants about the hosts that went before it started.
pub const ABSENCE_SOURCES: usize = 3;
/// How often it asks for those at most. The pause between two rounds doubles.
pub const ABSENCE_ROUNDS: u32 = 12;

/// How many webhooks a project may have.
pub const MAX_WEBHOOKS: usize = 16;
/// How often a host reads those of a project that has events there, in case it was not told of a change.
pub const WEBHOOKS_READ_EVERY: Duration = Duration::from_secs(55);
/// How often it looks whether that is due, and drops old events.
pub const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// For how long a call that changes a webhook waits for other hosts to hear of that.
pub const TELL_HOSTS_FOR: Duration = Duration::from_secs(1);
/// A new webhook is sent the events of this long before, since hosts' dates may differ by as much.
pub const CLOCK_SKEW_MS: u64 = 2_000;
/// How many posts a host has under way for one webhook.
pub const POSTS_PER_WEBHOOK: usize = 16;
/// How many of those may follow a failure.
pub const RETRIES_PER_WEBHOOK: usize = 12;
/// How many posts it has under way for all webhooks, by project.
pub const POSTS: Quota = Quota { total: 512, each: 64, each_when_crowded: 2 };
/// How long a post may take.
pub const POST_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after an event's first failure. It doubles with each further one.
pub const FIRST_RETRY_AFTER: Duration = Duration::from_secs(1);
pub const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);
/// For how long a host that is exiting waits for webhooks that are not failing.
pub const FINISH_POSTS_FOR: Duration = Duration::from_secs(5);
/// For how long it tries to read the webhooks that it has yet to learn of.
pub const LAST_READ_FOR: Duration = Duration::from_secs(5);
/// For how long it tries to leave in the bucket what it has not delivered.
pub const LEAVE_EVENTS_FOR: Duration = Duration::from_secs(5);
/// And for how much longer for each MiB of that. It is twice what the slowest supported link takes.
pub const LEAVE_EACH_MIB_FOR: Duration = Duration::from_secs(1);
/// How many hosts look for those in each [`REVIEW_INTERVAL`], on average.
pub const HOSTS_THAT_LOOK: u64 = 3;
/// A host takes no more of them while it has so much waiting.
pub const INHERITED_BYTES: usize = 4 * KEPT_BYTES;
/// How often a host counts the events that webhooks have not taken.
pub const TALLY_INTERVAL: Duration = Duration::from_secs(1);
/// For how many projects it then records that, at most.
pub const TALLIES_AT_ONCE: usize = 8;
/// All hosts write to a project's one record. So each waits this long between writes, for each host there is.
pub const TALLY_INTERVAL_PER_HOST: Duration = Duration::from_millis(500);
/// For how long a host that is exiting tries to record its last counts.
pub const LAST_TALLY_FOR: Duration = Duration::from_secs(2);
