//! Which tokens are valid. This crate sees only their ids, and never their secrets.
//!
//! A token is valid while its log says so, and the replica lists the valid ones. So a lost row
//! can cost a lookup in the bucket, but never brings a revoked token back.
//!
//! A host that is cut off from its peers finds revocations when it scans the index. One that has
//! lost its lease neither scans nor hears gossip. So it soon refuses every token, and when it has a
//! lease again it asks the bucket about each, but never twice, until its replica has had time to
//! catch up. A host that kept its lease and heard the fleet throughout has nothing to catch up with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_fence::log::{Fenced, Log, Tail};
use roost_fence::project::ProjectLife;
use roost_fence::record::{Record, State, Token};
use roost_gossip::Status;
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Error, Instant, Kind, Life, LogName, Name, Position, Result, Row, Value};

use super::Node;
use super::projects::project_of_key;
use crate::gc::collect_deleted;
use crate::local::LocalIncarnation;
use crate::replica::not_found;
use crate::tuning::api::{
    IN_TOUCH_FOR, LEASE_NOTED_EVERY, MAX_REMEMBERED_TOKENS, TOKEN_LOOKUPS_AT_ONCE, TOKEN_TRUST,
};

/// A token, as the API lists it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenInfo {
    /// Its id, from which the token cannot be worked out.
    pub id: Name,
    /// When it stops being good.
    pub expires_unix_ms: u64,
}

/// Keeps each token that the replica lacks to one lookup in the bucket, however often it is shown.
#[derive(Default)]
pub(crate) struct TokenLookups {
    /// Requests with the same token wait for the same lock, and the first looks it up for all.
    locks: [tokio::sync::Mutex<()>; TOKEN_LOOKUPS_AT_ONCE],
    /// The tokens that were found to be revoked. The replica forgets a deletion after some minutes.
    revoked: Mutex<BTreeSet<Name>>,
    /// When the replica's word for a token is good enough.
    trusted: Mutex<std::ops::Range<Instant>>,
    /// The tokens that the bucket has shown to be valid, and until when that counts outside that
    /// time. None of them is read again.
    confirmed: Mutex<BTreeMap<Name, Instant>>,
    /// Which project of its name each token has been found to be for, if there have been several.
    lives: Mutex<BTreeMap<Name, ProjectLife>>,
}

#[roost_types::boxed]
impl Node {
    /// For each name, the machine that a token made now is for: the one that has the name, or else
    /// the next to have it. The bucket is asked, since the replica may show an earlier machine.
    ///
    /// A project gets tokens only for machines that it has, since a free name may go to another.
    pub async fn lives(&self, names: &[Name], deadline: Instant) -> Result<Vec<Life>> {
        let local = &self.local();
        let life = |name: Name| async move {
            if self.project.is_some() {
                let life = Box::pin(self.machine((&name).into())).await?.life;
                return life
                    .ok_or_else(|| Code::Unavailable.because(format!("machine {name} is moving")));
            }
            let log = local.fence.log(LogName::machine(&name));
            let hint = local.replica.known_position(log.name());
            Ok(Box::pin(log.life_for_token(hint, Class::Waiting)).await?)
        };
        let lives =
            stream::iter(names.to_vec()).map(life).buffered(TOKEN_LOOKUPS_AT_ONCE).try_collect();
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        self.env().timeout_at(deadline, lives).await.map_err(late)?
    }

    /// Records a new token, durably. Its `id` has never been used before, and is qualified with its
    /// project if it has one.
    pub async fn create_token(&self, token: TokenInfo, machines: Vec<(Name, Life)>) -> Result<()> {
        // Only a reconciler that gave up waiting for this birth can have taken its place.
        let late = |Fenced| Code::Unavailable.because("the bucket was too slow");
        self.record_token(token, machines).await?.map_err(late)
    }

    /// The same, but it is fenced if the token's log has been begun already.
    pub(super) async fn record_token(
        &self,
        token: TokenInfo,
        machines: Vec<(Name, Life)>,
    ) -> Result<Result<(), Fenced>> {
        self.check_room_for_token()?;
        let (id, maker) = (token.id.clone(), self.token.clone());
        let is_projects = machines.is_empty();
        let create = self.see_through(create_token(self.local(), token, machines, maker));
        let Some(project) = id.project() else { return create.await };
        let record = self.open_project(&project).await?;
        if is_projects {
            Box::pin(self.list_sources_before_a_key(&project)).await?;
        }
        let life = record.life();
        let created = create.await?;
        // A delete of the project that has begun meanwhile may have missed this token.
        let refusal = match self.open_project(&project).await {
            Ok(now) if now.life() == life => return Ok(created),
            Ok(_) => Code::Unavailable.because(format!("project {project} has been made anew")),
            Err(refusal) => refusal,
        };
        Err(match self.revoke_if_standing(id).await {
            Ok(()) => refusal,
            Err(_) => refusal.after_possible_effect(),
        })
    }

