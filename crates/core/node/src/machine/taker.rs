//! Which host a living host's machine moves to.

use roost_gossip::Member;
use roost_types::{IncarnationId, Name};

use super::move_state::Purpose;
use super::table::Machines;
use crate::ranking::{Fit, Ranking, cpu_of, is_much_busier};
use crate::tuning::background::PRESSURE_GAP;

impl Machines {
    pub(super) fn with_ranking<T>(&self, look: impl FnOnce(Ranking<'_>) -> T) -> T {
        let (me, detector) = (self.lease().incarnation().id, self.detector());
        look(Ranking { me, gossip: self.gossip(), detector: &detector, machines: self })
    }

    /// The best taker of the machine `name` but those to `pass_over`. Any host can tell that of an
    /// operator's move, if it passes over the owner. Only the owner can tell it of the others.
    pub fn choose_taker(
        &self,
        name: &Name,
        purpose: Purpose,
        pass_over: &[IncarnationId],
    ) -> Option<Member> {
        let is_open = |it: &Member| !pass_over.contains(&it.incarnation.id);
        self.with_ranking(|ranking| match purpose {
            Purpose::Balance { to, even_if_awake } => {
                let first = ranking.eligible(name).next().filter(|it| it.incarnation.id == to);
                first.filter(|_| even_if_awake || !self.is_running(name))
            }
            // It needs room for the machine's whole size, or it would be short in its turn.
            Purpose::Shortage => ranking.other_with_room_for(name),
            Purpose::Operator(platform) => {
                let memory_mib = ranking.describe(name).0.memory_mib;
                let resumes =
                    |it: &Member| !Fit::of(memory_mib, platform, &it.summary).loses_memory;
                ranking.takers(name).find(|it| is_open(it) && resumes(it))
            }
            Purpose::Drain | Purpose::Exit { .. } => {
                let takers = self.candidates(ranking, name, pass_over);
                let is_rolling = purpose == Purpose::Exit { is_for_good: false };
                let restarted = is_rolling.then(|| self.restarted(ranking, name, &takers));
                restarted.flatten().or_else(|| self.least_awaited(ranking, name, &takers)).cloned()
            }
        })
    }

    /// The takers of a machine that has to go, best first. A host whose cores are nearly full would never
    /// work off a moved guest's backlog, so it is left out while another has much more room.
    pub(super) fn candidates(
        &self,
        ranking: Ranking<'_>,
        name: &Name,
        pass_over: &[IncarnationId],
    ) -> Vec<Member> {
        let mut takers = ranking.takers_of_a_move(name);
        takers.retain(|it| !pass_over.contains(&it.incarnation.id));
        if self.is_costly_to_move(name) {
            let able = takers
                .iter()
                .filter(|it| it.summary.condition.is_some() && ranking.fits_well(name, it));
            let least = able.map(|it| cpu_of(&it.summary)).min().unwrap_or(100);
            takers.retain(|it| !is_much_busier(&it.summary, least.max(100 - 2 * PRESSURE_GAP)));
        }
        takers
    }

    /// In a rolling restart every other host is about to leave too. So one that has restarted already
    /// comes first for a costly machine, for as long as it has less than its share.
    fn restarted<'a>(
        &self,
        ranking: Ranking<'_>,
        name: &Name,
        takers: &'a [Member],
    ) -> Option<&'a Member> {
        let restarted = self.is_costly_to_move(name).then(|| self.gossip().newcomers())?;
        let owns = |id| self.gossip().owned_by(id) as f64;
        let slots = takers.iter().map(|it| it.summary.slots as f64).sum::<f64>();
        let owned = takers.iter().map(|it| owns(it.incarnation.id)).sum::<f64>() + owns(ranking.me);
        let fullness = |it: &Member| {
            let id = it.incarnation.id;
            (owns(id) + self.moves.promised_to(id) as f64) / it.summary.slots as f64
        };
        let suitable = takers.iter().filter(|it| {
            restarted.contains(&it.incarnation.id)
                && fullness(it) < owned / slots
                && ranking.fits_well(name, it)
        });
        suitable.min_by(|a, b| fullness(a).total_cmp(&fullness(b)))
    }

    /// Each taker starts costly guests one after another, so those that will start at once are dealt out
    /// evenly. Any other machine goes to the first of its ranking.
    fn least_awaited<'a>(
        &self,
        ranking: Ranking<'_>,
        name: &Name,
        takers: &'a [Member],
    ) -> Option<&'a Member> {
        let starts_soon = self.is_costly_to_move(name) && self.is_in_demand(name);
        let suitable = takers.iter().filter(|it| starts_soon && ranking.fits_well(name, it));
        suitable.min_by_key(|it| self.moves.promised_to(it.incarnation.id)).or(takers.first())
    }
}
