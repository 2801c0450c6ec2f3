//! Scenarios that each lean on one safeguard. A whole build passes them; one with that safeguard
//! taken out must not. They have no pass conditions but the promises.

use std::time::Duration;

use tokio::time::sleep;

use crate::nemesis::{Harm, Mode, Rig};

/// For a rescue, and for more to be written after it than a request of unknown fate could explain.
const PAST_RESCUE: Duration = Duration::from_secs(14);
const MOMENT: Duration = Duration::from_secs(2);

/// The lease keeps a live host from writing once it is replaced, and so hides the fence. Writes
/// that left a host before it died, and arrive after its rescue, meet the fence alone. Then every
/// cache goes, so that what is read back is what the bucket kept.
pub async fn late_writes(rig: &Rig, victim: usize) -> anyhow::Result<()> {
    // Rival creates of one name may all be passed to one host, unless they cannot reach it.
    if rig.namespaces.is_some() {
        rig.harm(Harm::SplitEven, victim, PAST_RESCUE).await?;
        sleep(3 * MOMENT).await;
    }
    let dies = async {
        sleep(MOMENT / 2).await;
        rig.recorder.say(format_args!("killing {}, its writes held back", rig.fleet.name(victim)));
        rig.crash(&[victim], Duration::ZERO, async {
            sleep(PAST_RESCUE).await;
            rig.proxies[victim].set(Mode::Pass);
            sleep(MOMENT).await;
            Ok(())
        })
        .await
    };
    rig.tamper("late-writes", victim, Mode::Hold, dies).await??;
    rig.harm(Harm::KillFleet, victim, Duration::ZERO).await?;
    sleep(PAST_RESCUE).await;
    Ok(())
}

/// An owner that has lost the bucket and its peers cannot learn that it was replaced, and clients
/// still reach it. One that was stopped wakes up with requests in its sockets.
pub async fn stale_owner(rig: &Rig, victim: usize) -> anyhow::Result<()> {
    if rig.namespaces.is_some() {
        rig.harm(Harm::CutFromBoth, victim, PAST_RESCUE).await?;
    } else {
        // Its peers would renew its lease if it ran. When it does again, it turns to them only once
        // a write has hung for a second.
        let stopped = async {
            rig.harm(Harm::Pause, victim, PAST_RESCUE - MOMENT).await?;
            sleep(MOMENT).await;
            anyhow::Ok(())
        };
        rig.tamper("late-writes", victim, Mode::Hold, stopped).await??;
    }
    sleep(3 * MOMENT).await;
    rig.harm(Harm::Pause, (victim + 1) % rig.hosts().len(), PAST_RESCUE / 2).await?;
    sleep(MOMENT).await;
    Ok(())
}

/// A write that is already on its way would land though its host died. So the way is cut first.
pub async fn crash_after_ack(rig: &Rig, first: usize) -> anyhow::Result<()> {
    for victim in [first, first + 1, first + 2].map(|host| host % rig.hosts().len()) {
        let dies = async {
            sleep(MOMENT / 4).await;
            rig.crash(&[victim], 3 * MOMENT, async {
                rig.proxies[victim].set(Mode::Pass);
                Ok(rig.fleet.wipe_cache(victim)?)
            })
            .await
        };
        rig.recorder.say(format_args!("killing {}", rig.fleet.name(victim)));
        rig.tamper("cut-from-bucket", victim, Mode::Cut, dies).await??;
        sleep(MOMENT).await;
    }
    Ok(())
}

/// Some machines never sleep or flush. Only a crash over 60 s on shows whether their hosts did.
/// One host keeps its lease and cannot flush: it must stop answering for those machines.
pub async fn unflushed(rig: &Rig, victim: usize) -> anyhow::Result<()> {
    let dies = async {
        sleep(Duration::from_secs(75)).await;
        rig.recorder.say("killing every host");
        let mend = async {
            rig.proxies[victim].set(Mode::Pass);
            Ok(())
        };
        rig.crash(&rig.hosts(), Duration::ZERO, mend).await
    };
    rig.tamper("big-writes-fail", victim, Mode::Narrow, dies).await??;
    sleep(PAST_RESCUE).await;
    Ok(())
}
