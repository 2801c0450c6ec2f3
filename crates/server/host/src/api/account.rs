//! The host's memory for calls, as each caller is charged for it. It is shared out by project, and then by token.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use roost_node::{FairLimit, Portion, Quota};
use roost_types::{Code, Name, Result};

use crate::auth::{Caller, Verified};
use crate::tuning::{ANSWER_COPIES, FREE_ANSWER_BYTES};

/// Whose budgets a call spends.
#[derive(Clone, Copy)]
pub struct Payer {
    /// A token that is in no project counts as a project of its own.
    project: u64,
    pub token: u64,
}

impl Payer {
    /// The operator pays apart for each `machine` that is given.
    pub fn of(caller: &Verified, machine: Option<&Name>) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let machine = machine.filter(|_| *caller.caller() == Caller::Operator);
        let token = HASHER.hash_one((caller.caller(), machine));
        Self { project: caller.project().map_or(token, |it| HASHER.hash_one(it)), token }
    }
}

/// Room that no few projects can use up, and of which no few tokens can use up their project's part.
pub struct SharedRoom {
    by_project: FairLimit<u64>,
    by_token: Mutex<HashMap<u64, FairLimit<u64>>>,
    of_tokens: Quota,
}

/// Some of a [`SharedRoom`], until this is dropped.
pub type Charge = Vec<Portion<u64>>;

impl SharedRoom {
    pub fn new(of_projects: Quota, of_tokens: Quota) -> Self {
        Self { by_project: FairLimit::new(of_projects), by_token: Mutex::default(), of_tokens }
    }

    /// Fails with whoever has no room left.
    pub fn charge(&self, payer: Payer, bytes: usize) -> Result<Charge, &'static str> {
        let mut projects = self.by_token.lock();
        if projects.len() == projects.capacity() {
            projects.retain(|_, tokens| !tokens.is_empty());
        }
        let tokens =
            projects.entry(payer.project).or_insert_with(|| FairLimit::new(self.of_tokens));
        let of_token = tokens.acquire(payer.token, bytes).ok_or("this token")?;
        Ok(vec![of_token, self.by_project.acquire(payer.project, bytes).ok_or("this host")?])
    }
}

/// What one call keeps of all that its guest sends.
pub struct Account {
    room: Arc<SharedRoom>,
    payer: Payer,
    /// The length of the longest message so far, and what was charged for that.
    longest: Mutex<(usize, Charge)>,
}

impl Account {
    pub fn open(room: &Arc<SharedRoom>, payer: Payer) -> Arc<Self> {
        Arc::new(Self { room: room.clone(), payer, longest: (0, Charge::new()).into() })
    }

    /// Room for `bytes` that the call has taken out of its guest's messages.
    pub fn charge(&self, bytes: usize) -> Result<Charge> {
        let full =
            |who| Code::Overloaded.because(format!("{who} has too many large answers under way"));
        self.room.charge(self.payer, bytes).map_err(full)
    }
}

impl roost_agent_client::Room for Account {
    /// The charge lasts as long as the call, as a buffer that has grown may.
    fn make_room_for(&self, message_bytes: usize) -> Result<()> {
        let (longest, charges) = &mut *self.longest.lock();
        if message_bytes > FREE_ANSWER_BYTES.max(*longest) {
            let bytes = message_bytes.next_multiple_of(FREE_ANSWER_BYTES);
            charges.extend(self.charge(ANSWER_COPIES * (bytes - *longest))?);
            *longest = bytes;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use roost_agent::protocol::MAX_MESSAGE_BYTES;
    use roost_agent_client::Room;

    use super::*;
    use crate::tuning::{ANSWER_BYTES, PROJECTS_ANSWER_BYTES};

    #[test]
    fn a_project_with_many_tokens_leaves_room_for_another_projects_longest_message() {
        let room = Arc::new(SharedRoom::new(ANSWER_BYTES, PROJECTS_ANSWER_BYTES));
        let read = |project, token, bytes| {
            let account = Account::open(&room, Payer { project, token });
            account.make_room_for(bytes).is_ok().then_some(account)
        };
        let noisy = Vec::from_iter((0..1000).filter_map(|token| read(1, token, 1 << 20)));
        assert!((1..=ANSWER_BYTES.each >> 20).contains(&noisy.len()));
        assert!(read(1, 0, FREE_ANSWER_BYTES).is_some() && read(1, 0, MAX_MESSAGE_BYTES).is_none());
        assert!(read(2, 0, MAX_MESSAGE_BYTES).is_some());
        drop(noisy);
        assert!(read(1, 0, MAX_MESSAGE_BYTES).is_some());
    }
}
