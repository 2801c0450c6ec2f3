//! A writer's last entry: a release, a finished image, or a tombstone.

use roost_store::Class;

use super::{Fenced, Writer};
use crate::record::{Record, State};

impl Writer {
    /// Gives the log up, leaving `state`, which has no writer, as its last word.
    pub async fn resign(self, state: State, class: Class) -> Result<Record, Fenced> {
        self.leave(self.last_word(state), class).await
    }

    /// Whether an append was dropped before its outcome was known.
    pub fn has_commit_in_doubt(&self) -> bool {
        self.in_doubt.is_some()
    }

    /// Writes a machine's tombstone, without waiting for a commit that is in doubt.
    ///
    /// A full store fails that commit for ever, and still has room for a tombstone. So the two race for
    /// one position, and if the commit wins, the tombstone is made again from its record.
    pub async fn delete(mut self, class: Class) -> Result<Record, Fenced> {
        let (fence, life) = (self.log.fence.clone(), self.log.life_of(&self.last));
        let deleting = async move {
            if let Some(commit) = self.in_doubt.take() {
                let (log, tombstone) = (&self.log, self.tombstone());
                log.sweep_after(&commit);
                let landed =
                    match log.create_or_find(Vec::new(), &tombstone, class, false, None).await {
                        Err(found) if found == Some(commit.nonce) => None,
                        Err(_) => Some(Err(Fenced)),
                        // The commit may have landed, and been collected by a taker since.
                        Ok(()) => Some(log.confirm_is_last(tombstone.position, class).await),
                    };
                if let Some(landed) = landed {
                    landed.inspect_err(|Fenced| log.sweep_after(&tombstone))?;
                    return Ok(tombstone);
                }
                self.last = *commit;
            }
            self.leave(self.tombstone(), class).await
        };
        fence.mark_while(life.expect("a writer's machine lives"), deleting).await
    }

    fn tombstone(&self) -> Record {
        let machine = self.last.machine().expect("only a machine is deleted by its writer");
        self.last_word(State::Tombstone(machine.tombstone()))
    }

    fn last_word(&self, state: State) -> Record {
        let (position, epoch, nonce) =
            (self.last.next(), self.last.epoch, self.log.fence.env.random());
        Record { position, nonce, is_fence: true, stamp: position, epoch, state, base: None }
    }

    async fn leave(&self, record: Record, class: Class) -> Result<Record, Fenced> {
        assert!(self.in_doubt.is_none(), "only a delete may follow a commit that is in doubt");
        let created = self.log.create(Vec::new(), &record, class, false, None).await;
        // An upload may have been abandoned for this entry's sake.
        created.inspect_err(|Fenced| self.log.sweep_after(&record))?;
        Ok(record)
    }
}
