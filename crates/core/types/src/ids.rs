//! Numbers that must not be confused with each other.

use std::cmp::Ordering;
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Code, Error, HostName, Name};

/// A number that rises whenever a machine changes owner or goes back to saved state, also across
/// reuse of its name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Tells apart the machines that have had one name. It is the first epoch of one of them, so a
/// later machine has a higher one.
///
/// Epochs begin again if a name's log is lost. So the life of a machine that exists also has a
/// *mark* of its birth, in bits that no epoch reaches. A token for a free name reserves the mark of
/// the next machine. Those that were made before format 6 have none, and nor have access tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Life(pub Epoch);

impl Life {
    const EPOCH_BITS: u32 = 32;

    /// The life that began in `epoch`, with a birth that has this random `nonce`.
    pub fn born(epoch: Epoch, nonce: u64) -> Self {
        let mark = (nonce % (1 << 24)).max(1);
        Self(Epoch(Self(epoch).unmarked().0.0 | mark << Self::EPOCH_BITS))
    }

    /// The same life, as it was known before its birth.
    pub fn unmarked(self) -> Self {
        Self(Epoch(self.0.0 % (1 << Self::EPOCH_BITS)))
    }

    fn is_marked(self) -> bool {
        self != self.unmarked()
    }

    /// Refuses a caller whose token is for the life `wanted`, unless that is this one.
    pub fn check(self, wanted: Option<Self>) -> Result<(), Error> {
        let Some(wanted) = wanted else { return Ok(()) };
        match wanted.unmarked().0.cmp(&self.unmarked().0) {
            Ordering::Equal if wanted == self || !wanted.is_marked() || !self.is_marked() => Ok(()),
            Ordering::Less | Ordering::Equal => Err(Self::is_over()),
            Ordering::Greater => Err(Self::is_to_come()),
        }
    }

    /// The same, for a life that has yet to begin. A token with a mark is for that only if this very
    /// mark is reserved.
    pub fn check_unborn(self, wanted: Option<Self>) -> Result<(), Error> {
        let is_anothers = wanted.is_some_and(|wanted| wanted.is_marked() && wanted != self);
        if is_anothers { Err(Self::is_over()) } else { self.check(wanted) }
    }

    /// The refusal of a caller who means a later machine of the name.
    pub fn is_to_come() -> Error {
        Code::Unavailable.because("an earlier machine of that name is being deleted")
    }

    /// The refusal of a caller who means an earlier machine of the name.
    pub fn is_over() -> Error {
        Code::Forbidden
            .because("this token was for an earlier machine of that name, which is deleted")
    }
}

/// Stands for a project in a request or a command, so that those stay small. It is a hash of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProjectId([u8; 16]);

impl ProjectId {
    /// The id of the project that has this name.
    pub fn of(project: &Name) -> Self {
        let hash = blake3::hash(project.as_str().as_bytes());
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Refuses this project a machine whose project is `holder`, unless they are the same.
    pub fn check(self, holder: Option<&Name>) -> Result<(), Error> {
        let why = "this token's project has no machine of that name";
        if holder.map(Self::of) == Some(self) { Ok(()) } else { Err(Code::NotFound.because(why)) }
    }
}

/// Names one incarnation of a host, from taking a lease to losing it. It is random, and never used
/// again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncarnationId(pub u64);

impl fmt::Display for IncarnationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for IncarnationId {
    type Err = std::num::ParseIntError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// One incarnation of a host, and where to reach it. Machines are owned by incarnations, never by
/// names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// The incarnation's identity.
    pub id: IncarnationId,
    /// The host's `--name`.
    pub host: HostName,
    /// Its peer port.
    pub address: SocketAddr,
}

/// What sort of thing a name belongs to. Each sort has a namespace of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A machine.
    Machine,
    /// A volume.
    Volume,
    /// A token for some machines.
    Token,
    /// An image that machines start from.
    Image,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::Machine, Self::Volume, Self::Token, Self::Image];

    /// The word for it, in keys and messages.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Machine => "machine",
            Self::Volume => "volume",
            Self::Token => "token",
            Self::Image => "image",
        }
    }
}

/// Names a log in the bucket, and the row that reflects it in the replica.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogName {
    /// The namespace.
    pub kind: Kind,
    /// The name within it.
    pub name: Name,
}

impl LogName {
    /// The log of the machine `name`.
    pub fn machine(name: &Name) -> Self {
        Self { kind: Kind::Machine, name: name.clone() }
    }

    /// The log of the volume `name`.
    pub fn volume(name: &Name) -> Self {
        Self { kind: Kind::Volume, name: name.clone() }
    }

    /// The log of the token whose id is `id`.
    pub fn token(id: &Name) -> Self {
        Self { kind: Kind::Token, name: id.clone() }
    }

    /// The log of the image `name`.
    pub fn image(name: &Name) -> Self {
        Self { kind: Kind::Image, name: name.clone() }
    }

    /// What every key of this log starts with.
    pub fn prefix(&self) -> String {
        format!("{}s/{}/", self.kind.as_str(), self.name)
    }
}

impl fmt::Display for LogName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.kind.as_str(), self.name.unqualified())?;
        self.name.project().map_or(Ok(()), |project| write!(f, " in project {project}"))
    }
}

/// An entry's place in a log. Its text sorts as the value does.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// Each change of writer ends a generation.
    pub generation: u32,
    /// Counts the entries of one generation, from 0.
    pub index: u64,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}-{:012x}", self.generation, self.index)
    }
}

impl Position {
    /// Reads what `Display` wrote, and nothing else.
    pub fn parse(text: &str) -> Option<Self> {
        let (generation, index) = text.split_once('-')?;
        let position = Self {
            generation: u32::from_str_radix(generation, 16).ok()?,
            index: u64::from_str_radix(index, 16).ok()?,
        };
        (position.to_string() == text).then_some(position)
    }
}
