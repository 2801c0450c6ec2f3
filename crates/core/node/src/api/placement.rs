//! Finding the host for a new machine, or making sure that there is none.

use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_fence::FenceError;
use roost_fence::record::{ForkAnswer, Receipt};
use roost_gossip::Member;
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{
    Code, Drivers, Incarnation, IncarnationId, Instant, Kind, LogName, Name, Position, Result,
    Settings,
};

use super::Node;
use crate::calls::{Answer, Call, Command, Create, Detail, FreeSlots, Offer, RouteError};
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::ranking::{Fit, Survey, has_room, less_busy_first};
use crate::tuning::api::{FULL_HOSTS_ASKED, SET_MADE_WITHIN};
use crate::tuning::routing::{FAN_OUT, PING_TIMEOUT};

/// What a new machine was made with, and what its client is told.
pub(super) struct Placed {
    pub settings: Settings,
    pub receipt: Receipt,
    pub fork_answer: Option<ForkAnswer>,
    /// Whether an earlier call made it, of which this one is a repeat.
    pub is_repeat: bool,
}

/// One call's attempts to have a machine made under one name.
struct Placement<'a> {
    name: &'a Name,
    create: &'a Create,
    since: Position,
    deadline: Instant,
    /// The incarnations that may yet act on an offer.
    unanswered: Vec<IncarnationId>,
}

#[roost_types::boxed]
impl Node {
    /// Goes down the name's ranking until a host has created the machine.
    pub(super) async fn place(
        &self,
        name: &Name,
        create: &Create,
        deadline: Instant,
    ) -> Result<Placed> {
        let since = self.local().replica.known_position(&LogName::machine(name));
        let mut placement = Placement { name, create, since, deadline, unanswered: Vec::new() };
        let refusal = loop {
            let local = self.local();
            match placement.attempt(&local).await {
                Ok(placed) => return Ok(placed),
                Err(RouteError::Later(_)) if local.env.now() + 2 * RETRY_INTERVAL < deadline => {
                    local.env.sleep(local.env.jitter(RETRY_INTERVAL)).await;
                }
                Err(RouteError::Later(error) | RouteError::Failed(error)) => break error,
                Err(_) => {
                    break Code::FleetFull
                        .because(local.ranking().why_no_room(create.settings.needs()));
                }
            }
        };
        Err(if placement.unanswered.is_empty() { refusal } else { refusal.after_possible_effect() })
    }

    /// Refuses a call for so many machines unless the hosts that can run them have slots for all.
    pub(super) async fn check_slots_for(&self, wanted: usize, needs: Drivers) -> Result<()> {
        loop {
            let local = self.local();
            let SlotCount { free, is_whole } =
                self.in_time(count_slots(&local, wanted, needs)).await?;
            let is_late = local.env.now() + SET_MADE_WITHIN >= self.deadline();
            let why = if free.now >= wanted {
                if local.machines.orphans_leave(wanted, needs).await {
                    return Ok(());
                }
                "the free slots are kept for machines that have no host"
            } else if free.soon >= wanted {
                "the free slots are being taken, or their hosts are stopping"
            } else if is_whole {
                let why = format!("{wanted} forks need as many slots, and {} are free", free.soon);
                return Err(Code::FleetFull.because(why));
            } else {
                local.ranking().why_out_of_reach()
            };
            if is_late {
                return Err(Code::Unavailable.because(why));
            }
            local.env.sleep(local.env.jitter(2 * RETRY_INTERVAL)).await;
        }
    }
}

struct SlotCount {
    free: FreeSlots,
    /// Whether every host is in it.
    is_whole: bool,
}

