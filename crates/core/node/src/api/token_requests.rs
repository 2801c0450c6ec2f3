//! Making a token once, however often and on however many hosts its request is repeated.
//!
//! A token's id is the hash of its text, which has an expiry and its machines' lives. Those change with
//! time, so the first call stores them as its *terms*, in a log that is named after the request. Every
//! repeat makes the same text from them, and the token's own log then decides which call records it.
//!
//! The request's log has only tombstones, so it has no row and no intent record. Once its token has ended,
//! a repeat adds new terms and gets another token. An id is thus never used twice.

use roost_fence::log::{Fenced, Log};
use roost_fence::record::{Record, State, TokenTerms, Tombstone};
use roost_store::Class;
use roost_types::{Epoch, LogName, Name, Result};

use super::Node;
use super::tokens::TokenInfo;

impl Node {
    /// Records a token for `machines` that is good for `life_ms`, and returns it with its text.
    ///
    /// Calls that name the same `request` get the same token for as long as that stands. So their `mint`
    /// must make the same text from the same terms, and another from others.
    pub async fn make_token(
        &self,
        request: Option<&Name>,
        machines: &[Name],
        life_ms: u64,
        mint: impl Fn(&TokenTerms) -> Result<(TokenInfo, String)>,
    ) -> Result<(TokenInfo, String)> {
        let claims = |terms: TokenTerms| machines.iter().cloned().zip(terms.lives).collect();
        let Some(request) = request else {
            let terms = self.new_terms(machines, life_ms).await?;
            let made = mint(&terms)?;
            return self.create_token(made.0.clone(), claims(terms)).await.map(|()| made);
        };
        let log = &self.host.fence.log(LogName::token(request));
        log.retry_claim(|| async {
            let last = self.in_time(log.tail(Class::Waiting)).await?.map(|tail| tail.record);
            if let Some(terms) = last.as_ref().and_then(terms_in) {
                let made = mint(terms)?;
                match self.fate_of(&made.0).await? {
                    Fate::Stands => return Ok(Ok(made)),
                    Fate::Unrecorded => {
                        let recorded =
                            self.record_token(made.0.clone(), claims(terms.clone())).await?;
                        return Ok(recorded.map(|()| made));
                    }
                    Fate::Ended => {}
                }
            }
            let terms = self.new_terms(machines, life_ms).await?;
            let made = mint(&terms)?;
            if let Err(fenced) =
                self.see_through(store_terms(log.clone(), last, terms.clone())).await?
            {
                return Ok(Err(fenced));
            }
            Ok(self.record_token(made.0.clone(), claims(terms)).await?.map(|()| made))
        })
        .await
    }

    async fn new_terms(&self, machines: &[Name], life_ms: u64) -> Result<TokenTerms> {
        self.check_room_for_token()?;
        let lives = self.lives(machines, self.deadline()).await?;
        let salt = u128::from(self.env().random()) << 64 | u128::from(self.env().random());
        Ok(TokenTerms { salt, expires_unix_ms: self.unix_time_ms() + life_ms, lives })
    }

    async fn fate_of(&self, token: &TokenInfo) -> Result<Fate> {
        if token.expires_unix_ms <= self.unix_time_ms() {
            return Ok(Fate::Ended);
        }
        let log = self.host.fence.log(LogName::token(&token.id));
        let Some(tail) = self.in_time(log.tail(Class::Waiting)).await? else {
            return Ok(Fate::Unrecorded);
        };
        self.host.replica.observe(log.name(), &tail.record);
        if tail.record.birth().is_none() {
            return Ok(Fate::Ended);
        }
        // A delete of the project that began before the birth may have missed the token.
        if let Some(project) = token.id.project() {
            self.open_project(&project).await?;
        }
        Ok(Fate::Stands)
    }
}

/// What has become of the token that some terms give.
enum Fate {
    /// The call that stored them is still at work, or was cut short.
    Unrecorded,
    Stands,
    /// It has expired or been revoked, or its birth took so long that it was made impossible.
    Ended,
}

fn terms_in(record: &Record) -> Option<&TokenTerms> {
    let State::Tombstone(tombstone) = &record.state else { return None };
    tombstone.token_terms.as_deref()
}

async fn store_terms(
    log: Log,
    last: Option<Record>,
    terms: TokenTerms,
) -> Result<Result<(), Fenced>> {
    let state =
        State::Tombstone(Tombstone { token_terms: Some(terms.into()), ..Tombstone::default() });
    Ok(log.claim(last.as_ref(), Epoch::default(), state, Class::Waiting).await.map(drop))
}
