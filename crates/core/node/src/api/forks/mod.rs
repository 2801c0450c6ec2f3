//! Making a *set* of forks: many, of one moment.
//!
//! The first fork is made as any other. The rest are given what it was born with, and pin the same share.
//! So each fork's birth tells the moment, and a repeat of the call needs only one fork that lives. It
//! first finds those that exist (`finding`), and then asks for room for the others alone.
//!
//! The last fork is made only once all the others have been. Until then each keeps its pin, and so the
//! share stays open (`background/shares.rs`).
//!
//! Only this call can tell a client its forks' names, so every error names those that exist. A refusal
//! promises that its attempt had no effect. So an attempt that made any fork is `Interrupted`, and leaves
//! the refusal to its repeat.

mod finding;
mod room;

use futures::{StreamExt, stream};
use roost_fence::record::{LastSibling, Machine};
use roost_store::Class;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Code, Epoch, Error, Kind, LogName, Result, Settings};
use serde::Serialize;

use self::room::Cost;
use super::command::strange_answer;
use super::{Extras, MachineInfo, Naming, Node, Target};
use crate::calls::{Create, Forked};
use crate::replica::name_taken;
use crate::tuning::api::{FORKS_AT_ONCE, MAX_FORKS, PLACE_WITHIN};

/// A call for a set of forks.
#[derive(Clone, Copy)]
pub struct NewForks<'a> {
    /// What they are forks of.
    pub parent: Target<'a>,
    /// How many there are to be.
    pub count: u32,
    /// Their moment, unless that is the parent's present.
    pub checkpoint: Option<&'a str>,
    /// What each has besides its parent's settings.
    pub extras: &'a Extras,
    /// The call's idempotency key. A repeat with it makes those that are missing.
    pub key: Option<&'a str>,
}

/// What one attempt at a call knows of its set.
struct Attempt<'a> {
    asked: NewForks<'a>,
    /// Whether none is to be made unless all can be.
    needs_all: bool,
    /// A refusal here keeps a set from being begun, but not from being completed.
    may_begin: Result<()>,
    forks: Vec<Fork>,
    /// What one of them was born with.
    born: Option<Machine>,
    parent_epoch: Epoch,
    /// The epoch in which the last fork's log was found to end.
    epoch_of_last: Epoch,
    has_had_effect: bool,
}

struct Fork {
    naming: Naming,
    outcome: Result<MachineInfo>,
    /// Whether its name has a fork of this call that is of another moment. That takes a repeat which
    /// finds every fork deleted while an earlier attempt is still making more.
    is_stray: bool,
}

#[roost_types::boxed]
impl Node {
    /// Makes a set of forks, and fails unless every one exists. Also returns the parent's epoch then.
    pub async fn fork_all(&self, asked: NewForks<'_>) -> Result<(Vec<MachineInfo>, Epoch)> {
        let NewForks { parent, count, checkpoint, extras, .. } = asked;
        let what = |number| ("fork many", parent.name, count, number, checkpoint, extras);
        let mut attempt = Attempt::new(self, asked, what)?;
        Box::pin(attempt.run(self)).await;
        attempt.check_whole()?;
        let made = attempt.forks.into_iter().flat_map(|it| it.outcome);
        Ok((made.collect(), attempt.parent_epoch))
    }

    /// Makes as many of a set as there are slots for, and tells of each, as E2B does. It fails only if none
    /// exists. A repeat that finds any goes on even if the set may not begin.
    pub async fn fork_each(
        &self,
        asked: NewForks<'_>,
        may_begin: Result<()>,
    ) -> Result<Vec<Result<MachineInfo>>> {
        let what = |number| ("forks", asked.parent.name, asked.count, number, asked.extras);
        let mut attempt =
            Attempt { needs_all: false, may_begin, ..Attempt::new(self, asked, what)? };
        Box::pin(attempt.run(self)).await;
        if attempt.existing().is_empty() {
            attempt.check_whole()?;
        }
        Ok(attempt.forks.into_iter().map(|it| it.outcome).collect())
    }

    /// Makes the fork of this `number`, which starts as its sibling was `born`. Also returns whether it is
    /// new, and not the work of another attempt.
    async fn fork_like(
        &self,
        born: &Machine,
        number: usize,
        naming: &Naming,
    ) -> Result<(MachineInfo, bool)> {
        let naming = if number == 0 { naming.clone() } else { naming.beside(born) };
        let origin = born.origin.clone().ok_or_else(strange_answer)?;
        let parent_epoch = born.receipt.parent_epoch.unwrap_or_default();
        let forked = Forked { snapshot: born.saved.clone(), origin, parent_epoch };
        let create = Create {
            parent_went_back_unix_ms: born
                .fork_answer
                .map_or_else(|| self.saved_after_going_back(), |it| it.parent_went_back_unix_ms),
            ..naming.create(born.settings.clone(), born.profile.clone(), Some(forked))
        };
        let ((made, _), stored) = loop {
            match self.place_under_a_name(&naming, create.clone(), self.deadline()).await {
                Err(refusal)
                    if refusal.code == Code::Overloaded
                        && self.env().now() < self.deadline() - 2 * PLACE_WITHIN => {}
                placed => break placed?,
            }
            self.env().sleep(self.env().jitter(2 * RETRY_INTERVAL)).await;
        };
        let is_new = made.memory_kept.is_some();
        // The first fork's request is the same whatever its moment.
        if number == 0 && !is_new {
            let gone = || Code::Unavailable.because("a fork of this call is being deleted");
            if self.at_birth(&naming, &made).await?.ok_or_else(gone)?.saved != born.saved {
                return Err(name_taken(&LogName::machine(naming.name())));
            }
        }
        Ok((self.as_born(made, stored, born), is_new))
    }
}