/// The free slots of the hosts with these drivers. No other host is asked if this one has all that are `wanted`.
async fn count_slots(
    local: &Arc<LocalIncarnation>,
    wanted: usize,
    needs: Drivers,
) -> Result<SlotCount> {
    let free = local.machines.free_slots();
    if free.now >= wanted && local.machines.summary().drivers.covers(needs) {
        return Ok(SlotCount { free, is_whole: false });
    }
    let survey = survey(local).await?;
    let able = survey.vacancies.iter().filter(|(_, drivers)| drivers.covers(needs));
    let able = Vec::from_iter(able.map(|(host, _)| host.clone()));
    let ask = |host: Incarnation| async move {
        call_on(local, &host, Call::FreeSlots, local.env.now() + PING_TIMEOUT).await
    };
    let answers: Vec<_> = stream::iter(able).map(ask).buffered(FAN_OUT).collect().await;
    let is_whole = survey.is_whole && local.lease.is_live();
    let mut count = SlotCount { free: FreeSlots::default(), is_whole };
    for answer in answers {
        let free = match answer {
            Ok(Answer::FreeSlots(free)) => free,
            _ => {
                count.is_whole = false;
                continue;
            }
        };
        count.free.now += free.now;
        count.free.soon += free.soon;
    }
    Ok(count)
}

/// Whether dead hosts' machines outnumber the free slots, which no wait will mend. Those that a host has
/// released do not count, since it may be restarting.
fn lacks_slots_for_the_lost(local: &LocalIncarnation) -> bool {
    let gossip = local.gossip();
    let dead = gossip.owners().into_iter().filter(|&owner| gossip.has_ended(owner));
    dead.map(|owner| gossip.owned_by(owner)).sum::<usize>() > local.machines.free_slots_in_fleet()
}

fn out_of_reach(local: &LocalIncarnation) -> RouteError {
    let why = local.ranking().why_out_of_reach();
    local
        .machines
        .live_lease()
        .err()
        .unwrap_or_else(|| RouteError::Later(Code::Unavailable.because(why)))
}

impl Placement<'_> {
    /// Offers the machine to the hosts that seem to have room. [`RouteError::Full`] means that none
    /// has. That is final for the client, so every host is asked before it is said.
    async fn attempt(&mut self, local: &Arc<LocalIncarnation>) -> Result<Placed, RouteError> {
        let needs = self.create.settings.needs();
        let (likely, full): (Vec<_>, Vec<_>) = local
            .ranking()
            .eligible_with(self.name, needs)
            .partition(|member| has_room(&member.summary));
        let mut likely = Vec::from_iter(less_busy_first(needs, likely.into_iter()));
        self.sort_by_fit(&mut likely);
        // A slot may have come free, and even a full host can say whether the name is taken.
        likely.extend(full.into_iter().take(FULL_HOSTS_ASKED));
        match self.offer(local, likely.into_iter().map(|member| member.incarnation).collect()).await
        {
            // A survey would only wait for the hosts that this one cannot reach.
            Err(RouteError::Full) if !local.machines.is_in_good_standing() => {
                return Err(out_of_reach(local));
            }
            Err(RouteError::Full) => {}
            outcome => return outcome,
        }

        let survey = local.env.timeout_at(self.deadline, survey(local)).await;
        let too_slow =
            Code::Unavailable.because("the bucket or the other hosts did not answer in time");
        let survey = survey.map_err(|_| RouteError::Later(too_slow))??;
        let vacancies = survey.vacancies.iter().filter(|(_, drivers)| drivers.covers(needs));
        let vacancies: Vec<_> = vacancies.map(|(host, _)| host.clone()).collect();
        let (is_full, is_certain) =
            (vacancies.is_empty(), survey.is_whole && local.lease.is_live());
        match self.offer(local, vacancies).await {
            Err(RouteError::Full) if !is_certain => Err(out_of_reach(local)),
            Err(RouteError::Full) if !is_full && lacks_slots_for_the_lost(local) => {
                let why = "the free slots are too few for a lost host's machines, and are kept for them; add a host";
                Err(RouteError::Failed(Code::Unavailable.because(why)))
            }
            Err(RouteError::Full) if !is_full => {
                let why = "the last free slots are being taken or kept for orphans, or their hosts are stopping";
                Err(RouteError::Later(Code::Unavailable.because(why)))
            }
            outcome => outcome,
        }
    }

    fn sort_by_fit(&self, hosts: &mut [Member]) {
        let Create { settings, forked, .. } = self.create;
        let platform = forked.as_ref().and_then(|forked| forked.snapshot.platform);
        hosts.sort_by_key(|host| Fit::of(settings.memory_mib, platform, &host.summary));
        // An image's memory saves only a boot, which is not worth crowding the hosts that are like
        // its builder.
        if forked.as_ref().is_some_and(|forked| forked.origin.parent.kind == Kind::Image) {
            hosts.sort_by_key(|host| Fit::of(settings.memory_mib, platform, &host.summary).room);
        }
    }

    /// Offers the machine to each of `hosts` in turn. `RouteError::Full` means that all said so.
    async fn offer(
        &mut self,
        local: &Arc<LocalIncarnation>,
        hosts: Vec<Incarnation>,
    ) -> Result<Placed, RouteError> {
        let mut outcome = RouteError::Full;
        for host in hosts {
            let offer = Offer { create: self.create.clone(), since: self.since };
            let call = Call::command(self.name, Command::Create(Box::new(offer)));
            match call_on(local, &host, call, self.deadline).await {
                Ok(Answer::Report(report)) => {
                    if let (Some(row), Detail::Created { receipt, call }) =
                        (report.row.machine(), &report.detail)
                    {
                        local.gossip().learn(report.row.clone());
                        let is_repeat = *call != self.create.call;
                        if is_repeat {
                            self.outlive_offers(local).await?;
                        }
                        let (settings, receipt) = (row.settings.clone(), receipt.clone());
                        let fork_answer = report.fork_answer;
                        return Ok(Placed { settings, receipt, fork_answer, is_repeat });
                    }
                }
                Err(RouteError::Full) => continue,
                Err(error @ RouteError::Failed(_)) => return Err(error),
                // If that host has lost the bucket, it will soon be seen to be silent and passed
                // over.
                Err(error @ RouteError::Later(_)) => {
                    local.detector.suspect(host.id);
                    return Err(error);
                }
                Err(RouteError::Unreachable | RouteError::Moved(_)) => {
                    local.detector.suspect(host.id)
                }
                Ok(_) | Err(RouteError::Unanswered) => self.unanswered.push(host.id),
            }
            outcome = out_of_reach(local);
        }
        Err(outcome)
    }

    /// Waits until the unanswered offers can have no more effect. This is needed when a repeat of
    /// the request made the machine: a late offer would not recognise that machine's tombstone, and
    /// would create it again.
    async fn outlive_offers(&self, local: &Arc<LocalIncarnation>) -> Result<(), RouteError> {
        let outlive = async {
            for &peer in &self.unanswered {
                while !local.gossip().has_ended(peer)
                    || local.membership.confirm_ended(peer).await != Ok(true)
                {
                    local.detector.suspect(peer);
                    local.detector.await_news(peer).await;
                }
            }
        };
        let late = |_| RouteError::Failed(Code::Interrupted.because("its host did not answer"));
        local.env.timeout_at(self.deadline, outlive).await.map_err(late)
    }
}

