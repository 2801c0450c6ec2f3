//! Reading a machine's console. The read bypasses the machine's actor, because a guest that will
//! not boot keeps the actor busy just when the console is wanted.

use roost_types::{Code, Epoch, LogName, Result};

use super::status::MachineInfo;
use super::{Node, Target};
use crate::calls::{Answer, Call, RouteError};
use crate::handler::call_on;
use crate::tuning::api::STATUS_TIMEOUT;

impl Node {
    /// The end of what a machine has printed on its present owner. This is not activity.
    pub async fn console(&self, target: Target<'_>) -> Result<(Vec<u8>, Epoch)> {
        let (deadline, name) = (self.deadline(), target.name);
        // For a moment in each move, the machine has no owner that can be asked.
        let give_up_at = deadline.min(self.env().now() + STATUS_TIMEOUT);
        loop {
            let MachineInfo { epoch, life, .. } = self.machine(target).await?;
            let local = self.local();
            let row = local.gossip().get(&LogName::machine(name));
            let owner = row.and_then(|row| local.gossip().member(row.machine()?.owner?));
            if let (Some(owner), Some(life)) = (owner, life) {
                let call = Call::Console { name: name.clone(), life: life.unmarked() };
                match call_on(&local, &owner.incarnation, call, deadline).await {
                    Ok(Answer::Console(bytes)) => return Ok((bytes, epoch)),
                    Err(RouteError::Moved(_)) => {}
                    _ => break,
                }
            }
            if self.env().now() >= give_up_at {
                break;
            }
            self.env().sleep(STATUS_TIMEOUT / 10).await;
        }
        let why = format!("the console of machine {name} is on its host, which cannot be reached");
        Err(Code::Unavailable.because(why))
    }
}
