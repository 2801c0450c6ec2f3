//! Carries out the calls that are meant for this host, whether a peer made them or this host did.

use std::sync::Arc;

use bytes::Bytes;
use roost_fence::wakes::Wake;
use roost_types::{Code, FleetFormat, Incarnation, IncarnationId, Instant, Name};

use crate::calls::{Answer, Call, Priority, Request, Response, Route, RouteError};
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::tuning::routing::NETWORK_DELAY;

/// Answers a call from another host.
pub(crate) async fn answer(
    local: &Arc<LocalIncarnation>,
    request: &[u8],
    deadline: Instant,
) -> Bytes {
    let outcome = match Request::VERSIONS.decode(request, local.env.formats()) {
        Ok(request @ Request { trace: Some(id), .. }) => {
            let (machine, relays) = (request.call.machine().cloned(), request.pass_on_to.is_some());
            let outcome = id.follow(answer_for_client(local, request, deadline)).await;
            let (machine, error) = (machine.as_ref().map(Name::as_str), outcome.as_ref().err());
            tracing::debug!(request = %id, machine, relays, ?error, "answered another host");
            outcome
        }
        Ok(request) => execute_or_relay(local, request, deadline).await,
        Err(error) => Err(RouteError::Failed(Code::Unavailable.because(error))),
    };
    // No host holds a required field until every host with a lease reads it.
    let response = Response::VERSIONS.encode(&Response(outcome), FleetFormat::NEWEST);
    response.expect("the newest format holds any field").into()
}

/// A call that waits keeps one of the peer port's permits. Each host limits its own callers, but a
/// caller may come through all of them.
async fn answer_for_client(
    local: &Arc<LocalIncarnation>,
    request: Request,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    let priority = match &request.call {
        Call::Command { command, .. } => command.priority(),
        Call::Forced { command, force, .. } => command.priority_with(*force),
        _ => Priority::Ordinary,
    };
    let admit = |name: &Name| {
        let full = || Code::Overloaded.because(format!("too many calls are waiting for {name}"));
        local.host.forwarded_calls.acquire((name.clone(), priority), 1).ok_or_else(full)
    };
    let _portion = request.call.machine().map(admit).transpose().map_err(RouteError::Failed)?;
    execute_or_relay(local, request, deadline).await
}

async fn execute_or_relay(
    local: &Arc<LocalIncarnation>,
    Request { to, pass_on_to, call, .. }: Request,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    match pass_on_to {
        Some(owner) => {
            local.peers.call(Route { owner, via: None, incarnation: to }, call, deadline).await
        }
        None if to == local.id() => execute(local, call, deadline - NETWORK_DELAY).await,
        None => Err(RouteError::Moved(None)),
    }
}

/// Makes a call on `host`, which may be this one.
pub(crate) async fn call_on(
    local: &Arc<LocalIncarnation>,
    host: &Incarnation,
    call: Call,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    if host.id == local.id() {
        execute(local, call, deadline).await
    } else {
        local.detector.call(host, call, deadline).await
    }
}

