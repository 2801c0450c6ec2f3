//! The lines of commands and file calls that go to a machine's agent or to its code interpreter.

use std::net::IpAddr;
use std::sync::Arc;

use http::{Request, Response};
use roost_types::{Name, TraceId};

use super::Line;
use crate::auth::Tokens;
use crate::ingress::{Admission, TOKEN, agent};

/// Writes its line when it is dropped, if the call was let in. So a client that hangs up leaves one too.
pub struct GuestCall {
    line: Line,
    who: String,
    project: Option<Name>,
    admission: Arc<Admission>,
}

impl GuestCall {
    /// None unless `request` runs a command or touches a file.
    pub fn begin<B>(
        tokens: &Tokens,
        id: TraceId,
        (machine, port): (&Name, Option<u16>),
        request: &mut Request<B>,
        client: IpAddr,
    ) -> Option<Box<Self>> {
        agent::is_audited(port, request.uri().path()).then_some(())?;
        let token = request.headers().get(TOKEN).map(|it| it.as_bytes());
        let on_record = tokens.source_of(token).and_then(|it| it.ids.into_iter().next());
        let who = match (&on_record, token) {
            (Some(id), _) => id.to_string(),
            (None, Some(token)) if tokens.is_operators(token) => "operator".into(),
            (None, Some(_)) => "access-token".into(),
            (None, None) => "anonymous".into(),
        };
        let mut line = Line::of(request, Some(id), Some(client));
        (line.machine, line.outcome) = (Some(machine.clone()), "abandoned".into());
        let (admission, project) =
            (Arc::<Admission>::default(), on_record.and_then(|it| it.project()));
        request.extensions_mut().insert(admission.clone());
        Some(Box::new(Self { line, who, project, admission }))
    }

    pub fn end<B>(mut self, response: &Response<B>) {
        self.line.note_answer(response);
    }
}

impl Drop for GuestCall {
    fn drop(&mut self) {
        if self.admission.is_granted() {
            self.line.write(&self.who, self.project.as_ref());
        }
    }
}
