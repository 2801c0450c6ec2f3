//! A call for many forks gives forks of one moment, or a final error that names those which exist.
//!
//! Their names are not known beforehand. So these checks need calls whose parents differ.

use std::collections::BTreeSet;

use roost_types::{Code, Error, LogName, Name};

use super::calls::{Attempt, CallId, Effect};
use super::epoch_state::Saved;
use super::{Oracle, demand};
use crate::client::Reply;

impl Oracle {
    /// Every birth that an attempt at this call has caused.
    pub(super) fn births_of(&self, attempt: &Attempt) -> impl Iterator<Item = (&Name, Saved)> {
        let is_kin = |other: &CallId| self.ledger.attempts[other.0].first == attempt.first;
        let events = self.ledger.events.iter().filter(move |it| it.suspects.iter().any(is_kin));
        events.filter_map(|it| match it.effect {
            Effect::Born { saved, .. } => Some((&it.name, saved)),
            _ => None,
        })
    }

    /// The call's forks that have existed throughout the attempt.
    fn lasting_forks(&self, attempt: &Attempt) -> impl Iterator<Item = &Name> {
        let names = self.births_of(attempt).map(|(name, _)| name);
        names.filter(|name| !self.ever(attempt, &LogName::machine(name), |it| it.is_none()))
    }

    /// Whether the forks in a `reply` are of one moment, and it names all that exist or advises a repeat.
    pub(super) fn is_one_set(&self, attempt: &Attempt, reply: &Reply) -> bool {
        let born_with = |(name, epoch): &(Name, _)| {
            let commits = self.logs.get(&LogName::machine(name))?;
            let mut machines = commits.iter().filter_map(|it| it.record.machine());
            Some(&machines.find(|it| it.receipt.epoch == *epoch)?.saved)
        };
        let moments = Vec::from_iter(reply.forks.iter().flatten().map(born_with));
        let is_final =
            !reply.forks.iter().any(|it| it.as_ref().is_err_and(|it| it.code.is_retryable()));
        let is_told = |name: &Name| {
            reply.forks.iter().any(|it| match it {
                Ok((told, _)) => told == name,
                Err(error) => error.message.contains(name.as_str()),
            })
        };
        moments.iter().all(|it| it.is_some() && *it == moments[0])
            && (!is_final || self.lasting_forks(attempt).all(is_told))
    }

    pub(super) fn check_forks_are_named(&self, id: CallId, attempt: &Attempt, error: &Error) {
        let unnamed = self.lasting_forks(attempt).find(|it| !error.message.contains(it.as_str()));
        let is_told = error.code.is_retryable() || unnamed.is_none();
        demand!(self, is_told, "idempotency", "{id:?} got {error:?}, which omits {unnamed:?}");
    }

    /// Whether a set of `count` forks may rightly be refused with this `code`, for having no one moment.
    pub(super) fn may_lack_its_moment(&self, attempt: &Attempt, count: u32, code: Code) -> bool {
        let (names, moments): (BTreeSet<_>, Vec<_>) = self.births_of(attempt).unzip();
        if code == Code::NameTaken {
            return moments.len() > names.len();
        }
        let first = &self.ledger.attempts[attempt.first.0];
        names.len() == count as usize
            || self.ever(first, &LogName::machine(&first.call.name), |it| it.is_none())
    }
}
