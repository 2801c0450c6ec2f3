//! Finding the forks that earlier attempts at a call have made.
//!
//! Most calls are new, and must not cost a read for each name. The first fork is born before any other,
//! and its log outlasts it. So if that name has no log, nothing has been made.

use futures::future::try_join_all;
use roost_fence::record::{Machine, Record};
use roost_store::Class;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{LogName, Result};

use super::{Attempt, Node};
use crate::api::create::first_answer;
use crate::replica::name_taken;
use crate::tuning::api::{FORKS_READ_AT_ONCE, SET_MADE_WITHIN};

impl Attempt<'_> {
    /// Finds the forks that this host has heard of. If those tell no moment, it looks for others.
    pub(super) async fn find_moment(&mut self, node: &Node) -> Result<()> {
        if self.asked.key.is_none() {
            return Ok(());
        }
        let mut heard_of = self.missing();
        heard_of.retain(|&number| node.has_heard_of(self.forks[number].naming.name()));
        self.look_at(node, heard_of).await?;
        if self.born.is_none() && self.forks.len() > 1 {
            self.find_more(node).await?;
        }
        Ok(())
    }

    /// Looks in the bucket for those that are missing. False means that none of them is there.
    pub(super) async fn find_more(&mut self, node: &Node) -> Result<bool> {
        let mut missing = self.missing();
        let before = missing.len();
        if self.asked.key.is_none() || missing.is_empty() {
            return Ok(false);
        }
        let needs_rest = self.born.is_some()
            || self.look_at(node, vec![missing.remove(0)]).await? && self.born.is_none();
        if needs_rest {
            self.look_at(node, missing).await?;
        }
        Ok(self.missing().len() < before)
    }

    /// Reads the logs of the forks with these `numbers`, and returns whether any of them has one.
    async fn look_at(&mut self, node: &Node, numbers: Vec<usize>) -> Result<bool> {
        let is_unknown = |number: &&usize| !node.has_heard_of(self.forks[**number].naming.name());
        let unknown = numbers.iter().filter(is_unknown).count();
        // The siblings of a fork that lives could be made instead, which would cost the bucket more.
        spend_lookups(node, if self.born.is_some() { unknown.min(1) } else { unknown }).await?;
        let mut has_log = false;
        for some in numbers.chunks(FORKS_READ_AT_ONCE) {
            let reads = some.iter().map(|&number| last_record(node, self.log_of(number)));
            let records = node.in_time(try_join_all(reads)).await?;
            let found =
                some.iter().zip(&records).filter_map(|(&it, last)| Some((it, last.as_ref()?)));
            let mut living = Vec::new();
            for (number, record) in found {
                has_log = true;
                living.extend(record.machine().map(|machine| (number, machine)));
                if number + 1 == self.forks.len() && record.machine().is_none() {
                    self.epoch_of_last = record.epoch;
                }
            }
            Box::pin(node.in_time(self.recognise(node, living))).await?;
        }
        Ok(has_log)
    }

    /// Takes those of the `living` machines that are this call's forks of their numbers.
    async fn recognise(&mut self, node: &Node, living: Vec<(usize, &Machine)>) -> Result<()> {
        let mut doubted = Vec::new();
        for (number, machine) in living {
            let (naming, log) = (&self.forks[number].naming, self.log_of(number));
            match &self.born {
                Some(born) if naming.beside(born).has_made(machine) => {
                    self.take(node, number, machine)
                }
                Some(_) => doubted.push((number, machine, log)),
                None => self.judge(node, number, machine, node.birth_of(log, machine).await?),
            }
        }
        let births = doubted.iter().map(|(_, machine, log)| node.birth_of(log.clone(), machine));
        let births = try_join_all(Vec::from_iter(births)).await?;
        for ((number, machine, _), born) in doubted.into_iter().zip(births) {
            self.judge(node, number, machine, born);
        }
        Ok(())
    }

    /// Goes by what a `machine` was `born` with, unless it has been deleted meanwhile. The request of a
    /// first fork does not tell its moment, nor does that of any fork that a host of format 5 was asked for.
    fn judge(&mut self, node: &Node, number: usize, machine: &Machine, born: Option<Machine>) {
        let naming = &self.forks[number].naming;
        let is_ours = |born: &Machine| naming.has_made(born) || naming.beside(born).has_made(born);
        let Some(born) = born.filter(is_ours) else { return };
        if self.born.as_ref().is_some_and(|it| it.saved != born.saved) {
            self.forks[number].outcome = Err(name_taken(&self.log_of(number)));
            self.forks[number].is_stray = true;
            return;
        }
        self.parent_epoch = self.born.get_or_insert(born).receipt.parent_epoch.unwrap_or_default();
        self.take(node, number, machine);
    }

    /// Counts a `machine` that is of the set's moment as made.
    fn take(&mut self, node: &Node, number: usize, machine: &Machine) {
        let Machine { settings, receipt, fork_answer, .. } = machine;
        let (fork, born) = (&mut self.forks[number], self.born.as_ref().expect("it has a moment"));
        let (made, _) =
            first_answer(fork.naming.name(), settings.clone(), &born.profile, receipt.clone());
        fork.outcome = Ok(node.as_born(made, *fork_answer, born));
    }

    fn log_of(&self, number: usize) -> LogName {
        LogName::machine(self.forks[number].naming.name())
    }
}

/// Waits for the budget to look up so many `names`. Taking it bit by bit would leave none for others.
async fn spend_lookups(node: &Node, names: usize) -> Result<()> {
    let env = node.env();
    loop {
        match node.host.replica.budgets.spend_host_lookups(names, env.now()) {
            Err(_) if names > 1 && env.now() + SET_MADE_WITHIN < node.deadline() => {}
            spent => return spent,
        }
        env.sleep(RETRY_INTERVAL).await;
    }
}

/// It is read within the creates' share of the bucket, since one call may read a thousand.
async fn last_record(node: &Node, log: LogName) -> Result<Option<Record>> {
    let (replica, fence) = (&node.host.replica, &node.host.fence);
    let (hint, log) = (replica.known_position(&log), fence.log(log));
    let record = log.tail_near(hint, Class::Create).await?.map(|tail| tail.record);
    Ok(record.inspect(|record| drop(replica.observe(log.name(), record))))
}
