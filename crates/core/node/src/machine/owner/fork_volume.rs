//! A parent's part in a fork that takes a copy of its volume.
//!
//! The machine and the volume each commit a share in their own log. Both are of one moment, because the
//! volume's is taken while no guest runs. The fork can pin neither until the machine's memory has been
//! uploaded, so the volume's is held open meanwhile.

use roost_fence::record::Birth;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Error};
use tokio::sync::oneshot;

use super::Owner;
use crate::calls::{Command, Detail, ForkCleanup, Report, RouteError};
use crate::machine::log_writer::{Contents, Edit, Reply};
use crate::machine::message::Envelope;
use crate::machine::shares;

impl Owner<'_> {
    /// Makes sure that this owner can write to the volume's log, if `command` is to copy the volume.
    pub(super) async fn hold_volume_for(
        &mut self,
        command: &Command,
        envelope: &Envelope,
    ) -> Result<(), RouteError> {
        let Command::ShareWithVolume { .. } = command else { return Ok(()) };
        self.validate(command, envelope)?;
        if self.spaces.volume.as_ref().is_some_and(|it| it.has_failed()) {
            let going_back = Box::pin(self.roll_back(Contents::None, Edit::RollBack(None)));
            going_back.await.map_err(|_| RouteError::Moved(None))?;
        }
        Box::pin(self.claim_volume()).await
    }

    /// Shares the volume as it is now. Returns the edit that shares the rest of the machine, and
    /// where its outcome is to go. `reply` gets both outcomes.
    pub(super) fn share_volume(
        &self,
        checkpoint: Option<String>,
        reply: Reply<Report>,
    ) -> (Edit, Reply<Report>) {
        let volume = self.spaces.volume.as_ref().expect("it has been claimed");
        let (awaited, env) = (volume.awaited_shares.clone(), self.env.clone());
        let (writes, copying) = volume.edit(move |volume, writer| {
            shares::copy_of(volume, writer).map(|copy| (awaited.hold(copy.origin.share), copy))
        });
        let (of_machine, shared): (Reply<Report>, _) = oneshot::channel();
        let both = async move {
            let mut report = shared.await.unwrap_or(Err(RouteError::Unanswered))?;
            let copy = copying.await.map_err(|it| RouteError::Later(lost(it)))?;
            let Detail::Shared(forked, profile) = report.detail else {
                unreachable!("a share gives what its fork starts from")
            };
            let (hold, copy) = copy.map_err(RouteError::Failed)?;
            env.clone().spawn(async move {
                env.sleep(REQUEST_DEADLINE).await;
                drop(hold);
            });
            report.detail = Detail::SharedWithVolume(forked, profile, copy.into());
            Ok(report)
        };
        self.env.spawn(async move { drop(reply.send(both.await)) });
        (Edit::ShareWithVolume { checkpoint, writes }, of_machine)
    }

    /// Commits a `step` in the volume's log, if the volume has that `birth`.
    pub(super) fn clean_up_volume(
        &self,
        birth: Birth,
        mut step: ForkCleanup,
        reply: Reply<Report>,
    ) {
        let Some(volume) = &self.spaces.volume else {
            return drop(reply.send(Err(RouteError::Failed(lost("the volume is not claimed")))));
        };
        let awaited = volume.awaited_shares.clone();
        let (_, done) = volume.edit(move |volume, _| {
            if volume.birth == birth {
                awaited.spare_in(&mut step);
                shares::clean_up(&step, birth, &mut volume.shares, &mut volume.origin);
            }
        });
        let report = self.report();
        self.env.spawn(async move {
            drop(
                reply.send(done.await.map(|()| report).map_err(|it| RouteError::Failed(lost(it)))),
            );
        });
    }
}

fn lost(why: impl std::fmt::Display) -> Error {
    Code::Unavailable.because(why)
}
