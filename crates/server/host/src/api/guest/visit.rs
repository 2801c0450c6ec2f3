//! Carries one call's requests to its machine's agent, and keeps them to one history of that machine.

use std::sync::Arc;

use anyhow::anyhow;
use async_trait::async_trait;
use bytes::Bytes;
use http::{HeaderMap, Request, Response};
use hyper::body::Incoming;
use parking_lot::Mutex;
use roost_agent_client::{InDoubt, Transport, charged_to};
use roost_node::{Conditions, REQUEST_DEADLINE, Target, time_to_refuse};
use roost_types::{Code, Env, Epoch, Result};

use crate::api::account::{Account, Charge, Payer};
use crate::api::extract::{ArrivedAt, MachineCall};
use crate::api::{Api, OwnHost};
use crate::body::{Body, whole};
use crate::error::starting;
use crate::ingress::{EPOCH, conditions};

/// Every request after the first carries the epoch that answered that. If the machine has only moved since,
/// the request is sent again. If it may have gone back, a process id or an offset may mean something else.
pub struct Visit {
    pub call: MachineCall,
    pub env: Env,
    own_host: Arc<dyn OwnHost>,
    account: Arc<Account>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    has_sent: bool,
    /// The epoch that the next request is for.
    epoch: Option<Epoch>,
    /// The latest epoch that has answered, and the owner's headers on its first answer.
    vouched: Option<(Epoch, HeaderMap)>,
}

#[roost_types::boxed]
impl Visit {
    pub fn new(api: &Api, call: MachineCall) -> Result<Self> {
        let payer = Payer::of(call.caller(), Some(call.target().name));
        Ok(Self {
            env: api.env.clone(),
            own_host: api.own_host.get().ok_or_else(starting)?.clone(),
            account: Account::open(&api.calls.answers, payer),
            state: State { epoch: call.conditions().epoch, ..State::default() }.into(),
            call,
        })
    }

    /// The headers that say where the call ended, and what it has waited for there.
    pub fn vouched(&self) -> HeaderMap {
        self.state.lock().vouched.clone().unwrap_or_default().1
    }

    /// Room in this host's memory for `bytes` of what the guest has sent.
    pub fn room_for(&self, bytes: usize) -> Result<Charge> {
        self.account.charge(bytes)
    }

    /// Sends a request to the agent once.
    pub async fn send_once(
        &self,
        mut request: Request<Body>,
    ) -> anyhow::Result<Response<Incoming>> {
        {
            let mut state = self.state.lock();
            let wanted = Conditions { epoch: state.epoch, ..self.call.conditions() };
            conditions::write(wanted, request.headers_mut());
            // The first request has the call's own deadline.
            if !std::mem::replace(&mut state.has_sent, true) {
                let latest = self.call.node.deadline() + time_to_refuse(&self.env);
                request.extensions_mut().insert(ArrivedAt(latest - REQUEST_DEADLINE));
            }
        }
        let answer = self.own_host.send(request).await?;
        if let Some(epoch) = epoch_of(&answer) {
            let names = ["roost-epoch", "roost-host", "roost-wake", "server-timing"];
            let own = answer.headers().iter().filter(|(name, _)| names.contains(&name.as_str()));
            let mut state = self.state.lock();
            state.epoch.get_or_insert(epoch);
            if state.vouched.as_ref().is_none_or(|(latest, _)| *latest < epoch) {
                state.vouched = Some((epoch, own.map(|it| (it.0.clone(), it.1.clone())).collect()));
            }
        }
        Ok(charged_to(self.account.clone(), answer))
    }

    /// Fails unless the machine has left the epoch `from` by moves alone.
    async fn follow_move(&self, from: Epoch) -> anyhow::Result<()> {
        let node = self.call.node.for_call(self.env.now() + REQUEST_DEADLINE);
        let looking = async {
            let machine = node.machine(Target { if_epoch: None, ..self.call.target() }).await?;
            Result::<_>::Ok((
                machine.epoch,
                node.moved_to(&machine, from, self.call.payer()).await?,
            ))
        };
        match looking.await {
            Ok((epoch, reached)) if reached >= epoch => self.state.lock().epoch = Some(reached),
            Ok((epoch, _)) => {
                let why =
                    format!("the machine may have gone back to saved state, in epoch {epoch}");
                return Err(Code::Interrupted.because(why).into());
            }
            Err(error) if error.code.is_retryable() => return Err(anyhow!(error).context(InDoubt)),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}

#[async_trait]
impl Transport for Visit {
    async fn send(&self, request: Request<Bytes>) -> anyhow::Result<Response<Incoming>> {
        if request.uri().path().starts_with("/v1/") {
            return self.own_host.send(request.map(whole)).await;
        }
        let before = {
            let state = self.state.lock();
            state.epoch.filter(|_| state.vouched.is_some())
        };
        let answer = self.send_once(request.clone().map(whole)).await?;
        let is_refused = answer
            .headers()
            .get("roost-error")
            .is_some_and(|it| it == Code::EpochMismatch.as_str());
        if let Some(before) = before.filter(|_| is_refused) {
            self.follow_move(before).await?;
            if self.state.lock().epoch > Some(before) {
                return self.send(request).await;
            }
        }
        Ok(answer)
    }
}

fn epoch_of(answer: &Response<Incoming>) -> Option<Epoch> {
    answer.headers().get(EPOCH)?.to_str().ok()?.parse().ok().map(Epoch)
}
