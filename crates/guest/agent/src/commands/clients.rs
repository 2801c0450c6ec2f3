//! What a command knows of each client that acknowledges its output, and is attached to it or was.
//!
//! Output is kept from the least offset that any of them has acknowledged. Input is a pipe with
//! several writers, which ends when the last of them has ended its own or is no longer waited for. But
//! some client must ask for that end, since a command cannot tell it from input that was cut short.

use std::collections::BTreeMap;

use tokio::time::Instant;

use crate::guessing::Reset;
use crate::protocol::process::Which;
use crate::tuning::{DELIVERY_TIME, MAX_ABSENT_CLIENTS, RETURN_TIMEOUT};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    /// The number that it chose.
    Own(u64),
    /// An older `roost exec` gives none. The one that started the command names that by its tag,
    ByTag,
    /// and all others by its process id, so those count as one.
    ByPid,
}

impl Name {
    pub fn of(client: Option<u64>, which: &Which) -> Self {
        match (client, which) {
            (Some(number), _) => Self::Own(number),
            (None, Which::Tag(_)) => Self::ByTag,
            (None, Which::Pid(_)) => Self::ByPid,
        }
    }
}

/// What a client says as it attaches.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub name: Name,
    pub is_starter: bool,
    /// Whether the command's input must stay open for it.
    pub has_input: bool,
    /// The client that it carries on for.
    pub replaces: Option<Predecessor>,
}

#[derive(Clone, Copy)]
pub enum Predecessor {
    Named(Name),
    /// The one that started the command, if that is away.
    Starter,
}

#[derive(Default)]
pub struct Clients {
    records: BTreeMap<Name, Client>,
    is_input_closed: bool,
}

