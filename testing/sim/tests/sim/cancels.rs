//! A client's cancel that comes to a host which cannot reach the one that serves its call.

use std::sync::Arc;

use futures::FutureExt;
use roost_sim::Host;

use crate::script::*;

const CALL: [u8; 16] = [7; 16];

async fn announce(host: &Arc<Host>, is_unique: bool) -> bool {
    let node = host.node().expect("it is up");
    let announcing = async move { node.announce_cancel(CALL, is_unique).await };
    host.process.run(announcing).await.expect("it lives")
}

/// W3254.
#[test]
fn a_cancel_that_is_accepted_reaches_a_host_that_was_cut_off_and_one_that_is_refused_never_does() {
    for (is_unique, cut_ms, is_accepted) in
        [(true, 5000, true), (true, 90_000, true), (false, 4000, true), (false, 30_000, false)]
    {
        scenario_times(3, hosts(3), async |world| {
            world.pass_ms(5000).await;
            let all = world.hosts();
            let cancelled = all[0].node().expect("it is up").until_cancelled(CALL, is_unique);
            let mut cancelled = std::pin::pin!(all[0].process.run(cancelled));
            let cut = split(world, &all[..1], &all[1..2]);
            let heal = async {
                world.pass_ms(cut_ms).await;
                drop(cut);
                world.pass_ms(30_000).await;
            };
            let (is_told, ()) = futures::join!(announce(&all[1], is_unique), heal);
            let is_heard = (&mut cancelled).now_or_never().is_some();
            assert_eq!([is_told, is_heard], [is_accepted; 2], "{is_unique} {cut_ms}");
        });
    }
}

/// W3013.
#[test]
fn a_cancel_reaches_a_host_that_was_paused_for_long_or_is_refused() {
    for (is_unique, before_ms) in [(true, 0), (true, 60_000), (false, 60_000)] {
        scenario_times(3, hosts(3), async |world| {
            world.pass_ms(5000).await;
            let all = world.hosts();
            let cancelled = all[0].node().expect("it is up").until_cancelled(CALL, is_unique);
            let mut cancelled = std::pin::pin!(all[0].process.run(cancelled));
            let pause = world.pause(&all[0]);
            world.pass_ms(before_ms).await;
            let is_told = announce(&all[1], is_unique).await;
            world.pass_ms(60_000).await;
            drop(pause);
            world.pass_ms(30_000).await;
            let is_heard = (&mut cancelled).now_or_never().is_some();
            assert_eq!([is_told, is_heard], [is_unique; 2], "{is_unique} {before_ms}");
        });
    }
}
