//! Which of a guest's lanes a request takes. A server must not shut out the agent, nor one kind of the agent's calls another.

use roost_node::Lane;

use super::agent;
use super::forward::RequestHead;
use crate::tuning::MAX_INPUT_CONCURRENCY;

const AGENT: Lane = Lane::named("agent");
/// Input waits until its command reads it, so it must not shut out the signal that would end that.
const INPUT: Lane = Lane { name: "input", bound: MAX_INPUT_CONCURRENCY };
/// An upload waits for as long as its client likes.
const UPLOADS: Lane = Lane::named("uploads");
/// A command waits only briefly for its reader to come back, so that must not queue behind new commands.
const READERS: Lane = Lane::named("readers");

pub fn lane_of(request: &RequestHead) -> Lane {
    match request.port {
        agent::PORT if agent::is_input(request) => INPUT,
        agent::PORT if agent::is_upload(request) => UPLOADS,
        agent::PORT if agent::is_readers(request) => READERS,
        agent::PORT => AGENT,
        _ => Lane::SERVERS,
    }
}

#[cfg(test)]
mod tests {
    use roost_node::Credential;

    use super::super::forward::Framing;
    use super::*;

    #[test]
    fn calls_that_wait_for_commands_or_for_bodies_leave_room_for_those_that_end_them() {
        let lane = |line: &str| {
            lane_of(&RequestHead {
                id: roost_types::TraceId(0),
                machine: "vole".parse().unwrap(),
                port: agent::PORT,
                credential: Credential::Operator,
                bytes: format!("{line} HTTP/1.1\r\n\r\n").into(),
                framing: Framing::Chunked,
                conditions: Default::default(),
            })
        };
        let call = |name| lane(&format!("POST /process.Process/{name}"));
        assert!(call("SendInput").bound >= roost_agent::MAX_RUNNING);
        assert_eq!(["SendInput", "StreamInput", "CloseStdin"].map(call), [INPUT; 3]);
        assert_eq!(["POST /files", "POST /files?path=a"].map(lane), [UPLOADS; 2]);
        assert_eq!(["Start", "SendSignal"].map(call), [AGENT; 2]);
        assert_eq!(["Connect", "Acknowledge"].map(call), [READERS; 2]);
        assert_eq!(lane("GET /files?path=a"), AGENT);
        let lanes =
            std::collections::BTreeSet::from([AGENT, INPUT, UPLOADS, READERS, Lane::SERVERS]);
        assert_eq!(lanes.len(), 5);
    }
}
