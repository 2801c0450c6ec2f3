//! The limits on the API calls that are under way. Each is shared out by project.
//!
//! A call goes on after its client has hung up, so cutting connections would not bound them. One
//! whose token is still being looked up has no room yet, and so ends when its client hangs up.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use http::{Extensions, Request};
use parking_lot::Mutex;
use roost_listener::request_bytes;
use roost_node::{FairLimit, Portion, Quota};
use roost_types::{Code, Env, Instant, Name, Result};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::account::{Charge, Payer, SharedRoom};
use super::extract::MAX_BODY_BYTES;
use crate::auth::{Caller, Verified};
use crate::tuning::{
    ANSWER_BYTES, LISTS, OPERATORS_CALL_BYTES, PROJECTS_ANSWER_BYTES, PROJECTS_CALL_BYTES,
    TENANTS_CALL_BYTES, UPLOADS,
};

/// Counts the bytes that each caller's calls may keep, and the calls that keep far more than they bring.
pub struct CallLimit {
    operator: FairLimit<u64>,
    tenants: SharedRoom,
    /// What calls on guests keep of their answers.
    pub answers: Arc<SharedRoom>,
    pub lists: Turns,
    pub uploads: Turns,
}

/// Calls of one kind, of which only so many run at once.
pub struct Turns {
    what: &'static str,
    operator: FairLimit<Option<Name>>,
    projects: FairLimit<Option<Name>>,
}

/// The room that one call needs, and that it has from when its caller is known.
#[derive(Default)]
pub struct CallRoom {
    /// What it is charged at once, unless it is part of a call that has paid.
    bytes: Option<usize>,
    /// How much of that is for its body.
    body_bytes: usize,
    caller: OnceLock<Verified>,
    charges: Mutex<Charge>,
    turn: OnceLock<Portion<Option<Name>>>,
    hung_up: CancellationToken,
    was_abandoned: AtomicBool,
}

/// How much of its body a call to `path` may keep in memory.
fn max_body_bytes(path: &str) -> usize {
    match path {
        super::mcp::PATH => roost_mcp::MAX_MESSAGE_BYTES,
        _ if path == "/v1/images" || path.starts_with("/v2/templates/") => {
            roost_image::MAX_RECIPE_BYTES
        }
        _ if path.ends_with("/exec") => super::guest::exec::MAX_EXEC_BYTES,
        _ => MAX_BODY_BYTES,
    }
}

impl CallRoom {
    /// Notes what `call` needs. The result must be kept until the call has ended.
    pub fn attach(call: &mut Request<impl http_body::Body>) -> Arc<Self> {
        // A longer body of no stated length is charged as it comes.
        let length = call.body().size_hint().upper().unwrap_or(MAX_BODY_BYTES as u64);
        let body_bytes = length.min(max_body_bytes(call.uri().path()) as u64) as usize;
        let bytes = Some(request_bytes(call) + body_bytes);
        Self { bytes, body_bytes, ..Self::default() }.attach_to(call)
    }

    /// The same, for a call that this host makes in order to carry out another.
    pub fn attach_paid_for<B>(call: &mut Request<B>) -> Arc<Self> {
        Self::default().attach_to(call)
    }

    fn attach_to<B>(self, call: &mut Request<B>) -> Arc<Self> {
        let room = Arc::new(self);
        call.extensions_mut().insert(room.clone());
        room
    }

    /// The call's client counts as waiting until this is dropped.
    pub fn attend(&self) -> DropGuard {
        self.hung_up.clone().drop_guard()
    }

    /// Whether any work was cut short because the client had hung up.
    pub fn was_abandoned(&self) -> bool {
        self.was_abandoned.load(Relaxed)
    }

    /// Waits for `work`, unless the client of `call` hangs up first. It may have had effect by then.
    pub async fn while_attended<T>(
        call: &Extensions,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(room) = call.get::<Arc<Self>>() else { return work.await };
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = room.hung_up.cancelled() => {
                room.was_abandoned.store(true, Relaxed);
                Err(Code::Interrupted.because("the client has hung up"))
            }
        }
    }
}

