//! Commands and files in a Linux machine.
//!
//! Each call is made of requests to the machine's agent, by [`roost_agent_client`]. This host sends those to
//! itself with the caller's token, so they are routed, limited and checked like any other client's. No host
//! remembers anything of a command: its output, its timeout and its idempotency key are in the guest.

mod backlog;
pub mod exec;
pub mod files;
mod output;
pub mod processes;
mod visit;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Query};
use axum::response::{IntoResponse, Response};
use http::request::Parts;
use http::{Extensions, header::ACCEPT};
use roost_agent::protocol::Code as AgentCode;
use roost_agent_client::{Agent, Client, Refusal, code_of, is_in_doubt};
use roost_types::{Code, Drivers, Error};
use serde::de::DeserializeOwned;

use self::visit::Visit;
use super::extract::{MachineCall, Refused, Reply, bad, bearer};
use super::{Api, CallRoom, audit};

/// A call on the guest of the machine that its path names.
pub struct GuestCall {
    visit: Arc<Visit>,
    token: String,
    wants_events: bool,
    is_change: bool,
    extensions: Extensions,
}

impl FromRequestParts<Arc<Api>> for GuestCall {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Reply<Self> {
        let call = MachineCall::from_request_parts(parts, api).await?;
        let accepted = parts.headers.get_all(ACCEPT).into_iter().filter_map(|it| it.to_str().ok());
        Ok(Self {
            visit: Visit::new(api, call)?.into(),
            token: String::from_utf8_lossy(bearer(&parts.headers).unwrap_or_default()).into(),
            wants_events: { accepted }.any(|it| it.contains("text/event-stream")),
            is_change: !parts.method.is_safe(),
            extensions: parts.extensions.clone(),
        })
    }
}

#[roost_types::boxed]
impl GuestCall {
    /// The machine's agent, which is to act as `user`. A request that it refuses is not repeated, since the
    /// caller is owed an answer in time.
    pub async fn agent(&self, user: Option<String>) -> Reply<Agent> {
        if user.as_ref().is_some_and(|it| it.is_empty() || it.contains(':')) {
            return Err(bad("user must be an account's name"));
        }
        let (node, target) = (&self.visit.call.node, self.visit.call.target());
        // An owner of format 7 looks at no life but a token's.
        let must_check_life =
            self.visit.call.conditions().life.is_some() && !self.visit.env.formats().has_v8();
        if (must_check_life || !node.shows_linux_machine(target))
            && node.machine(target).await?.settings.needs() == Drivers::NONE
        {
            let why = format!("{} is a probe, which has no commands or files", target.name);
            return Err(Code::Unprocessable.because(why).into());
        }
        audit::note_intent(&self.extensions);
        let (transport, token) = (self.visit.clone(), self.token.clone());
        let client = Client { transport, token, retry_timeout: Duration::ZERO };
        Ok(Agent { client, machine: target.name.clone(), user })
    }

    /// Does `work`, unless the client hangs up first.
    async fn attend<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> Reply<T> {
        let work = async { work.await.map_err(|error| error_of(&error, self.is_change)) };
        Ok(CallRoom::while_attended(&self.extensions, work).await?)
    }

    /// Adds what the machine's owner has vouched for, such as its epoch.
    fn answer(&self, answer: impl IntoResponse) -> Response {
        (self.visit.vouched(), answer).into_response()
    }
}

/// The parameters in a call's query.
pub struct InQuery<T>(T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for InQuery<T> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        // `Query` would replace such bytes, and a path would then name another file.
        let query = percent_encoding::percent_decode_str(parts.uri.query().unwrap_or_default());
        query.decode_utf8().map_err(|_| bad("the query must be UTF-8"))?;
        Query::try_from_uri(&parts.uri).map(|Query(value)| Self(value)).map_err(bad)
    }
}

/// The error of a request to an agent, in the API's terms. That of a change is in doubt, unless a host or the
/// agent says that it has had no effect.
fn error_of(error: &anyhow::Error, is_change: bool) -> Error {
    if is_change && is_in_doubt(error) {
        return Code::Interrupted.because(format!("{error:#}"));
    }
    if let Some(own) = error.downcast_ref::<Error>() {
        return own.clone();
    }
    if let Some(Refusal { code, message }) = error.downcast_ref() {
        use Code::*;
        let without_effect = [
            BadRequest,
            Unauthorized,
            Forbidden,
            NotFound,
            EpochMismatch,
            TooLarge,
            Unprocessable,
            FleetFull,
            Unavailable,
            Overloaded,
            Damaged,
            QuotaExceeded,
        ];
        let code = without_effect.into_iter().find(|it| it.as_str() == code);
        let message = message.trim_start_matches(crate::ingress::agent::NO_SANDBOX);
        return code.unwrap_or(Interrupted).because(message);
    }
    let code = match code_of(error).filter(|_| !is_in_doubt(error)) {
        Some(AgentCode::NotFound) => Code::NotFound,
        Some(AgentCode::ResourceExhausted) => Code::Overloaded,
        Some(AgentCode::Unavailable | AgentCode::DeadlineExceeded) | None => Code::Interrupted,
        Some(AgentCode::Internal | AgentCode::DataLoss) if is_change => Code::Interrupted,
        // The guest has refused, as for a full disk or a missing program, and would again.
        Some(_) => Code::Unprocessable,
    };
    code.because(format!("{error:#}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_has_failed_in_the_guest_is_in_doubt_unless_the_agent_has_refused_it() {
        let told =
            |code: AgentCode| [false, true].map(|it| error_of(&code.because("").into(), it).code);
        assert_eq!(told(AgentCode::Internal), [Code::Unprocessable, Code::Interrupted]);
        assert_eq!(told(AgentCode::StorageFull), [Code::Unprocessable; 2]);
        assert_eq!(told(AgentCode::FailedPrecondition), [Code::Unprocessable; 2]);
        let later_step =
            anyhow::Error::from(Code::Unavailable.because("")).context(roost_agent_client::InDoubt);
        assert_eq!(error_of(&later_step, true).code, Code::Interrupted);
    }
}
