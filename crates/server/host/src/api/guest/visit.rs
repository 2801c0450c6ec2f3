//! Carries one call's requests to its machine's agent, and keeps them to one history of that machine.

use std::sync::Arc;

use anyhow::anyhow;
use async_trait::async_trait;
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Extensions, HeaderMap, Request, Response};
use http_body::Body as _;
use hyper::body::Incoming;
use parking_lot::Mutex;
use roost_agent::protocol::{MAX_MESSAGE_BYTES, STREAM_TYPE};
use roost_agent_client::{InDoubt, Transport};
use roost_node::{FairLimit, Portion, REQUEST_DEADLINE, Target};
use roost_types::{Code, Env, Epoch, Result};

use crate::api::extract::{ArrivedAt, MAX_BODY_BYTES, MachineCall};
use crate::api::{Api, OwnHost};
use crate::body::{Body, whole};
use crate::error::starting;
use crate::ingress::agent::IF_EPOCH;

/// Every request after the first carries the epoch that answered that. If the machine has only moved since,
/// the request is sent again. If it may have gone back, a process id or an offset may mean something else.
pub struct Visit {
    pub call: MachineCall,
    pub env: Env,
    own_host: Arc<dyn OwnHost>,
    room: Arc<FairLimit<u64>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The first request's deadline counts from this.
    arrived: Option<ArrivedAt>,
    epoch: Option<Epoch>,
    /// The owner's headers on the first answer, unless there has been none.
    vouched: Option<HeaderMap>,
    /// The room for the last large answer that is read whole.
    portion: Option<Portion<u64>>,
}

#[roost_types::boxed]
impl Visit {
    pub fn new(api: &Api, call: MachineCall, extensions: &Extensions) -> Result<Self> {
        let (arrived, epoch) = (extensions.get().copied(), call.target().if_epoch);
        Ok(Self {
            call,
            env: api.env.clone(),
            own_host: api.own_host.get().ok_or_else(starting)?.clone(),
            room: api.calls.answers.clone(),
            state: State { arrived, epoch, ..State::default() }.into(),
        })
    }

    /// The headers that say where the call was carried out, and what it has waited for.
    pub fn vouched(&self) -> HeaderMap {
        let state = self.state.lock();
        let mut headers = state.vouched.clone().unwrap_or_default();
        headers.extend(state.epoch.map(|it| (crate::ingress::EPOCH, it.0.into())));
        headers
    }

    /// Room in this host's memory for `bytes` of what the guest has sent.
    pub fn room_for(&self, bytes: usize) -> Result<Portion<u64>> {
        let full = || Code::Overloaded.because("this host has too many large answers under way");
        self.room.acquire(self.call.payer(), bytes).ok_or_else(full)
    }

    /// Sends a request to the agent once.
    pub async fn send_once(
        &self,
        mut request: Request<Body>,
    ) -> anyhow::Result<Response<Incoming>> {
        {
            let mut state = self.state.lock();
            request.headers_mut().extend(state.epoch.map(|it| (IF_EPOCH, it.0.into())));
            state.arrived.take().map(|it| request.extensions_mut().insert(it));
        }
        let answer = self.own_host.send(request).await?;
        if let Some(epoch) = epoch_of(&answer) {
            let names = ["roost-host", "roost-wake", "server-timing"];
            let own = answer.headers().iter().filter(|(name, _)| names.contains(&name.as_str()));
            let mut state = self.state.lock();
            state.epoch.get_or_insert(epoch);
            state
                .vouched
                .get_or_insert_with(|| own.map(|it| (it.0.clone(), it.1.clone())).collect());
        }
        Ok(answer)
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
        // An owner of format 6 answers whatever the epoch.
        if let Some(before) = before.filter(|it| is_refused || epoch_of(&answer) > Some(*it)) {
            self.follow_move(before).await?;
            if is_refused && self.state.lock().epoch > Some(before) {
                return self.send(request).await;
            }
        }
        let is_message = request.method() == "POST"
            && request.headers().get(CONTENT_TYPE).is_some_and(|it| it != STREAM_TYPE);
        let bytes = answer.body().size_hint().upper().map_or(usize::MAX, |it| it as usize);
        if is_message && bytes > MAX_BODY_BYTES {
            // It is kept as it came, as it is parsed, and as it is passed on.
            self.state.lock().portion = Some(self.room_for(3 * bytes.min(MAX_MESSAGE_BYTES))?);
        }
        Ok(answer)
    }
}

fn epoch_of(answer: &Response<Incoming>) -> Option<Epoch> {
    answer.headers().get(crate::ingress::EPOCH)?.to_str().ok()?.parse().ok().map(Epoch)
}