    pub(super) async fn revoke_if_standing(&self, id: Name) -> Result<()> {
        let revoking = revoke_token(self.local(), LogName::token(&id), Class::Waiting);
        match self.see_through(revoking).await {
            Err(error) if error.code == Code::NotFound => Ok(()),
            revoked => revoked,
        }
    }

    /// Refuses the caller's token unless it stands, and is for the `life` that its project's record has
    /// just shown. A name is free only once its project's tokens have been revoked, so a token that the
    /// bucket has after that read is for no earlier life.
    pub(super) async fn check_token_is_of(&self, life: ProjectLife) -> Result<()> {
        let Some(id) = &self.token else { return Ok(()) };
        let (lives, deadline) = (&self.state.token_lookups.lives, self.deadline());
        let ended = || Code::Unauthorized.because("this call's token has been revoked");
        if life != ProjectLife::default() && lives.lock().get(id) != Some(&life) {
            let read = Box::pin(self.host.replica.read(&LogName::token(id), deadline)).await;
            read.map_err(|error| if error.code == Code::NotFound { ended() } else { error })?;
            let mut lives = lives.lock();
            if lives.len() >= MAX_REMEMBERED_TOKENS {
                lives.clear();
            }
            lives.insert(id.clone(), life);
        }
        self.token_stands(id, true, deadline).await?.then_some(()).ok_or_else(ended)
    }

    /// Revokes a token, durably. Other hosts hear of it by gossip.
    pub async fn revoke_token(&self, id: &Name) -> Result<()> {
        let local = self.local();
        let (log, deadline) = (LogName::token(&self.stored_name(id)?), self.deadline());
        let (fence, class) = (&self.host.fence, Class::Waiting);
        let project = self.in_time(Box::pin(project_of_key(fence, &log, class))).await?;
        let note = |project| fence.note_end_of_key(project, &log.name, self.unix_time_ms(), class);
        // The note comes first in case this host dies, but the revocation does not wait long for it.
        let mut noted = None;
        if let Some(project) = &project {
            noted = self.env().timeout_at(self.soon(), Box::pin(note(project))).await.ok();
        }
        let revoked = self.see_through(revoke_token(local, log.clone(), class)).await;
        if let Some(project) = project.as_ref().filter(|_| revoked.is_ok()) {
            let ends_unnamed = match noted {
                Some(Ok(ends)) => Ok(ends),
                _ => self.in_time(Box::pin(note(project))).await,
            };
            self.sweep_tokens_made_by(log.name.clone(), ends_unnamed == Ok(true)).await;
            ends_unnamed.map_err(Error::after_possible_effect)?;
        }
        self.or_delete_damaged(revoked, log, deadline).await
    }

    /// A token, the machines that it was made for, and those of them that have been deleted since, as the
    /// bucket has them.
    pub async fn token(&self, id: &Name) -> Result<(TokenInfo, Vec<Name>, Vec<Name>)> {
        let log = LogName::token(&self.stored_name(id)?);
        let State::Token(token) = self.local().replica.look_up(&log, self.deadline()).await?.state
        else {
            return Err(not_found(&log));
        };
        let Token { expires_unix_ms, machines, lives, .. } = *token;
        let deleted = stream::iter(machines.clone().into_iter().zip(lives))
            .map(|(name, life)| async move {
                self.is_over(&name, life).await.map(|it| it.then_some(name))
            })
            .buffered(TOKEN_LOOKUPS_AT_ONCE)
            .try_collect::<Vec<Option<Name>>>();
        let deleted = self.in_time(Box::pin(deleted)).await?.into_iter().flatten().collect();
        Ok((TokenInfo { id: log.name, expires_unix_ms }, machines, deleted))
    }

