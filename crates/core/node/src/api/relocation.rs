//! Moving one machine to another host, because the operator asks.

use roost_gossip::Member;
use roost_types::{Code, Drivers, LogName, Result};

use super::{MachineInfo, MachineState, Node, Target};
use crate::calls::{Answer, Call, Command, RouteError};
use crate::handler::call_on;
use crate::machine::Purpose;

#[roost_types::boxed]
impl Node {
    /// Has the best other host take `target` from its owner. This succeeds only if the machine has arrived
    /// with all that it had.
    pub async fn move_machine(&self, target: Target<'_>) -> Result<MachineInfo> {
        let name = target.name;
        let (local, gossip, log) = (&self.local(), &self.host.gossip, LogName::machine(name));
        let before = self.machine(target).await?;
        let owner = gossip.get(&log).and_then(|row| gossip.member(row.machine()?.owner?));
        let not_now = |why: &str| Code::Unavailable.because(format!("{log} {why}"));
        let owner = owner.ok_or_else(|| not_now("is between two hosts"))?;
        let taker = self.taker_for(&before, &owner)?;
        let deadline = self.deadline();
        if self.env().timeout_at(deadline, local.machines.is_bucket_answering()).await != Ok(true) {
            return Err(not_now("stays where it is, since the bucket does not answer"));
        }
        // A taker of format 7 would check these only after the release.
        let has_checks = self.env().formats().has_v8();
        let take = Call::Command {
            name: name.clone(),
            command: Command::Take { from: Some(owner.incarnation), even_if_awake: true },
            if_epoch: target.if_epoch.filter(|_| has_checks),
            life: before.life.filter(|_| has_checks),
            attempt: None,
        };
        match call_on(local, &taker.incarnation, take, deadline).await {
            Ok(Answer::Report(report)) => gossip.learn(report.row),
            Err(RouteError::Failed(error)) if error.code == Code::EpochMismatch => {
                return Err(error);
            }
            _ => {}
        }
        let is_unbroken = |it: &MachineInfo| it.unbroken_since.map(|since| since <= before.epoch);
        let why = match self.machine(name.into()).await {
            Err(error) if !error.code.is_retryable() => return Err(error),
            Ok(after) if after.life.zip(before.life).is_some_and(|(now, then)| now != then) => {
                "has been deleted meanwhile"
            }
            Ok(after) if is_unbroken(&after) == Some(false) => {
                "has gone back to saved state, and may lack its latest writes"
            }
            Ok(after)
                if is_unbroken(&after).is_some()
                    && after.host.is_some()
                    && after.host != before.host =>
            {
                return Ok(after);
            }
            _ => "has not moved yet",
        };
        Err(not_now(why).after_possible_effect())
    }

    /// The best host but its `owner` that could resume the memory of `machine`.
    fn taker_for(&self, machine: &MachineInfo, owner: &Member) -> Result<Member> {
        let (local, MachineInfo { name, settings, state, .. }) = (self.local(), machine);
        let ranking = local.ranking();
        // A guest that has not been saved since its boot is saved as it leaves.
        let has_guest = *state != MachineState::Asleep && settings.needs() != Drivers::NONE;
        let platform = machine.platform.or(owner.summary.platform.filter(|_| has_guest));
        let taker =
            local.machines.choose_taker(name, Purpose::Operator(platform), &[owner.incarnation.id]);
        taker.ok_or_else(|| match ranking.reaches_every_host() {
            true => Code::Unprocessable.because(format!(
                "no other host has room for machine {name}, and can resume its memory"
            )),
            false => Code::Unavailable.because(ranking.why_out_of_reach()),
        })
    }
}