impl<'a> Attempt<'a> {
    /// `what` is as for [`Node::naming`], for each fork's number.
    fn new<T: Serialize>(
        node: &Node,
        asked: NewForks<'a>,
        what: impl Fn(u32) -> T,
    ) -> Result<Self> {
        Settings::validate_size("count", asked.count, 1..=MAX_FORKS)?;
        let mut forks = Vec::<Fork>::new();
        for number in 0..asked.count {
            let mut naming = node.naming(None, asked.key, &what(number))?;
            // They share one reservation, which is known by its call.
            naming.call = forks.first().map_or(naming.call, |first| first.naming.call);
            let outcome = Err(Code::Unavailable.because("it has not been tried"));
            forks.push(Fork { naming, outcome, is_stray: false });
        }
        Ok(Self {
            asked,
            needs_all: true,
            may_begin: Ok(()),
            forks,
            born: None,
            parent_epoch: Epoch::default(),
            epoch_of_last: Epoch::default(),
            has_had_effect: false,
        })
    }

    /// Leaves each fork with its outcome.
    async fn run(&mut self, node: &Node) {
        if let Err(error) = self.find_and_make(node).await {
            self.fail_missing(&error);
        }
    }

    async fn find_and_make(&mut self, node: &Node) -> Result<()> {
        self.find_moment(node).await?;
        while !self.missing().is_empty() {
            if let Err(error) = self.admit_and_make(node).await {
                self.fail_missing(&error);
            }
            // Forks that this host has not heard of may be the very reason for a refusal.
            if self.may_be_mended() || !self.find_more(node).await? {
                break;
            }
        }
        Ok(())
    }

    /// The numbers of the forks that are yet to be made.
    fn missing(&self) -> Vec<usize> {
        let is_missing = |it: &Fork| it.outcome.is_err() && !it.is_stray;
        (0..self.forks.len()).filter(|&number| is_missing(&self.forks[number])).collect()
    }

    fn existing(&self) -> Vec<&str> {
        let forks = self.forks.iter().filter(|it| it.outcome.is_ok() || it.is_stray);
        forks.map(|it| it.naming.name().as_str()).collect()
    }

    fn errors(&self) -> impl Iterator<Item = &Error> {
        self.forks.iter().filter_map(|it| it.outcome.as_ref().err())
    }

    fn may_be_mended(&self) -> bool {
        self.errors().any(|it| it.code.is_retryable())
    }

    /// A fork that may have been made stays in doubt.
    fn fail_missing(&mut self, error: &Error) {
        let missing = self.forks.iter_mut().filter(|it| !it.is_stray);
        let errors = missing.filter_map(|it| it.outcome.as_mut().err());
        errors.filter(|it| it.code != Code::Interrupted).for_each(|it| it.clone_from(error));
    }

    /// Gives the call's error, unless every fork exists.
    fn check_whole(&self) -> Result<()> {
        let rank = |it: &&Error| (it.code != Code::Interrupted, !it.code.is_retryable());
        let Some(cause) = self.errors().min_by_key(rank) else { return Ok(()) };
        let code = if self.has_had_effect { Code::Interrupted } else { cause.code };
        let (existing, count) = (self.existing(), self.asked.count);
        if existing.is_empty() {
            return Err(code.because(cause));
        }
        let advice = match self.asked.key {
            Some(_) if cause.code.is_retryable() => {
                " A repeat with the same Idempotency-Key tries the rest again."
            }
            _ => "",
        };
        let exist = if cause.code.is_retryable() { "are known to exist" } else { "exist" };
        let (made, names) = (existing.len(), existing.join(", "));
        Err(code
            .because(format!("{cause}.{advice} Of {count} forks, these {made} {exist}: {names}")))
    }