    /// Whether a token for this `life` of a machine's name will never open anything again.
    async fn is_over(&self, name: &Name, life: Life) -> Result<bool> {
        let local = self.local();
        let log = local.fence.log(LogName::machine(name));
        let hint = local.replica.known_position(log.name());
        let last = match Box::pin(log.tail_near(hint, Class::Waiting)).await {
            // A damaged log may be put back.
            Err(error) if error.is_damage() => return Ok(false),
            tail => tail?.map(|tail| tail.record),
        };
        let outcome = match last.as_ref().and_then(Record::machine) {
            Some(machine) => machine.life().check(Some(life)),
            None => Record::next_life(last.as_ref()).check_unborn(Some(life)),
        };
        Ok(outcome.is_err_and(|error| error.code == Code::Forbidden))
    }

    /// Up to `limit` tokens by id, from this host's replica.
    pub fn tokens(&self, after: Option<&Name>, limit: usize) -> Vec<TokenInfo> {
        self.rows_in_space(Kind::Token, after, limit).iter().filter_map(info).collect()
    }

    /// Whether the token `id` was made and has not been revoked. Its expiry is the caller's to
    /// check.
    ///
    /// The bucket is asked only about one that `seems_ours`, since anyone may ask this.
    pub async fn token_stands(
        &self,
        id: &Name,
        seems_ours: bool,
        deadline: Instant,
    ) -> Result<bool> {
        let (env, gossip, log) = (self.env(), &self.host.gossip, LogName::token(id));
        // Until it has caught up, the replica may have a token's birth from one host, and lack its
        // end.
        self.until_caught_up(deadline).await?;
        match self.known_to_be_valid(&log) {
            None if seems_ours || gossip.get(&log).is_some() => {
                let is_out_of_touch = self.state.token_lookups.trusted.lock().end <= env.now();
                if is_out_of_touch && !self.local().lease.is_live() {
                    return Err(Code::Unavailable.because("this host has lost the bucket"));
                }
                Box::pin(self.look_up_token(&log, deadline)).await
            }
            known => Ok(known == Some(true)),
        }
    }

    /// Keeps track of when the replica may have missed a revocation, for as long as the host runs.
    pub(crate) async fn watch_trust_in_tokens(self) {
        let trusted = &self.state.token_lookups.trusted;
        // The incarnation that has had a live lease or heard the fleet all along, and until when.
        let mut in_touch = None;
        loop {
            let (now, local) = (self.env().now(), self.local());
            let was_in_touch = in_touch.is_some_and(|(id, until)| id == local.id() && now < until);
            let is_live = local.lease.is_live();
            if is_live {
                let mut trusted = trusted.lock();
                if trusted.end != Instant::default() && now >= trusted.end && !was_in_touch {
                    trusted.start = now + TOKEN_TRUST;
                }
                trusted.end = now + TOKEN_TRUST;
            }
            in_touch = (is_live || was_in_touch && self.hears_a_majority())
                .then_some((local.id(), now + IN_TOUCH_FOR));
            self.env().sleep_coarsely(LEASE_NOTED_EVERY).await;
        }
    }

    fn hears_a_majority(&self) -> bool {
        let statuses = self.host.gossip.statuses();
        2 * statuses.iter().filter(|(_, status)| *status == Status::Alive).count() > statuses.len()
    }

    fn known_to_be_valid(&self, log: &LogName) -> Option<bool> {
        let TokenLookups { revoked, trusted, confirmed, .. } = &self.state.token_lookups;
        let now = self.env().now();
        let is_in_doubt = self.host.gossip.is_in_doubt(log);
        match self.host.gossip.get(log) {
            Some(row) if row.value == Value::Gone => Some(false),
            Some(_) if !is_in_doubt && trusted.lock().contains(&now) => Some(true),
            _ if revoked.lock().contains(&log.name) => Some(false),
            Some(_) => confirmed.lock().get(&log.name).filter(|until| now < **until).map(|_| true),
            None => None,
        }
    }

