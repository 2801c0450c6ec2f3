//! Moving one machine to another host, because the operator asks.

use roost_types::{Code, LogName, Result};

use super::{MachineInfo, Node, Target};
use crate::calls::{Answer, Call, Command};
use crate::handler::call_on;

#[roost_types::boxed]
impl Node {
    /// Has the best other host take `target` from its owner, with its memory.
    pub async fn move_machine(&self, target: Target<'_>) -> Result<MachineInfo> {
        let name = target.name;
        let (local, gossip, log) = (&self.local(), &self.host.gossip, LogName::machine(name));
        let before = self.machine(target).await?;
        let owner = gossip.get(&log).and_then(|row| gossip.member(row.machine()?.owner?));
        let not_now = |why: &str| Code::Unavailable.because(format!("{log} {why}"));
        let from = owner.ok_or_else(|| not_now("is between two hosts"))?.incarnation;
        let mut takers = local.ranking().takers_of_a_move(name).into_iter();
        let taker = takers.find(|it| it.incarnation.id != from.id).ok_or_else(|| {
            Code::Unprocessable.because(format!("no other host has room for {log}, and can run it"))
        })?;
        let take = Call::command(name, Command::Take { from: Some(from), even_if_awake: true });
        if let Ok(Answer::Report(report)) =
            call_on(local, &taker.incarnation, take, self.deadline()).await
        {
            gossip.learn(report.row);
        }
        match self.machine(name.into()).await {
            Ok(after) if after.host.is_some() && after.host != before.host => Ok(after),
            Err(error) if !error.code.is_retryable() => Err(error),
            _ => Err(not_now("has not moved yet").after_possible_effect()),
        }
    }
}
