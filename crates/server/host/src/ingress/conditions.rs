//! How a request's [`Conditions`] get to its machine's owner, which checks them before it does anything.
//!
//! A host of format 7 knows only the header [`IF_EPOCH`], and looks at that after it has taken the machine over
//! and woken it. So until the format has risen, the host that a request enters has a part too.

use http::{HeaderMap, HeaderName};
use roost_node::{Conditions, Route, RouteError, RoutedCall};
use roost_types::{Code, Epoch, Life};

use super::forward::GuestResponse;
use super::{RoutedRequest, agent};

const IF_EPOCH: &str = "if-epoch";
const IF_LIFE: &str = "if-life";

/// Gives `conditions` to a request for an agent.
pub fn write(conditions: Conditions, headers: &mut HeaderMap) {
    let Conditions { epoch, life } = conditions;
    for (name, value) in [(IF_EPOCH, epoch), (IF_LIFE, life.map(|it| it.0))] {
        headers.extend(value.map(|it| (HeaderName::from_static(name), it.0.into())));
    }
}

/// Those of the request for `port` that has this `head`. No machine meets one that is not a number.
pub(super) fn read(port: Option<u16>, head: &[u8]) -> Conditions {
    let number_in = |name: &str| {
        let mut lines = head.split(|byte| *byte == b'\n').take_while(|_| port == agent::PORT);
        let value = lines.find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b": "))?;
        Some(Epoch(String::from_utf8_lossy(value.trim_ascii()).parse().unwrap_or(0)))
    };
    Conditions { epoch: number_in(IF_EPOCH), life: number_in(IF_LIFE).map(Life) }
}

impl RoutedRequest<'_> {
    /// The outcome of a request that names an epoch, if the host of `route` might act on it and then refuse it.
    /// This host refuses what it knows to be late, and makes a takeover itself.
    pub(super) async fn spare_from_older_host(
        &mut self,
        route: Route,
    ) -> Option<Result<GuestResponse, RouteError>> {
        let (named, conditions) = (self.head.conditions.epoch?, self.head.conditions);
        let (epoch, owner) = self.ingress.node.shown_claim(&self.head.machine)?;
        if epoch > named {
            return conditions.check_epoch(epoch).err().map(|refusal| Err(refusal.into()));
        }
        owner.filter(|it| *it != route.incarnation)?;
        let full =
            || Code::Unavailable.because("this host has no room for the machine; another may");
        Some(match self.here().await {
            Err(RouteError::Full) => Err(full().into()),
            outcome => outcome,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_for_an_agent_has_conditions_in_its_head_and_junk_meets_none() {
        let head = b"GET / HTTP/1.1\r\nif-epoch: 7\r\nx-if-life: 1\r\nif-life: junk\r\n\r\n";
        let expected = Conditions { epoch: Some(Epoch(7)), life: Some(Life(Epoch(0))) };
        assert_eq!([read(agent::PORT, head), read(None, head)], [expected, Conditions::default()]);
    }
}