    async fn look_up_token(&self, log: &LogName, deadline: Instant) -> Result<bool> {
        let TokenLookups { locks, revoked, confirmed, .. } = &self.state.token_lookups;
        // It was read before, so only the replica can say more.
        while confirmed.lock().contains_key(&log.name) && self.host.gossip.get(log).is_some() {
            if let Some(is_valid) = self.known_to_be_valid(log) {
                return Ok(is_valid);
            }
            if self.env().now() + SHORT_PAUSE >= deadline || !self.local().lease.is_live() {
                return Err(Code::Unavailable.because("this host has not caught up with the fleet"));
            }
            self.env().sleep(SHORT_PAUSE).await;
        }
        let index =
            log.name.as_str().bytes().map(usize::from).sum::<usize>() % TOKEN_LOOKUPS_AT_ONCE;
        let guard = self.env().timeout_at(deadline, locks[index].lock()).await;
        let _guard =
            guard.map_err(|_| Code::Overloaded.because("too many tokens are not known"))?;
        if let Some(is_valid) = self.known_to_be_valid(log) {
            return Ok(is_valid);
        }
        metrics::counter!("roost_token_lookups_total").increment(1);
        let until = self.env().now() + TOKEN_TRUST;
        match self.local().replica.read(log, deadline).await {
            Ok(_) => {
                let mut confirmed = confirmed.lock();
                if confirmed.len() >= MAX_REMEMBERED_TOKENS {
                    confirmed.clear();
                }
                confirmed.insert(log.name.clone(), until);
                Ok(true)
            }
            // Nobody is given a token before its birth has landed, so this is final.
            Err(error) if error.code == Code::NotFound => {
                let mut revoked = revoked.lock();
                if revoked.len() >= MAX_REMEMBERED_TOKENS {
                    revoked.clear();
                }
                revoked.insert(log.name.clone());
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }
}

/// The token in `row`, if it is about a valid one.
pub(crate) fn info(row: &Row) -> Option<TokenInfo> {
    let Value::Token { expires_unix_ms } = row.value else { return None };
    Some(TokenInfo { id: row.name().clone(), expires_unix_ms })
}

async fn create_token(
    local: Arc<LocalIncarnation>,
    token: TokenInfo,
    machines: Vec<(Name, Life)>,
    maker: Option<Name>,
) -> Result<Result<(), Fenced>> {
    let (log, (machines, lives)) =
        (local.fence.log(LogName::token(&token.id)), machines.into_iter().unzip());
    let state = |birth| {
        let token = Token::new(birth, machines, token.expires_unix_ms);
        State::Token(Box::new(Token { maker, lives, ..token }))
    };
    let claimed = log.claim_for_birth(None, state, Class::Waiting).await?;
    Ok(claimed.map(|writer| local.gossip().publish(writer.last().row(log.name()))))
}

/// Takes a token that has expired off the record.
pub(crate) async fn collect_token(local: Arc<LocalIncarnation>, token: TokenInfo) -> Result<()> {
    let (log, class) = (LogName::token(&token.id), Class::Background);
    if let Some(project) = project_of_key(&local.fence, &log, class).await? {
        local.fence.note_end_of_key(&project, &token.id, token.expires_unix_ms, class).await?;
    }
    revoke_token(local, log, class).await
}

/// Writes a token's tombstone. An id is never reused, so the write is harmless however late it
/// lands.
async fn revoke_token(local: Arc<LocalIncarnation>, log: LogName, class: Class) -> Result<()> {
    let log = local.fence.log(log);
    let is_known = local.gossip().get(log.name()).is_some();
    let Some(Tail { record: last, .. }) = log.tail(class).await? else {
        return revoke_lost_token(&local, &log, is_known, class).await;
    };
    let Some(birth) = last.birth() else {
        local.replica.observe(log.name(), &last);
        return Err(not_found(log.name()));
    };
    // Nothing but a tombstone can follow a token, so whoever wins, it is revoked.
    drop(log.claim_for_deletion(&last, class).await?);
    let stamp = last.next();
    local.gossip().publish(Row { key: log.name().clone(), stamp, value: Value::Gone });
    collect_deleted(&local.env, &local.fence, log.name().clone(), birth.position);
    Ok(())
}

/// Revokes a token that has no log, if the replica or the index shows that it was made. Hosts that
/// have its row accept it without asking the bucket.
async fn revoke_lost_token(
    local: &LocalIncarnation,
    log: &Log,
    is_known: bool,
    class: Class,
) -> Result<()> {
    let key = log.name().clone();
    match local.fence.check_births(&key, class).await {
        Ok(()) if !is_known => return Err(not_found(&key)),
        Err(error) if !error.is_damage() => return Err(error.into()),
        _ => {}
    }
    let stamp = log.delete_lost_token(class).await?;
    local.gossip().publish(Row { key: key.clone(), stamp, value: Value::Gone });
    collect_deleted(&local.env, &local.fence, key, Position::default());
    Ok(())
}
