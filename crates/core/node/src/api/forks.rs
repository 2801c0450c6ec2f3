//! Making many forks of one moment.
//!
//! The first fork is made as any other. The rest are given what it was born with, and pin the same
//! share, which its pin keeps open. So the bucket decides the moment once, and a repeat of the call
//! completes the same set, on any host and whatever the parent has done since.

use futures::{StreamExt, stream};
use roost_fence::record::Machine;
use roost_store::Class;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Code, Epoch, Error, Kind, LogName, Name, Result, Settings};
use serde::Serialize;

use super::command::strange_answer;
use super::{Extras, MachineInfo, Naming, Node, Target};
use crate::calls::Forked;
use crate::tuning::api::{FORKS_AT_ONCE, MAX_FORKS, PLACE_WITHIN};

impl Node {
    /// Makes `count` forks of `parent` at one moment, and also returns the parent's epoch then.
    ///
    /// If the first fails, so does the call. Any other may fail by itself, and a repeat with the same
    /// `key` then makes those that are missing. `what` is as for [`Node::naming`], for each fork's number.
    pub async fn fork_many<T: Serialize>(
        &self,
        parent: Target<'_>,
        count: u32,
        checkpoint: Option<String>,
        extras: &Extras,
        key: Option<&str>,
        what: impl Fn(u32) -> T,
    ) -> Result<(Vec<Result<MachineInfo>>, Epoch)> {
        Settings::validate_size("count", count, 1..=MAX_FORKS)?;
        let naming = |number| self.naming(None, key, &what(number));
        let (first, mut rest) = (naming(0)?, (1..count).map(naming).collect::<Result<Vec<_>>>()?);
        let Some((project, memory_mib)) = self.cost_of_fork(parent, checkpoint.as_deref()).await?
        else {
            return self.fork_all(parent, checkpoint, extras, first, rest).await;
        };
        // Room is reserved for all at once, so that a call which would pass a quota makes none.
        let names = Vec::from_iter(rest.iter().chain([&first]).map(|it| it.name().clone()));
        let call = first.call;
        rest.iter_mut().for_each(|it| it.call = call);
        let forking = |reserved_in| {
            let node = Self { reserved_mib: memory_mib, reserved_in, ..self.clone() };
            Box::pin(async move { node.fork_all(parent, checkpoint, extras, first, rest).await })
        };
        let is_certain = |(made, _): &(Vec<Result<MachineInfo>>, Epoch)| {
            !made.iter().any(|it| it.as_ref().is_err_and(|error| error.code == Code::Interrupted))
        };
        self.within_quotas(
            Some(&project),
            (Kind::Machine, &names, memory_mib),
            call,
            forking,
            is_certain,
        )
        .await
    }

    /// The project of `parent`, if it has one, and the memory that each fork of it counts for.
    async fn cost_of_fork(
        &self,
        parent: Target<'_>,
        checkpoint: Option<&str>,
    ) -> Result<Option<(Name, u32)>> {
        let cost = async {
            let found = self.machine_in_project(parent).await?;
            let Some(MachineInfo { project: Some(project), settings, .. }) = found else {
                return Ok(None);
            };
            let resumed_mib = Box::pin(self.resumed_mib(parent.name, checkpoint)).await?;
            Ok::<_, Error>(Some((project, settings.memory_mib.max(resumed_mib))))
        };
        match cost.await {
            // The call may be a repeat, which needs no parent.
            Err(error) if !error.code.is_retryable() => Ok(None),
            cost => cost,
        }
    }

    /// The memory that a fork of `parent` resumes with, or 0 if that is plainly within its settings.
    async fn resumed_mib(&self, parent: &Name, checkpoint: Option<&str>) -> Result<u32> {
        let log = LogName::machine(parent);
        let kept_mib =
            self.host.gossip.get(&log).and_then(|it| Some(it.machine()?.kept_memory_mib));
        if kept_mib.unwrap_or(0) == 0 {
            return Ok(0);
        }
        let record = self.host.replica.read(&log, self.deadline()).await?;
        let Some(machine) = record.machine() else { return Ok(0) };
        let Some(id) = checkpoint else {
            return Ok(machine.larger_guest_mib.max(machine.saved.memory_mib()));
        };
        let kept = machine.checkpoints.iter().find(|it| it.id == id);
        Ok(kept.map_or(0, |it| it.snapshot.memory_mib()))
    }

