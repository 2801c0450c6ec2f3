//! One guest's name look-ups, and the addresses that the host has seen them give.
//!
//! An address counts as a domain's only if the host's own name servers have said so.

use std::collections::HashMap;
use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use roost_driver::panics::contain;
use roost_types::egress::{Domain, Egress};
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, QTYPE, TYPE};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use super::names::NameServers;
use crate::tuning::{
    ADDRESS_LIFETIME, LOOKUP_AGAIN_AFTER, LOOKUPS_AT_ONCE, MAX_KNOWN_ADDRESSES, RESOLVE_TIMEOUT,
};

/// One question fits in half of this. A longer query could only make the parser work.
const MAX_QUERY_BYTES: usize = 1024;

/// How a query reaches a name server.
#[derive(Clone, Copy)]
pub enum Transport {
    Udp,
    Tcp,
}

/// All that is taken from a query of a guest whose look-ups are limited.
pub struct Question {
    pub name: Domain,
    kind: QTYPE,
}

impl Question {
    pub fn of(query: &[u8]) -> Option<Self> {
        let packet = Some(query).filter(|it| it.len() <= MAX_QUERY_BYTES).and_then(parse)?;
        let [question] = &packet.questions[..] else { return None };
        let name = contain(|| question.qname.to_string()).ok()?;
        Some(Self { name: Domain::exact(&name)?, kind: question.qtype })
    }

    /// Asks in a query of the host's own, so that no other byte of the guest's leaves.
    pub async fn ask(&self, servers: &NameServers, transport: Transport) -> Option<Vec<u8>> {
        let (mut query, name) =
            (Packet::new_query(rand::random()), Name::new_unchecked(self.name.as_str()));
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        query.questions.push(simple_dns::Question::new(name, self.kind, CLASS::IN.into(), false));
        let query = query.build_bytes_vec().ok()?;
        let answer = forward(servers, &query, transport).await.ok()?;
        answer.starts_with(&query[..2]).then_some(answer)
    }
}

fn parse(message: &[u8]) -> Option<Packet<'_>> {
    contain(|| Packet::parse(message)).ok()?.ok()
}

/// Sends `query` as it is, and gives the answer.
pub async fn forward(servers: &NameServers, query: &[u8], by: Transport) -> io::Result<Vec<u8>> {
    let Transport::Tcp = by else { return Ok(servers.ask(query).await) };
    let mut server = servers.connect().await?;
    write_message(&mut server, query).await?;
    read_message(&mut server).await
}

/// Reads one message of DNS over TCP.
pub async fn read_message(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut message = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut message).await.map(|_| message)
}

pub async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &[u8],
) -> io::Result<()> {
    stream.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).await
}

/// A name, an address that it has had, and for how many more seconds of the guest's running that counts.
pub type SavedAddress = (Domain, Ipv4Addr, u32);

#[derive(Default)]
struct Known {
    good_until: HashMap<(Ipv4Addr, Domain), Instant>,
    /// Set while the guest's clock stands still.
    stopped_at: Option<Instant>,
}

impl Known {
    fn now(&self) -> Instant {
        self.stopped_at.unwrap_or_else(Instant::now)
    }
}

/// Which names have lately had which addresses. That allows nothing by itself: each connection is judged by
/// the rules that its machine has then.
///
/// The guest keeps an answer by its own clock, which stands still in a pause or a sleep. So does this,
/// and it is saved with the guest.
#[derive(Default)]
pub struct AddressBook {
    known: Mutex<Known>,
    /// The rules whose domains were last looked up all together, and when that ended.
    last_survey: tokio::sync::Mutex<Option<(Egress, Instant)>>,
}

impl AddressBook {
    /// Follows the guest's clock as it stops or goes on.
    pub fn set_running(&self, is_running: bool) {
        let (known, now) = (&mut *self.known.lock(), Instant::now());
        if !is_running {
            known.stopped_at.get_or_insert(now);
        } else if let Some(stopped_at) = known.stopped_at.take() {
            known.good_until.values_mut().for_each(|until| *until += now - stopped_at);
        }
    }

