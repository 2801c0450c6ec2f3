//! Holds one outbound connection to its machine's rules, for as long as it lasts.
//!
//! It is judged again whenever the rules change, or what it has [claimed](Claim). A connection that
//! no range allows needs a domain that is allowed, that has its address, and that is the one it names.

use std::io;
use std::net::SocketAddrV4;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use http::HeaderMap;
use parking_lot::Mutex;
use roost_driver::panics::contain;
use roost_types::egress::{Domain, Egress};
use roost_types::{Code, Error};

use super::claim::{Claim, ClaimReader};
use super::ethernet::NAME_SERVER;
use super::outlet::{NOT_ALLOWED, Outlet};

/// On these ports one address commonly serves many domains, so a connection has to name one.
const WEB_PORTS: [u16; 2] = [80, 443];

pub struct Clearance {
    pub outlet: Arc<Outlet>,
    pub to: SocketAddrV4,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// It reads even while there are no rules, so that later ones cut only what they must.
    reader: ClaimReader,
    /// The names that have had the address while the connection was open. It may outlast their answers.
    names: Vec<Domain>,
    /// What was last found to be in order.
    passed: Option<(Arc<Egress>, Claim)>,
    is_intercepted: bool,
    headers: Option<Box<SetHeaders>>,
}

/// Each header that the host has changed in a request to `name`, as the guest last gave it and as it was set.
#[derive(Clone)]
struct SetHeaders {
    name: Domain,
    /// Other rules begin the record afresh, which bounds it.
    rules: Option<Arc<Egress>>,
    given: HeaderMap,
    set: HeaderMap,
}

impl Clearance {
    pub fn new(outlet: Arc<Outlet>, to: SocketAddrV4) -> Self {
        let state = State { names: outlet.addresses.names_of(*to.ip()), ..State::default() };
        Self { outlet, to, state: state.into() }
    }

    /// Takes note of what the guest has sent next. No bytes are the end of its data.
    pub fn read(&self, bytes: &[u8]) -> io::Result<()> {
        contain(|| self.state.lock().reader.read(bytes))
    }

    pub fn claim(&self) -> Claim {
        self.state.lock().reader.claim.clone()
    }

    /// Whether only the name that it is yet to give could allow it. The names under a wildcard cannot
    /// be looked up ahead.
    pub fn awaits_a_name(&self) -> bool {
        self.outlet.gate.rules().is_some_and(|rules| {
            WEB_PORTS.contains(&self.to.port())
                && rules.allowed_domains().any(Domain::is_wildcard)
                && !rules.allows_address(*self.to.ip())
                && !self.is_address_of(|name| rules.allows_domain(name))
        })
    }

    /// Whether the guest's bytes are to be held back, since they may yet name a domain that has headers.
    pub fn awaits_a_hello(&self) -> bool {
        self.state.lock().reader.may_be_in_hello() && self.outlet.rules_with_headers().is_some()
    }

    /// The domain that the host is to stand in for, if any. Nothing may have been sent yet.
    pub fn begin_interception(&self) -> Option<Domain> {
        let Claim::Tls(name) = self.claim() else { return None };
        self.outlet.gate.rules()?.headers_for(&name)?;
        self.state.lock().is_intercepted = true;
        Some(name)
    }

