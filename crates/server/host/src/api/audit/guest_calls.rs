//! The lines of commands and file calls that go to a machine's agent or to its code interpreter.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use http::{Request, Response};
use parking_lot::Mutex;
use roost_types::{Name, TraceId};

use super::Line;
use crate::auth::Verified;
use crate::ingress::agent;

/// Writes its line when it is dropped, if a token let the call in. So a client that hangs up leaves one too, and a
/// stranger at a public port leaves none.
pub struct GuestCall {
    line: Mutex<Line>,
    caller: OnceLock<Verified>,
}

impl GuestCall {
    /// None unless `request` runs a command or touches a file. Otherwise it is in the request's extensions too.
    pub fn begin<B>(
        id: TraceId,
        (machine, port): (&Name, Option<u16>),
        request: &mut Request<B>,
        client: IpAddr,
    ) -> Option<Arc<Self>> {
        agent::is_audited(port, request.uri().path()).then_some(())?;
        let line =
            Line { machine: Some(machine.clone()), ..Line::of(request, Some(id), Some(client)) };
        let call = Arc::new(Self { line: line.into(), caller: OnceLock::new() });
        request.extensions_mut().insert(call.clone());
        Some(call)
    }

    /// Notes that the call is about to be sent to its machine, with the token of `caller`.
    pub fn admit(&self, caller: &Verified) {
        self.line.lock().write_intent(self.caller.get_or_init(|| caller.clone()));
    }

    pub fn end<B>(&self, response: &Response<B>) {
        self.line.lock().note_answer(response);
    }
}

impl Drop for GuestCall {
    fn drop(&mut self) {
        self.caller.get().inspect(|caller| self.line.lock().write_for(caller));
    }
}
