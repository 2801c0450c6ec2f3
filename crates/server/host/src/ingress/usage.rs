//! The one request that a host makes of an agent by itself: for what the guest is using.

use futures::TryStreamExt;
use http::StatusCode;
use roost_node::Credential;
use roost_peer::{Content, Piece};
use roost_types::{Code, Instant, Life, Name, Result, TraceId};

use super::forward::{Framing, RequestHead};
use super::{Ingress, RoutedRequest, agent, headers};
use crate::tuning::MAX_USAGE_BYTES;

const REQUEST: &str = "GET /metrics HTTP/1.1\r\nhost: agent\r\n\r\n";

/// Whether this is that request, which neither wakes a machine nor keeps it awake.
pub fn is_asked_for(request: &RequestHead) -> bool {
    request.port == agent::PORT && request.bytes == REQUEST
}

impl Ingress {
    /// The status and the start of the agent's answer, which root in the guest may have made up.
    pub async fn ask_for_usage(
        &self,
        machine: &Name,
        life: Life,
        deadline: Instant,
    ) -> Result<(StatusCode, Vec<u8>)> {
        let head = RequestHead {
            id: TraceId(self.env.random()),
            machine: machine.clone(),
            port: agent::PORT,
            credential: Credential::For(life),
            bytes: REQUEST.into(),
            framing: Framing::Length(0),
            conditions: Default::default(),
        };
        let body = Content::Whole(Default::default()).into();
        let mut routed = RoutedRequest {
            ingress: self,
            head,
            body,
            client: None,
            is_safe: true,
            has_heard_host: false,
            deadline,
        };
        let failed =
            || Code::Unavailable.because(format!("the agent of {machine} does not answer"));
        let asking = async {
            let response = self.node.dispatch(machine, deadline, &mut routed).await?;
            let (status, _) =
                headers::read_response_head(&response.head.bytes).ok_or_else(failed)?;
            let (mut pieces, mut body) = match response.content {
                Content::Whole(body) => return Ok((status, body.into())),
                Content::Stream(pieces) => (pieces, Vec::new()),
            };
            while body.len() < MAX_USAGE_BYTES
                && let Some(Piece::Data(data)) = pieces.try_next().await.map_err(|_| failed())?
                && !data.is_empty()
            {
                body.extend_from_slice(&data);
            }
            Ok((status, body))
        };
        self.env.timeout_at(deadline, asking).await.map_err(|_| failed())?
    }
}