    async fn fork_all(
        &self,
        parent: Target<'_>,
        checkpoint: Option<String>,
        extras: &Extras,
        first: Naming,
        rest: Vec<Naming>,
    ) -> Result<(Vec<Result<MachineInfo>>, Epoch)> {
        let (made, epoch, born) = self.fork_or_find(&first, parent, checkpoint, extras).await?;
        let born = match born {
            _ if rest.is_empty() => return Ok((vec![Ok(made)], epoch)),
            None => self.at_birth(&first, &made).await.map_err(Error::after_possible_effect)?,
            found => found,
        };
        let born =
            born.ok_or_else(|| Code::Interrupted.because("the first fork has been deleted"))?;
        let (made, born) = (&made, &born);
        let make = |naming| async move {
            let sibling = Box::pin(self.fork_like(born, naming)).await?;
            Ok(MachineInfo { memory_kept: made.memory_kept, ..sibling })
        };
        let numbered = |(number, naming)| async move { (number, make(naming).await) };
        let rest = stream::iter(rest).enumerate().map(numbered).buffer_unordered(FORKS_AT_ONCE);
        let mut rest: Vec<_> = rest.collect().await;
        rest.sort_by_key(|(number, _)| *number);
        let rest = rest.into_iter().map(|(_, outcome)| outcome);
        Ok((std::iter::once(Ok(made.clone())).chain(rest).collect(), epoch))
    }

    /// Refuses a call for `count` forks that the fleet plainly has no room for, unless it is a repeat.
    /// `first` names the first of them.
    pub async fn check_room_for(&self, count: u32, first: &Naming) -> Result<()> {
        let (local, gossip) = (self.local(), &self.host.gossip);
        let free = |host: roost_gossip::Member| {
            (host.summary.slots as usize).saturating_sub(gossip.owned_by(host.incarnation.id))
        };
        let free: usize = local.ranking().eligible(first.name()).map(free).sum();
        if !(2..=MAX_FORKS).contains(&count) || free >= count as usize {
            return Ok(());
        }
        if self.already_made(first).await?.is_some() {
            return Ok(());
        }
        let is_sure = self.is_ready() && gossip.missing().is_empty();
        let code = if is_sure { Code::FleetFull } else { Code::Unavailable };
        Err(code.because(format!("{count} forks need as many slots, and {free} are free")))
    }

    /// Makes a fork that starts as `first` did.
    async fn fork_like(&self, first: &Machine, naming: Naming) -> Result<MachineInfo> {
        let naming = naming.beside(first);
        let origin = first.origin.clone().ok_or_else(strange_answer)?;
        let parent_epoch = first.receipt.parent_epoch.unwrap_or_default();
        let forked = Forked { snapshot: first.saved.clone(), origin: origin.clone(), parent_epoch };
        let create = naming.create(first.settings.clone(), (*first.profile).clone(), Some(forked));
        loop {
            let refusal =
                match self.place_under_a_name(&naming, create.clone(), self.deadline()).await {
                    Ok((made, _)) => return Ok(made),
                    Err(refusal) => refusal,
                };
            let retry_by = self.deadline() - 2 * PLACE_WITHIN;
            let is_open = self.host.fence.is_open(&origin, Class::Create);
            match refusal.code {
                Code::Overloaded if self.env().now() < retry_by => {}
                Code::Unavailable
                    if self.env().timeout_at(retry_by, is_open).await == Ok(Ok(false)) =>
                {
                    let why =
                        format!("{} no longer keeps the moment of these forks", origin.parent);
                    return Err(Code::NotFound.because(why));
                }
                Code::Interrupted | Code::NameTaken | Code::Overloaded => return Err(refusal),
                _ => return Ok(self.already_made(&naming).await?.ok_or(refusal)?.0),
            }
            self.env().sleep(self.env().jitter(2 * RETRY_INTERVAL)).await;
        }
    }
}
