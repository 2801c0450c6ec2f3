//! Raises the fleet's format once every host can read the next one. See
//! `docs/internals/formats.md`.

use std::sync::Arc;

use roost_fence::fleet::Raise;

use crate::local::LocalIncarnation;
use crate::tuning::background::FORMAT_CHECK_EVERY;

/// Ends once the fleet is at the newest format that this host reads, so it costs nothing between
/// upgrades. One host tries to raise the format, and the others look whether it has.
pub async fn raise(local: Arc<LocalIncarnation>) {
    let (fleet, formats) = (&local.host.parts.fleet, local.env.formats());
    let mut last_outcome = None;
    while formats.current() < formats.max() {
        local.env.sleep_coarsely(local.env.jitter(FORMAT_CHECK_EVERY)).await;
        let outcome = if local.gossip().is_first("format") {
            let members = local.gossip().members().into_iter().map(|member| member.incarnation.id);
            let may_rejoin = |holder: &_| local.host.absences.may_rejoin(holder);
            fleet.raise_format(&members.collect::<Vec<_>>(), may_rejoin).await
        } else {
            fleet.follow_format().await.map(|()| Raise::Reached(formats.current()))
        };
        match &outcome {
            _ if last_outcome.as_ref() == Some(&outcome) => {}
            Ok(Raise::Reached(_)) => {}
            Ok(Raise::HeldBackBy(host)) => {
                tracing::info!(%host, "a host does not read the next format, so the fleet waits");
            }
            Err(error) if error.is_transient() => {
                tracing::debug!(%error, "cannot raise the format")
            }
            Err(error) => tracing::warn!(%error, "cannot raise the fleet's format"),
        }
        last_outcome = Some(outcome);
    }
}