struct Client {
    is_starter: bool,
    /// A stream that has broken may outlast the next one's start.
    streams: usize,
    /// When its last stream ended, or it has since acknowledged output that was still on its way.
    left_at: Instant,
    /// Whether it has said that it is going, or has been replaced.
    is_done: bool,
    /// Older clients count as one, so a stream that ends long after this is another's.
    said_leaving_at: Option<Instant>,
    acknowledged: u64,
    input: Giving,
    has_fed: bool,
    /// On which connection it was sent the command's end, and when.
    end: Option<(Reset, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Giving {
    /// It only looks.
    Nothing,
    /// It may have more input.
    Open,
    /// It has no more, and asks that the command be told so.
    Ended,
    /// The input was closed while it might have had more.
    CutOff,
}

impl Client {
    fn expected_until(&self) -> Option<Instant> {
        let until = self.left_at + RETURN_TIMEOUT;
        (self.streams == 0 && !self.is_done && until > Instant::now()).then_some(until)
    }

    fn is_attached(&self) -> bool {
        self.streams > 0 && !self.is_done
    }

    fn is_waited_for(&self) -> bool {
        self.is_attached() || self.expected_until().is_some()
    }
}

impl Clients {
    /// Notes a stream that begins at `offset`.
    pub fn arrive(&mut self, arrival: Arrival, offset: u64) {
        let Arrival { name, is_starter, mut has_input, replaces } = arrival;
        for (other, client) in self.records.iter_mut().filter(|(other, _)| **other != name) {
            match replaces {
                Some(Predecessor::Named(it)) if it == *other => {
                    has_input |= client.input == Giving::Open;
                    client.is_done = true;
                }
                Some(Predecessor::Starter) if client.is_starter && client.streams == 0 => {
                    // An older client does not say whether it has input.
                    has_input |= name == Name::ByPid && client.input == Giving::Open;
                    client.is_done = true;
                }
                _ => {}
            }
        }
        let client = self.records.entry(name).or_insert_with(|| Client {
            is_starter,
            streams: 0,
            left_at: Instant::now(),
            is_done: true,
            said_leaving_at: None,
            acknowledged: offset,
            input: Giving::Nothing,
            has_fed: false,
            end: None,
        });
        // It asks again with each stream. But older clients count as one, and another may have asked.
        if client.input == Giving::Ended
            && !client.is_starter
            && (client.streams == 0 || has_input && !client.has_fed)
        {
            client.input = Giving::Nothing;
        }
        // A host may attach for a client that has less, so only an acknowledgement frees what is kept for that.
        // But older clients count as one, and this may be another.
        if client.streams == 0 && !(matches!(name, Name::Own(_)) && client.is_waited_for()) {
            client.acknowledged = offset;
        }
        client.acknowledged = client.acknowledged.min(offset);
        client.said_leaving_at = None;
        (client.streams, client.is_done, client.end) = (client.streams + 1, false, None);
        if has_input && client.input == Giving::Nothing && !self.is_input_closed {
            client.input = Giving::Open;
        }
    }

    /// Notes that one of its streams has ended.
    pub fn depart(&mut self, name: Name) {
        let client = self.records.get_mut(&name).expect("a client with a stream is kept");
        (client.streams, client.left_at) = (client.streams - 1, Instant::now());
        let is_leaving =
            client.said_leaving_at.take().is_some_and(|at| at.elapsed() < DELIVERY_TIME);
        client.is_done |= is_leaving && client.streams == 0;
        let absent = self.records.iter().filter(|(_, client)| client.streams == 0);
        if absent.clone().count() > MAX_ABSENT_CLIENTS
            && let Some((&name, _)) =
                absent.min_by_key(|(_, it)| (it.is_waited_for(), it.is_starter, it.left_at))
        {
            self.records.remove(&name);
        }
    }

    pub fn acknowledge(&mut self, name: Name, offset: u64, is_leaving: bool) {
        if let Some(client) = self.records.get_mut(&name) {
            if offset > client.acknowledged && client.is_waited_for() {
                client.left_at = Instant::now();
            }
            client.acknowledged = client.acknowledged.max(offset);
            if is_leaving {
                client.is_done = name != Name::ByPid || client.streams == 0;
                client.said_leaving_at = Some(Instant::now());
            }
        }
    }

    /// The name of whoever gives input as `client`. An older `roost exec` has that number too.
    pub fn writer(&self, client: u64, which: &Which) -> Name {
        Name::of(self.records.contains_key(&Name::Own(client)).then_some(client), which)
    }

    /// Notes that it gives input, which makes a writer of a client that had only looked.
    pub fn note_input(&mut self, name: Name) {
        if let Some(client) = self.records.get_mut(&name).filter(|_| !self.is_input_closed) {
            (client.input, client.has_fed) = (Giving::Open, true);
        }
    }

    /// Notes that it has no more input, and says whether nobody else may have any.
    pub fn end_input(&mut self, name: Name) -> bool {
        self.records.get_mut(&name).into_iter().for_each(|client| client.input = Giving::Ended);
        !self.has_writer()
    }

    fn has_writer(&self) -> bool {
        self.records.values().any(|client| client.input == Giving::Open && client.is_waited_for())
    }

    /// Whether the input should be closed now, for a client that asked while another was writing.
    pub fn is_input_over(&self) -> bool {
        let asks = |it: &Client| it.input == Giving::Ended && (it.is_starter || it.is_attached());
        !self.has_writer() && self.records.values().any(asks)
    }

    pub fn note_input_closed(&mut self) {
        self.is_input_closed = true;
        let writers = self.records.values_mut().filter(|client| client.input == Giving::Open);
        writers.for_each(|client| client.input = Giving::CutOff);
    }

    /// Whether the client that started the command has ended its input, as it is free to.
    pub fn has_starter_ended_input(&self) -> bool {
        self.records.values().any(|client| client.is_starter && client.input == Giving::Ended)
    }

    /// Notes that it is sent the command's end, and says whether its input was cut off before that.
    pub fn note_end(&mut self, name: Name, reset: &Reset) -> bool {
        let client = self.records.get_mut(&name).expect("a client with a stream is kept");
        client.end = Some((reset.clone(), Instant::now()));
        client.input == Giving::CutOff
    }

    /// The offset from which output must be kept for them.
    pub fn needed(&self) -> Option<u64> {
        self.records.values().filter(|it| it.is_waited_for()).map(|it| it.acknowledged).min()
    }

    /// The same, for those alone that are away.
    pub fn needed_by_absent(&self) -> Option<u64> {
        let absent = self.records.values().filter(|it| it.expected_until().is_some());
        absent.map(|it| it.acknowledged).min()
    }

    /// When the next one that is away will no longer be waited for.
    pub fn next_lapse(&self) -> Option<Instant> {
        self.records.values().filter_map(Client::expected_until).min()
    }

    /// Whether one has yet to hear the command's end, and is attached or expected back.
    pub fn await_end(&self) -> bool {
        let has_end =
            |it: &Client| it.end.as_ref().is_some_and(|(reset, at)| !reset.casts_doubt_on(*at));
        self.records.values().any(|it| it.streams > 0 || it.is_waited_for() && !has_end(it))
    }
}
