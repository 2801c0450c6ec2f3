//! Finding the host for a new machine, or making sure that there is none.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_fence::FenceError;
use roost_fence::record::Receipt;
use roost_store::Class;
use roost_types::{
    Code, Drivers, Incarnation, IncarnationId, Instant, LogName, Name, Position, Result, Settings,
};

use crate::Node;
use crate::calls::{Answer, Call};
use crate::local::{LocalIncarnation, has_room};
use crate::machine::{Command, Create, Detail, Offer};
use crate::routing::RouteError;

/// How many hosts that were last heard to be full are offered a machine all the same.
const FULL_HOSTS_ASKED: usize = 4;
const RETRY_AFTER: Duration = Duration::from_millis(100);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
const SURVEYED_AT_ONCE: usize = 256;

/// What a new machine was made with, and what its maker was told.
pub(crate) type Placed = (Settings, Receipt);

/// One call's attempts to have a machine made under one name.
struct Placement<'a> {
    name: &'a Name,
    create: &'a Create,
    since: Position,
    deadline: Instant,
    /// The incarnations that may yet act on an offer.
    unanswered: Vec<IncarnationId>,
}

impl Node {
    /// Goes down the name's ranking until a host has created the machine.
    pub(crate) async fn place(
        &self,
        name: &Name,
        create: &Create,
        deadline: Instant,
    ) -> Result<Placed> {
        let since = self.local().known_position(&LogName::machine(name));
        let mut placement = Placement { name, create, since, deadline, unanswered: Vec::new() };
        let refusal = loop {
            let local = self.local();
            match placement.attempt(&local).await {
                Ok(placed) => return Ok(placed),
                Err(RouteError::Later(_)) if local.env.now() + 2 * RETRY_AFTER < deadline => {
                    local.env.sleep(local.env.jitter(RETRY_AFTER)).await;
                }
                Err(RouteError::Later(error) | RouteError::Failed(error)) => break error,
                Err(_) => {
                    break Code::FleetFull.because(local.why_no_room(create.settings.needs()));
                }
            }
        };
        Err(if placement.unanswered.is_empty() { refusal } else { refusal.after_possible_effect() })
    }
}

const OUT_OF_REACH: &str = "this host cannot reach the hosts that may have a free slot";
const IN_MINORITY: &str =
    "this host lost its lease, and takes no machine until it can reach a majority of the fleet";

fn out_of_reach(local: &LocalIncarnation) -> RouteError {
    let why = if local.machines.is_on_probation() { IN_MINORITY } else { OUT_OF_REACH };
    local.check_lease().err().unwrap_or_else(|| RouteError::Later(Code::Unavailable.because(why)))
}

impl Placement<'_> {
    /// `RouteError::Full` means that no host has room. That is final, so gossip's word is not enough.
    async fn attempt(&mut self, local: &Arc<LocalIncarnation>) -> Result<Placed, RouteError> {
        let needs = self.create.settings.needs();
        let (mut likely, full): (Vec<_>, Vec<_>) =
            local.willing_with(self.name, needs).partition(|member| has_room(&member.summary));
        // A slot may have come free; and even a full host can say whether the name is taken.
        likely.extend(full.into_iter().take(FULL_HOSTS_ASKED));
        match self.offer(local, likely.into_iter().map(|member| member.incarnation).collect()).await
        {
            Err(RouteError::Full) => {}
            outcome => return outcome,
        }

        let survey = local.env.timeout_at(self.deadline, local.survey()).await;
        let too_slow =
            Code::Unavailable.because("the bucket or the other hosts did not answer in time");
        let survey = survey.map_err(|_| RouteError::Later(too_slow))??;
        let vacancies = survey.vacancies.iter().filter(|(_, drivers)| drivers.covers(needs));
        let vacancies: Vec<_> = vacancies.map(|(host, _)| host.clone()).collect();
        let (is_full, is_certain) =
            (vacancies.is_empty(), survey.is_whole && local.lease.is_live());
        match self.offer(local, vacancies).await {
            Err(RouteError::Full) if !is_certain => Err(out_of_reach(local)),
            Err(RouteError::Full) if !is_full => {
                let why = "the last free slots are being taken, or their hosts are stopping";
                Err(RouteError::Later(Code::Unavailable.because(why)))
            }
            outcome => outcome,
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
            let call = Call::order(self.name, Command::Create(Box::new(offer)));
            match local.call_on(&host, call, self.deadline).await {
                Ok(Answer::Report(report)) => {
                    if let (Some(row), Detail::Created { receipt, call }) =
                        (report.row.machine(), &report.detail)
                    {
                        local.gossip().learn(report.row.clone());
                        if *call != self.create.call {
                            self.outlive_offers(local).await?;
                        }
                        return Ok((row.settings.clone(), receipt.clone()));
                    }
                }
                Err(RouteError::Full) => continue,
                Err(route_error @ RouteError::Failed(_)) => return Err(route_error),
                // If it has lost the bucket, it will soon be seen to be silent and passed over.
                Err(route_error @ RouteError::Later(_)) => {
                    local.suspect(host.id);
                    return Err(route_error);
                }
                Err(RouteError::Unreachable | RouteError::Moved(_)) => local.suspect(host.id),
                Ok(_) | Err(RouteError::Unanswered) => self.unanswered.push(host.id),
            }
            outcome = out_of_reach(local);
        }
        Err(outcome)
    }

    /// Waits until the unanswered offers can have no more effect. They would know the tombstone of a
    /// machine that this call made, but not of one that a repeat made, and bring that back.
    async fn outlive_offers(&self, local: &Arc<LocalIncarnation>) -> Result<(), RouteError> {
        let outlive = async {
            for &peer in &self.unanswered {
                while !local.gossip().has_ended(peer)
                    || local.has_ended(peer, Class::Waiting).await != Ok(true)
                {
                    local.suspect(peer);
                    local.await_verdict().await;
                }
            }
        };
        let late = |_| RouteError::Failed(Code::Interrupted.because("its host did not answer"));
        local.env.timeout_at(self.deadline, outlive).await.map_err(late)
    }
}

