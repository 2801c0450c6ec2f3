//! A holder that its uploads hold up, and watchers of which only one can hear it.

use std::cell::Cell;

use roost_fence::lease::{LeaseState, TERM};
use roost_fence::tuning::HEARTBEAT_INTERVAL;

use super::*;

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Uploads hold up a lease from `after` its start, when one of its two witnesses is cut off. Its
/// heartbeats to the other go on for `lives_for`. Gives when it is ended.
async fn ended_after(after: Duration, lives_for: Duration) -> Duration {
    let [holder, witnesses @ .., observer] = hosts::<4>();
    let bucket = Bucket::new(holder.env.clone(), holder.link.clone());
    let holder = Host { fence: Fence::new(holder.env.clone(), bucket.clone()), ..holder };
    let (held, mut watchers) = (holder.lease().await, Vec::new());
    for host in witnesses.iter().chain([&observer]) {
        let (own, knock) = (host.lease().await, |_| Box::pin(async { false }) as _);
        let id = own.incarnation().id;
        watchers.push((id, Watches::new(&host.env, host.fence.clone(), own, knock, drop)));
    }
    let candidates = watchers[..2].iter().map(|(id, _)| (*id, ([127, 0, 0, 1], 2).into()));
    held.set_candidates(candidates.collect(), true);

    let (id, in_reach) = (held.incarnation().id, Cell::new(2));
    let send_heartbeats = async {
        loop {
            for (_, heartbeat) in held.heartbeats() {
                let reached = watchers[..in_reach.get()].iter();
                let grants = reached.filter_map(|(_, watches)| watches.on_heartbeat(heartbeat));
                grants.for_each(|grant| held.on_grant(grant));
            }
            for (_, watches) in watchers[in_reach.get()..].iter().filter(|_| in_reach.get() < 2) {
                watches.observe(id, None, 1);
            }
            held.heartbeats_are_due().await;
        }
    };
    let script = async {
        sleep(after).await;
        holder.suffer(Fault::WritesHang);
        holder.env.spawn(async move {
            let pack = vec![Bytes::from(vec![0; 8 << 20])];
            drop(bucket.put("pack", pack, Condition::Absent, Class::Suspend).await);
        });
        in_reach.set(1);
        let (began, read) = (Instant::now(), async || observer.fence.read_lease(id, CLASS).await);
        while read().await.expect("a bucket").expect("a lease").record.state != LeaseState::Ended {
            in_reach.set(usize::from(began.elapsed() < lives_for));
            sleep(POLL_INTERVAL).await;
        }
        began.elapsed()
    };
    tokio::select! {
        biased;
        () = send_heartbeats => unreachable!(),
        ended = script => ended,
    }
}

#[tokio::test(start_paused = true)]
async fn hosts_that_are_cut_off_from_a_holder_wait_for_as_long_as_its_witness_does() {
    for step in 0..20 {
        let ended = ended_after(2 * TERM + step * TERM / 47, Duration::MAX).await;
        assert!(ended >= 4 * TERM, "it was ended after {ended:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_dies_while_it_is_vouched_for_is_not_waited_for() {
    for step in 0..20 {
        let lives_for = step * TERM / 7;
        let ended = ended_after(2 * TERM, lives_for).await;
        // The death is staged up to one poll late, and the ending is seen up to one late.
        let due = lives_for + HEARTBEAT_INTERVAL + TERM + 2 * POLL_INTERVAL;
        assert!(ended <= due, "{ended:?}, with a death at {lives_for:?}");
    }
}