    /// Waits until what has been read may leave the host, and fails if it never may.
    pub async fn cleared(&self) -> io::Result<()> {
        loop {
            self.check().await?;
            let mut gate = pin!(self.outlet.gate.cleared());
            let at_once = gate.as_mut().now_or_never();
            if !(if let Some(is_clear) = at_once { is_clear } else { gate.await }) {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            let headers = at_once.is_none().then(|| self.state.lock().headers.clone()).flatten();
            match headers {
                Some(headers) => Box::pin(self.judge_headers(&headers)).await?,
                None if self.unjudged().is_none() => return Ok(()),
                None => {}
            }
        }
    }

    /// The headers that a request to `name` is to leave with. They are set only once it could leave,
    /// because a host without a live lease is not told when a secret changes.
    pub async fn set_headers(&self, name: &Domain, given: &HeaderMap) -> Result<HeaderMap, Error> {
        if !self.outlet.gate.cleared().await {
            return Err(Code::Unavailable.because("this guest may no longer send anything"));
        }
        let set = self.fill(name, given.clone()).await?;
        let (rules, mut state) = (self.outlet.gate.rules(), self.state.lock());
        state.headers.take_if(|kept| kept.rules != rules);
        let (name, none) = (name.clone(), HeaderMap::new);
        let new = || Box::new(SetHeaders { name, rules, given: none(), set: none() });
        let kept = state.headers.get_or_insert_with(new);
        for (header, value) in
            set.iter().filter(|it| !given.get_all(it.0).iter().any(|v| v == it.1))
        {
            kept.set.insert(header, value.clone());
            match given.get(header) {
                Some(value) => kept.given.insert(header, value.clone()),
                None => kept.given.remove(header),
            };
        }
        Ok(set)
    }

    async fn fill(&self, name: &Domain, mut headers: HeaderMap) -> Result<HeaderMap, Error> {
        let Outlet { gate, policy, .. } = &*self.outlet;
        let (secrets, rules) = (policy.secrets().await, gate.rules().unwrap_or_default());
        secrets.set_headers(gate.project(), &rules, name, &mut headers).await.map(|()| headers)
    }

    /// Bytes that have waited may hold these headers, so this fails unless they would still be set.
    async fn judge_headers(&self, headers: &SetHeaders) -> io::Result<()> {
        let now = self.fill(&headers.name, headers.given.clone()).await;
        let now = now.map_err(|why| self.refuse(why))?;
        match headers.set.iter().all(|(header, value)| now.get(header) == Some(value)) {
            true => Ok(()),
            false => Err(self.refuse("its headers changed while it was held back")),
        }
    }

    /// Fails unless the machine may have this connection now.
    pub async fn check(&self) -> io::Result<()> {
        while let Some((rules, claim)) = self.unjudged() {
            Box::pin(self.judge(&rules, &claim)).await.map_err(|reason| self.refuse(reason))?;
            self.state.lock().passed = Some((rules, claim));
        }
        self.outlet.gate.is_allowed().then_some(()).ok_or(io::ErrorKind::PermissionDenied.into())
    }

    /// Like [`Self::check`] for an upload that has ended, which needs no machine on this host.
    pub async fn check_orphan(&self) -> io::Result<()> {
        let Some(rules) = self.outlet.gate.lasting_rules().await else { return Ok(()) };
        self.judge(&rules, &self.claim()).await.map_err(|reason| self.refuse(reason))
    }

    /// Notes why the connection is refused, and gives the error that ends it.
    pub fn refuse(&self, reason: impl std::fmt::Display) -> io::Error {
        let host = self.claim().name().map_or(self.to.ip().to_string(), Domain::to_string);
        self.outlet.note_refusal(format_args!("{host}:{}", self.to.port()), reason);
        io::ErrorKind::PermissionDenied.into()
    }

    fn unjudged(&self) -> Option<(Arc<Egress>, Claim)> {
        let (rules, state) = (self.outlet.gate.rules()?, self.state.lock());
        let claim = &state.reader.claim;
        let has_passed = state.passed.as_ref().is_some_and(|it| it.0 == rules && it.1 == *claim);
        (!has_passed).then(|| (rules, claim.clone()))
    }

    async fn judge(&self, rules: &Egress, claim: &Claim) -> Result<(), String> {
        let (addresses, servers) = (&self.outlet.addresses, &self.outlet.policy.name_servers);
        let require = |is_allowed: bool| is_allowed.then_some(()).ok_or(NOT_ALLOWED.to_owned());
        let is_intercepted = self.state.lock().is_intercepted;
        match claim {
            _ if self.to == NAME_SERVER => require(rules.allows_any_lookup()),
            Claim::Tls(name) if rules.headers_for(name).is_some() && !is_intercepted => {
                Err("it was opened before that domain had headers".into())
            }
            _ if rules.allows_address(*self.to.ip()) => Ok(()),
            _ if rules.allowed_domains().next().is_none() => require(false),
            Claim::Tls(name) | Claim::Http(name) => {
                require(rules.allows_domain(name))?;
                if !self.is_address_of(|it| it == name) {
                    addresses.look_up(servers, name.clone()).await;
                }
                require(self.is_address_of(|it| it == name))
                    .map_err(|_| format!("{} is not an address of that name", self.to.ip()))
            }
            Claim::Unclear(why) => Err((*why).into()),
            Claim::Nameless if WEB_PORTS.contains(&self.to.port()) => {
                Err("on this port it must name an allowed domain, by SNI or Host".into())
            }
            Claim::Nameless | Claim::NothingYet => {
                if !self.is_address_of(|it| rules.allows_domain(it)) {
                    addresses.survey(servers, rules).await;
                }
                require(self.is_address_of(|it| rules.allows_domain(it)))
            }
        }
    }

    fn is_address_of(&self, fits: impl Fn(&Domain) -> bool) -> bool {
        let names = &mut self.state.lock().names;
        if !names.iter().any(&fits) {
            names.extend(self.outlet.addresses.names_of(*self.to.ip()).into_iter().find(&fits));
        }
        names.iter().any(fits)
    }
}

#[cfg(test)]
mod tests;