/// What the holders of the bucket's leases said of their slots.
pub(crate) struct Survey {
    began: Instant,
    /// Those with a slot to give.
    vacancies: Vec<(Incarnation, Drivers)>,
    /// Whether all of them answered.
    is_whole: bool,
}

impl LocalIncarnation {
    /// Why no host takes the orphan `name`, for its client. `missed_one` says that a host which
    /// seemed to have room could not be reached.
    pub fn why_no_taker(&self, name: &Name, missed_one: bool) -> &'static str {
        let is_silent = |id| !self.gossip().has_ended(id) && self.is_silent(id);
        if self.machines.is_on_probation() {
            IN_MINORITY
        } else if missed_one
            || !self.gossip().missing().is_empty()
            || self.gossip().members().iter().any(|member| is_silent(member.incarnation.id))
        {
            OUT_OF_REACH
        } else {
            self.why_no_room(self.needs_of(name))
        }
    }

    /// Why hosts that can all be reached have no slot for a machine that `needs` these drivers.
    fn why_no_room(&self, needs: Drivers) -> &'static str {
        let mut roomy = self.gossip().members();
        roomy.retain(|it| has_room(&it.summary) && !self.gossip().has_ended(it.incarnation.id));
        let mut able = roomy.iter().filter(|it| it.summary.drivers.covers(needs)).peekable();
        if roomy.is_empty() {
            "no host has a free slot"
        } else if able.peek().is_none() {
            "no host with a free slot can run this machine's image"
        } else if able.all(|member| member.summary.draining) {
            "the only hosts with a free slot are draining"
        } else {
            // Gossip has yet to tell that they have filled up.
            "no host has a free slot"
        }
    }

    /// A survey that began no earlier than now. Callers that wait together share one, so a full
    /// fleet that is asked for machines by the thousand makes one at a time on each host.
    async fn survey(self: &Arc<Self>) -> Result<Arc<Survey>, FenceError> {
        let asked = self.env.now();
        let mut last = self.last_survey.lock().await;
        if let Some(survey) = last.as_ref().filter(|survey| survey.began > asked) {
            return Ok(survey.clone());
        }
        let mut survey = Survey { began: self.env.now(), vacancies: Vec::new(), is_whole: true };
        let ask = async |peer| {
            let Some(host) = self.holder_of(peer).await? else { return Ok(None) };
            let deadline = self.env.now() + SURVEY_TIMEOUT;
            let answer = self.call_on(&host, Call::Vacancy, deadline).await;
            Ok::<_, FenceError>(Some((host, answer)))
        };
        let leases = self.lease_holders().await?;
        let mut answers = stream::iter(leases).map(&ask).buffered(SURVEYED_AT_ONCE);
        while let Some(answer) = answers.next().await {
            match answer? {
                Some((host, Ok(Answer::Vacancy(drivers)))) => {
                    survey.vacancies.extend(drivers.map(|drivers| (host, drivers)));
                }
                Some((host, _)) => {
                    self.suspect(host.id);
                    survey.is_whole = false;
                }
                None => {}
            }
        }
        Ok(last.insert(Arc::new(survey)).clone())
    }
}