/// Carries out a call on this host.
#[roost_types::boxed]
pub(crate) async fn execute(
    local: &Arc<LocalIncarnation>,
    call: Call,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    let (force, project) = (call.force(), call.project());
    let console = |name, life| {
        let console = local.machines.console(&name, life).filter(|_| local.lease.is_live());
        console.ok_or(RouteError::Moved(None))
    };
    match call {
        Call::Command { attempt: Some(attempt), .. }
        | Call::Forced { attempt: Some(attempt), .. }
            if local.attempts.is_overtaken(attempt, local.env.now()) =>
        {
            Err(RouteError::Moved(None))
        }
        Call::Command { name, command, if_epoch, life, attempt }
        | Call::Forced { name, command, if_epoch, life, attempt, .. } => {
            let last = attempt.and_then(|attempt| attempt.last_epoch);
            let call = attempt.map(|attempt| attempt.call);
            let preconditions = Preconditions { only: if_epoch, last, life, project, call, force };
            local.machines.send_command(&name, command, preconditions, deadline).await
        }
        Call::Status { name } => status(local, &name, deadline).await,
        Call::Console { name, life } => console(name, life).map(|it| Answer::Console(it.read())),
        Call::ConsoleLines { name, life } => {
            console(name, life).map(|it| Answer::ConsoleLines(it.dated_lines()))
        }
        Call::Refusals { name, life } => {
            console(name, life).map(|it| Answer::Refusals(it.refusals()))
        }
        Call::Usage { name, life } => {
            let usage = local.machines.usage(&name, life).filter(|_| local.lease.is_live());
            usage.map(Answer::Usage).ok_or(RouteError::Moved(None))
        }
        Call::Drain(draining) => Ok(drain(local, draining)),
        Call::SecretChanged(hash) => {
            local.host.note_secret_change(hash);
            Ok(Answer::Done)
        }
        Call::Cancelled(call) => Ok(local.host.cancels.note(call, local.env.now())),
        Call::Vacancy => Ok(Answer::Vacancy(local.machines.vacancy())),
        Call::FreeSlots => Ok(Answer::FreeSlots(local.machines.free_slots())),
        Call::ReadPack(read) => Ok(local.host.homes.answer(&read).await),
        Call::Borrow { name, wants_all } => {
            Ok(local.machines.prepare_for(&name, wants_all, deadline).await)
        }
        Call::Lend(hashes) => Ok(Answer::Pack(Some(local.host.parts.chunks.lend(hashes).await))),
        Call::FetchAhead { .. } => Ok(Answer::Done),
        Call::CheckShare { origin, image } => {
            Ok(local.host.homes.shares.answer(&local.fence, &origin, image).await)
        }
        Call::Zones => Ok(Answer::Zones(crate::zones::room(local.gossip()))),
        Call::Events(filter, span) => {
            Ok(Answer::Events(local.host.events.answer(&local.host.parts.env, &filter, span).await))
        }
        Call::ReadWebhooks(project) => {
            local.host.deliveries.read_webhooks(project).await;
            Ok(Answer::Done)
        }
        Call::WebhookBacklog(project, name) => {
            Ok(Answer::Backlog(local.host.deliveries.backlog(&project, &name)))
        }
        Call::ReadTokens(project) => {
            let read = Box::pin(local.replica.read_tokens_of(&project, deadline)).await;
            read.map(|()| Answer::Done).map_err(RouteError::Failed)
        }
        Call::Absences => Ok(Answer::Absences(local.host.absences.all())),
        Call::Woken(owner, wake) => Ok(note_wake(local, owner, wake)),
        Call::ReadSuperseded(wanted) => local.machines.shelf.read(&wanted),
        Call::Ping => Ok(Answer::Pong(local.lease.is_live())),
    }
}

fn note_wake(local: &LocalIncarnation, owner: IncarnationId, wake: Wake) -> Answer {
    local.fence.wakes().note(owner, wake);
    Answer::Done
}

fn drain(local: &LocalIncarnation, draining: bool) -> Answer {
    local.machines.set_draining(draining);
    local.machines.advertise();
    Answer::Done
}

async fn status(
    local: &LocalIncarnation,
    name: &Name,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    local.machines.await_arrival(name, deadline).await;
    // A machine that is yet to be claimed again is neither certainly here nor elsewhere.
    let report = local.machines.report(name);
    if report.is_none() && local.machines.is_unclaimed(name) {
        return Err(RouteError::Moved(None));
    }
    let answer = match report {
        Some(report) => Answer::Report(Box::new(report)),
        // Its tombstone is on its way.
        None if local.machines.is_stopping(name) => Answer::Working,
        None => Answer::NotHere,
    };
    local.lease.is_live().then_some(answer).ok_or(RouteError::Moved(None))
}