/// Asks every host whether it has a free slot, in a survey that began no earlier than now. Callers
/// that wait together share one, so a full fleet that is asked for machines by the thousand makes
/// one at a time on each host.
async fn survey(local: &Arc<LocalIncarnation>) -> Result<Arc<Survey>, FenceError> {
    let asked = local.env.now();
    let mut last = local.last_survey.lock().await;
    if let Some(survey) = last.as_ref().filter(|survey| survey.began > asked) {
        return Ok(survey.clone());
    }
    let mut survey = Survey { began: local.env.now(), vacancies: Vec::new(), is_whole: true };
    let ask = async |peer| {
        let Some(host) = local.membership.holder_of(peer).await? else { return Ok(None) };
        let deadline = local.env.now() + PING_TIMEOUT;
        let answer = call_on(local, &host, Call::Vacancy, deadline).await;
        Ok::<_, FenceError>(Some((host, answer)))
    };
    let leases = local.membership.lease_holders().await?;
    let mut answers = stream::iter(leases).map(&ask).buffered(FAN_OUT);
    while let Some(answer) = answers.next().await {
        match answer? {
            Some((host, Ok(Answer::Vacancy(drivers)))) => {
                survey.vacancies.extend(drivers.map(|drivers| (host, drivers)));
            }
            Some((host, _)) => {
                local.detector.suspect(host.id);
                survey.is_whole = false;
            }
            None => {}
        }
    }
    Ok(last.insert(Arc::new(survey)).clone())
}