    /// Makes those that are missing, unless there is no room for them all.
    async fn admit_and_make(&mut self, node: &Node) -> Result<()> {
        if self.needs_all && self.forks.iter().any(|it| it.is_stray) {
            let why = "two attempts at this call have made forks of different moments";
            return Err(Code::NameTaken.because(why));
        }
        let Cost { settings, project, memory_mib } = Box::pin(self.cost(node)).await?;
        let name_of = |number: usize| self.forks[number].naming.name().clone();
        let names = Vec::from_iter(self.missing().into_iter().map(name_of));
        if self.needs_all && names.len() > 1 {
            Box::pin(node.check_slots_for(names.len(), settings.needs())).await?;
        }
        let (want, call) = ((Kind::Machine, &names[..], memory_mib), self.forks[0].naming.call);
        let making = |life| {
            let node = node.having_reserved(project.as_ref(), life, (memory_mib, 0));
            Box::pin(async move {
                self.make(&node).await?;
                let awaits_repeat = self.asked.key.is_some() && self.may_be_mended();
                Ok(awaits_repeat || self.errors().any(|it| it.code == Code::Interrupted))
            })
        };
        let is_certain = |keeps_room: &bool| !keeps_room;
        node.within_quotas(project.as_ref(), want, call, making, is_certain).await.map(drop)
    }

    /// It fails if there is nothing to make the forks from.
    async fn cost(&self, node: &Node) -> Result<Cost> {
        let NewForks { parent, checkpoint, extras, .. } = self.asked;
        let Some(born) = &self.born else {
            self.may_begin.clone()?;
            return node.cost_of_fork(parent, checkpoint, extras).await;
        };
        self.check_moment(node).await?;
        Ok(Cost::new(born.settings.clone(), born.profile.project.clone(), born.saved.memory_mib()))
    }

    /// Fails for good if the parent no longer keeps the set's moment.
    async fn check_moment(&self, node: &Node) -> Result<()> {
        let origin = self.born.as_ref().and_then(|it| it.origin.as_ref());
        if let Some(origin) = origin
            && node.in_time(node.host.fence.is_open(origin, Class::Create)).await?
        {
            return Ok(());
        }
        let parent = self.asked.parent.name;
        Box::pin(node.machine(parent.into())).await?;
        let why = format!("machine {parent} no longer keeps the moment of these forks");
        Err(Code::Unprocessable.because(why))
    }

    /// It fails only if the set cannot be begun.
    async fn make(&mut self, node: &Node) -> Result<()> {
        self.name_last_sibling();
        if self.born.is_none() {
            self.begin(node).await?;
        }
        let (last, others): (Vec<_>, _) =
            self.missing().into_iter().partition(|number| number + 1 == self.forks.len());
        self.make_siblings(node, others).await;
        // No repeat would make one whose name is taken, so the last need not wait for that.
        let failure = self.forks[..self.forks.len() - 1].iter().find_map(|it| {
            it.outcome.as_ref().err().filter(|it| it.code != Code::NameTaken).cloned()
        });
        match failure.zip(last.first()) {
            Some((failure, &last)) => self.forks[last].outcome = Err(failure),
            None => self.make_siblings(node, last).await,
        }
        // That is what a host says if the share has closed.
        if self.errors().any(|it| it.code == Code::Unavailable)
            && let Err(loss) = self.check_moment(node).await
            && !loss.code.is_retryable()
        {
            self.fail_missing(&loss);
        }
        Ok(())
    }

    fn name_last_sibling(&mut self) {
        let (last, others) = self.forks.split_last_mut().expect("a set has a fork");
        let own = || LastSibling { name: last.naming.name().clone(), after: self.epoch_of_last };
        let inherited = self.born.as_ref().and_then(|it| it.last_sibling.clone());
        let last = Some(inherited.unwrap_or_else(|| own().into()));
        others.iter_mut().for_each(|it| it.naming.last_sibling.clone_from(&last));
    }

    /// Makes the first fork, which decides the moment.
    async fn begin(&mut self, node: &Node) -> Result<()> {
        let NewForks { parent, count, checkpoint, extras, .. } = self.asked;
        let first = &mut self.forks[0];
        let forking = node.fork_or_find(&first.naming, parent, checkpoint.map(Into::into), extras);
        let (made, parent_epoch, found) = Box::pin(forking).await?;
        self.has_had_effect |= found.is_none();
        (first.outcome, self.parent_epoch, self.born) = (Ok(made.clone()), parent_epoch, found);
        if count > 1 && self.born.is_none() {
            let born = node.at_birth(&first.naming, &made).await;
            let deleted = || Code::Interrupted.because("the first fork has been deleted");
            self.born = Some(born.map_err(Error::after_possible_effect)?.ok_or_else(deleted)?);
        }
        Ok(())
    }

    async fn make_siblings(&mut self, node: &Node, numbers: Vec<usize>) {
        let (Some(born), forks) = (&self.born, &self.forks) else { return };
        let make = |number: usize| async move {
            (number, Box::pin(node.fork_like(born, number, &forks[number].naming)).await)
        };
        let making = stream::iter(numbers).map(make).buffer_unordered(FORKS_AT_ONCE);
        for (number, outcome) in making.collect::<Vec<_>>().await {
            self.has_had_effect |= outcome.as_ref().is_ok_and(|(_, is_new)| *is_new);
            self.forks[number].outcome = outcome.map(|(made, _)| made);
        }
    }
}
