//! Reading a machine's console and what it uses. The reads bypass the machine's actor, because a
//! guest that will not boot keeps the actor busy just when they are wanted. None of them is activity.

use roost_types::egress::Refusals;
use roost_types::{Code, Epoch, Instant, Life, LogName, Name, Result};

use super::command::strange_answer;
use super::status::{MachineInfo, MachineState};
use super::{Node, Target};
use crate::calls::{Answer, Call, RouteError, Usage};
use crate::handler::call_on;
use crate::replica::not_found;
use crate::tuning::api::STATUS_TIMEOUT;

#[roost_types::boxed]
impl Node {
    /// The end of what a machine has printed on its present owner.
    pub async fn console(&self, target: Target<'_>) -> Result<(Vec<u8>, Epoch)> {
        match self.observe(target, |name, life| Call::Console { name, life }).await? {
            (Answer::Console(bytes), epoch) => Ok((bytes, epoch)),
            _ => Err(strange_answer()),
        }
    }

    /// The same as lines, each with its date in milliseconds.
    pub async fn console_lines(&self, target: Target<'_>) -> Result<Vec<(u64, String)>> {
        match self.observe(target, |name, life| Call::ConsoleLines { name, life }).await? {
            (Answer::ConsoleLines(lines), _) => Ok(lines),
            _ => Err(strange_answer()),
        }
    }

    /// What a machine uses.
    pub async fn usage(&self, target: Target<'_>) -> Result<(Usage, Epoch)> {
        match self.observe(target, |name, life| Call::Usage { name, life }).await? {
            (Answer::Usage(usage), epoch) => Ok((usage, epoch)),
            _ => Err(strange_answer()),
        }
    }

    /// The outbound traffic that a machine has been refused on its present owner.
    pub async fn refusals(&self, target: Target<'_>) -> Result<(Refusals, Epoch)> {
        match self.observe(target, |name, life| Call::Refusals { name, life }).await? {
            (Answer::Refusals(refusals), epoch) => Ok((refusals, epoch)),
            _ => Err(strange_answer()),
        }
    }

    /// What a new owner would answer. A sleeper whose host has long been gone may never get one.
    async fn observe_unowned(&self, name: &Name, call: Call, deadline: Instant) -> Result<Answer> {
        Ok(match call {
            Call::Usage { life, .. } => {
                let log = LogName::machine(name);
                let record = self.local().replica.look_up(&log, deadline).await?;
                let machine = record.machine().filter(|it| it.life() == life);
                let disk_bytes = machine.ok_or_else(|| not_found(&log))?.saved.disk.live_bytes();
                Answer::Usage(Usage { cpu_ms: 0, memory_bytes: 0, disk_bytes })
            }
            Call::ConsoleLines { .. } => Answer::ConsoleLines(Vec::new()),
            Call::Console { .. } => Answer::Console(Vec::new()),
            Call::Refusals { .. } => Answer::Refusals(Refusals::default()),
            _ => return Err(Code::Unavailable.because(format!("machine {name} has no host"))),
        })
    }

    async fn observe(
        &self,
        target: Target<'_>,
        question: fn(Name, Life) -> Call,
    ) -> Result<(Answer, Epoch)> {
        let (deadline, name) = (self.deadline(), target.name);
        // For a moment in each move, the machine has no owner that can be asked.
        let give_up_at = deadline.min(self.env().now() + STATUS_TIMEOUT);
        loop {
            let MachineInfo { epoch, life, state, .. } = self.machine(target).await?;
            let local = self.local();
            let row = local.gossip().get(&LogName::machine(name));
            let owner = row.and_then(|row| local.gossip().member(row.machine()?.owner?));
            if let (None, Some(life), MachineState::Orphaned) = (&owner, life, state) {
                let answer = self.observe_unowned(name, question(name.clone(), life), deadline);
                return Ok((answer.await?, epoch));
            }
            if let (Some(owner), Some(life)) = (owner, life) {
                let call = question(name.clone(), life.unmarked());
                match call_on(&local, &owner.incarnation, call, deadline).await {
                    Ok(answer) => return Ok((answer, epoch)),
                    Err(RouteError::Moved(_)) => {}
                    _ => break,
                }
            }
            if self.env().now() >= give_up_at {
                break;
            }
            self.env().sleep(STATUS_TIMEOUT / 10).await;
        }
        let why = format!("only the host of machine {name} knows that, and it cannot be reached");
        Err(Code::Unavailable.because(why))
    }
}