    pub fn save(&self) -> Vec<SavedAddress> {
        let known = self.known.lock();
        let save = |((address, name), until): (&(Ipv4Addr, Domain), &Instant)| {
            let left = until.duration_since(known.now());
            (!left.is_zero()).then(|| (name.clone(), *address, left.as_secs_f64().ceil() as u32))
        };
        known.good_until.iter().filter_map(save).collect()
    }

    /// Takes what was saved with a guest that has yet to run again.
    pub fn load(&self, saved: Vec<SavedAddress>) {
        let now = Instant::now();
        let load = |(name, address, left_s): SavedAddress| {
            ((address, name), now + Duration::from_secs(left_s.into()))
        };
        let good_until = saved.into_iter().map(load).collect();
        *self.known.lock() = Known { good_until, stopped_at: Some(now) };
    }

    /// Notes the addresses in a name server's `answer` for `name`, which may have come by way of aliases.
    pub fn learn(&self, name: &Domain, answer: &[u8]) {
        let mut known = self.known.lock();
        let (now, known) = (known.now(), &mut known.good_until);
        for record in parse(answer).iter().flat_map(|packet| &packet.answers) {
            let RData::A(found) = &record.rdata else { continue };
            if known.len() >= MAX_KNOWN_ADDRESSES {
                // What is forgotten too early is looked up again.
                known.retain(|_, until| *until > now && rand::random());
            }
            let lifetime = Duration::from_secs(record.ttl.into());
            let until = now + lifetime.clamp(ADDRESS_LIFETIME.start, ADDRESS_LIFETIME.end);
            known.insert((found.address.into(), name.clone()), until);
        }
    }

    pub fn names_of(&self, address: Ipv4Addr) -> Vec<Domain> {
        let known = self.known.lock();
        let now = known.now();
        let found =
            known.good_until.iter().filter(|((its, _), until)| *its == address && **until > now);
        found.map(|((_, name), _)| name.clone()).collect()
    }

    /// Looks `name` up, for a guest that has kept an address past its time.
    pub async fn look_up(&self, servers: &NameServers, name: Domain) {
        let question = Question { name, kind: TYPE::A.into() };
        let asking = async {
            let answer = question.ask(servers, Transport::Udp).await?;
            match parse(&answer)?.has_flags(PacketFlag::TRUNCATION) {
                true => question.ask(servers, Transport::Tcp).await,
                false => Some(answer),
            }
        };
        if let Ok(Some(answer)) = timeout(RESOLVE_TIMEOUT, asking).await {
            self.learn(&question.name, &answer);
        }
    }

    /// Looks up every domain that `rules` name exactly, unless that has just been done.
    pub async fn survey(&self, servers: &NameServers, rules: &Egress) {
        let mut last = self.last_survey.lock().await;
        if last.as_ref().is_none_or(|(of, at)| of != rules || at.elapsed() > LOOKUP_AGAIN_AFTER) {
            let names =
                Vec::from_iter(rules.allowed_domains().filter(|it| !it.is_wildcard()).cloned());
            let all = futures::stream::iter(names)
                .for_each_concurrent(LOOKUPS_AT_ONCE, |name| self.look_up(servers, name));
            let _ = timeout(RESOLVE_TIMEOUT, all).await;
            *last = Some((rules.clone(), Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_address_ages_only_while_its_guest_runs_in_this_process_or_the_next() {
        let (name, address) = (Domain::exact("api.test").unwrap(), Ipv4Addr::new(203, 0, 113, 2));
        let pass = |seconds| sleep(Duration::from_secs(seconds));
        let mut book = AddressBook::default();
        book.load(vec![(name.clone(), address, 60)]);
        for has_new_process in [false, true] {
            book.set_running(true);
            pass(25).await;
            book.set_running(false);
            pass(86_400).await;
            if has_new_process {
                let saved = std::mem::take(&mut book).save();
                book.load(saved);
            }
        }
        book.set_running(true);
        pass(9).await;
        assert_eq!(book.names_of(address), [name]);
        pass(1).await;
        assert!(book.names_of(address).is_empty() && book.save().is_empty());
    }
}