impl CallLimit {
    pub fn new() -> Self {
        Self {
            operator: FairLimit::new(OPERATORS_CALL_BYTES),
            tenants: SharedRoom::new(TENANTS_CALL_BYTES, PROJECTS_CALL_BYTES),
            answers: SharedRoom::new(ANSWER_BYTES, PROJECTS_ANSWER_BYTES).into(),
            lists: Turns::new("lists", LISTS),
            uploads: Turns::new("uploads", UPLOADS),
        }
    }

    /// Finds room for a call of `caller`, or refuses it at once.
    pub fn admit(&self, call: &Extensions, caller: &Verified) -> Result<()> {
        let Some(room) = call.get::<Arc<CallRoom>>() else { return Ok(()) };
        let Some(bytes) = room.bytes else { return Ok(()) };
        *room.charges.lock() = self.charge(caller, bytes)?;
        room.caller.get_or_init(|| caller.clone());
        Ok(())
    }

    /// Finds room for the body of a call that was admitted, as it grows from one length to another.
    pub fn admit_body(&self, call: &Extensions, from: usize, to: usize) -> Result<()> {
        let Some(room) = call.get::<Arc<CallRoom>>() else { return Ok(()) };
        let more = to.saturating_sub(from.max(room.body_bytes));
        if let Some(caller) = room.caller.get().filter(|_| more > 0) {
            room.charges.lock().extend(self.charge(caller, more)?);
        }
        Ok(())
    }

    fn charge(&self, caller: &Verified, bytes: usize) -> Result<Charge> {
        let payer = Payer::of(caller, None);
        let charge = match caller.caller() {
            Caller::Operator => {
                self.operator.acquire(payer.token, bytes).map(|it| vec![it]).ok_or("this token")
            }
            _ => self.tenants.charge(payer, bytes),
        };
        charge
            .map_err(|who| Code::Overloaded.because(format!("{who} has too many calls under way")))
    }
}

impl Turns {
    fn new(what: &'static str, quota: Quota) -> Self {
        Self { what, operator: FairLimit::new(quota), projects: FairLimit::new(quota) }
    }

    /// Waits for a turn of `project`, or of the operator, which lasts until `call` has ended. One that
    /// `is_patient` waits past its deadline for as long as it waits behind its own project's calls.
    pub async fn wait(
        &self,
        env: &Env,
        call: &Extensions,
        project: Option<Name>,
        deadline: Instant,
        is_patient: bool,
    ) -> Result<()> {
        let Some(room) = call.get::<Arc<CallRoom>>() else { return Ok(()) };
        let limit = if project.is_some() { &self.projects } else { &self.operator };
        let mut waiting = std::pin::pin!(limit.wait_for(project.clone(), 1));
        let mut turn = env.timeout_at(deadline, &mut waiting).await;
        while turn.is_err() && is_patient && limit.is_held_by(&project) {
            turn = env.timeout(roost_node::REQUEST_DEADLINE, &mut waiting).await;
        }
        let busy = |_| Code::Overloaded.because(format!("too many {} are under way", self.what));
        drop(room.turn.set(turn.map_err(busy)?));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_waits_past_its_deadline_behind_its_own_projects() {
        let env = Env::new(roost_types::TokioTimeRuntime::seeded(0));
        let turns = Turns::new("uploads", Quota { total: 1, each: 1, each_when_crowded: 1 });
        let upload = async |project: &str| {
            let mut call = Request::new(String::new());
            let _room = CallRoom::attach(&mut call);
            let deadline = env.now() + roost_node::REQUEST_DEADLINE;
            turns.wait(&env, call.extensions(), project.parse().ok(), deadline, true).await?;
            env.sleep(6 * roost_node::REQUEST_DEADLINE).await;
            Result::Ok(())
        };
        let outcomes = futures::future::join_all(["acme", "acme", "other"].map(upload)).await;
        assert_eq!(Vec::from_iter(outcomes.iter().map(Result::<()>::is_ok)), [true, true, false]);
    }

    #[test]
    fn a_recipe_is_charged_in_full() {
        for path in ["/v1/images", "/v2/templates/app/builds/1"] {
            let mut call = Request::post(path).body(" ".repeat(1 << 20)).unwrap();
            assert!(CallRoom::attach(&mut call).bytes > Some(1 << 20));
        }
    }
}
