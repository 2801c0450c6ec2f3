//! Reading a machine's console. The read bypasses the machine's actor, because a guest that will
//! not boot keeps the actor busy just when the console is wanted.

use roost_types::{Code, Epoch, LogName, Result};

use super::status::MachineInfo;
use super::{Node, Target};
use crate::calls::{Answer, Call};
use crate::handler::call_on;

impl Node {
    /// The end of what a machine has printed on its present owner. This is not activity.
    pub async fn console(&self, target: Target<'_>) -> Result<(Vec<u8>, Epoch)> {
        let deadline = self.deadline();
        let MachineInfo { epoch, life, .. } = self.machine(target).await?;
        let (local, name) = (self.local(), target.name);
        let row = local.gossip().get(&LogName::machine(name));
        let owner = row.and_then(|row| local.gossip().member(row.machine()?.owner?));
        if let (Some(owner), Some(life)) = (owner, life)
            && let Ok(Answer::Console(bytes)) = call_on(
                &local,
                &owner.incarnation,
                Call::Console { name: name.clone(), life: life.unmarked() },
                deadline,
            )
            .await
        {
            return Ok((bytes, epoch));
        }
        let why = format!("the console of machine {name} is on its host, which cannot be reached");
        Err(Code::Unavailable.because(why))
    }
}
