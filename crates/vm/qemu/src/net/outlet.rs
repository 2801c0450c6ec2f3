//! One guest's way out: what its connections and look-ups share.

use std::fmt::Display;
use std::io;
use std::sync::Arc;

use roost_driver::{Console, Gate};
use roost_types::egress::Egress;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::lookups::{self, AddressBook, Question, Transport};
use super::names;
use super::policy::Policy;
use crate::tuning::{LINGER, RESOLVE_TIMEOUT};

pub const NOT_ALLOWED: &str = "the machine's egress rules do not allow it";
pub const OUT_OF_BOUNDS: &str = "its host lets no guest reach that address";

pub struct Outlet {
    pub policy: Arc<Policy>,
    pub gate: Arc<dyn Gate>,
    pub addresses: AddressBook,
    pub console: Console,
}

enum Allowed<'a> {
    WholeQuery,
    Only(&'a Question),
}

impl Outlet {
    pub fn new(policy: Arc<Policy>, gate: Arc<dyn Gate>, console: Console) -> Arc<Self> {
        Arc::new(Self { policy, gate, console, addresses: AddressBook::default() })
    }

    /// Counts a refusal, and tells the machine's user.
    pub fn note_refusal(&self, destination: impl Display, reason: impl Display) {
        metrics::counter!("roost_outbound_refused_total").increment(1);
        self.console.note_refusal(destination.to_string(), reason.to_string());
    }

    pub fn rules_with_headers(&self) -> Option<Arc<Egress>> {
        self.gate.rules().filter(|rules| !rules.headers.is_empty())
    }

    pub fn limits_lookups(&self) -> bool {
        self.gate.rules().is_some_and(|rules| !rules.allows_any_lookup())
    }

    /// The answer to a guest's query. If there is none in time, the guest asks again.
    pub async fn answer(&self, query: &[u8], transport: Transport) -> Option<Vec<u8>> {
        let answering = async {
            let question = Question::of(query);
            // Only what may leave waits for the gate, which takes it that the machine has been seen.
            if self.judge(question.as_ref()).is_none() {
                return Some(names::refusal(query));
            }
            self.gate.cleared().await.then_some(())?;
            Some(
                self.ask(query, question, transport).await.unwrap_or_else(|| names::refusal(query)),
            )
        };
        timeout(RESOLVE_TIMEOUT, answering).await.ok()?
    }

    /// What of a query may leave now, if anything.
    fn judge<'a>(&self, question: Option<&'a Question>) -> Option<Allowed<'a>> {
        match (self.gate.rules().filter(|rules| !rules.allows_any_lookup()), question) {
            // A machine that has just left this host has no rules here.
            (None, _) => self.gate.is_allowed().then_some(Allowed::WholeQuery),
            (Some(rules), Some(question)) if rules.allows_domain(&question.name) => {
                Some(Allowed::Only(question))
            }
            (Some(_), _) => {
                let name = question.map_or("a malformed look-up", |it| it.name.as_str());
                self.note_refusal(name, NOT_ALLOWED);
                None
            }
        }
    }

    /// The rules may have changed while the query waited, so it is judged again.
    async fn ask(
        &self,
        query: &[u8],
        question: Option<Question>,
        by: Transport,
    ) -> Option<Vec<u8>> {
        let servers = &self.policy.name_servers;
        let answer = match self.judge(question.as_ref())? {
            Allowed::WholeQuery => lookups::forward(servers, query, by).await.ok()?,
            Allowed::Only(question) => {
                [&query[..2], &question.ask(servers, by).await?[2..]].concat()
            }
        };
        question.inspect(|it| self.addresses.learn(&it.name, &answer));
        Some(answer)
    }

    /// Answers the look-ups that a guest makes over TCP, until it has no more.
    pub async fn answer_all(
        &self,
        guest: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        while let Ok(Ok(query)) = timeout(LINGER, lookups::read_message(guest)).await {
            let answer = self.answer(&query, Transport::Tcp).await;
            lookups::write_message(guest, &answer.ok_or(io::ErrorKind::TimedOut)?).await?;
        }
        Ok(())
    }
}
