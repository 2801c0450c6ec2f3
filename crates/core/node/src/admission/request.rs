//! Whether a request's token and its conditions let it reach a machine.

use roost_types::{Code, Epoch, Instant, Life, Name, Profile, ProjectId, Result, Settings};
use serde::{Deserialize, Serialize};

use crate::calls::RouteError;

/// What a request asks to reach, with which token, and by when.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    /// After this the request must not reach the guest.
    pub deadline: Instant,
    /// The port that it asks for, unless that is the default one.
    pub port: Option<u16>,
    /// What its token is good for.
    pub credential: Credential,
    /// Whether it is reason enough to wake the machine. Otherwise it is refused while that sleeps.
    pub wakes: bool,
    /// Whether a public port will not do for it, as for a tunnel.
    pub needs_token: bool,
    /// The machine and the epoch that it is meant for.
    pub conditions: Conditions,
}

/// What a request's client takes the machine to be. If that is wrong, the request has no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// Its `Roost-If-Epoch`.
    pub epoch: Option<Epoch>,
    /// Its `Roost-If-Life`.
    pub life: Option<Life>,
}

impl Conditions {
    /// Refuses a machine that is in any other epoch than the one that is named.
    pub fn check_epoch(self, epoch: Epoch) -> Result<()> {
        if self.epoch.is_some_and(|named| named != epoch) {
            return Err(Code::EpochMismatch.because(format!("the machine is in epoch {epoch}")));
        }
        Ok(())
    }
}

/// What a request's token says about the name that it asks for. Only the machine's owner can tell
/// whether that is enough, since a replica may show an earlier machine of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credential {
    /// Nothing: the request may reach only a public port.
    None,
    /// It is good for one of the machines that have had the name.
    For(Life),
    /// It is the operator's, and good for any.
    Operator,
    /// It is good for the machines of one project. New in format 6.
    Project(ProjectId),
}

/// Whose room a request takes up at a machine. A token that is good only elsewhere is a stranger's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It has a token that is good for this machine.
    Holder,
    /// It may reach only what is public.
    Stranger,
}

impl Credential {
    /// The life that it is limited to, if it is limited to one.
    pub fn life(self) -> Option<Life> {
        if let Self::For(life) = self { Some(life) } else { None }
    }

    /// The project that it is limited to, if it is limited to one.
    pub fn project(self) -> Option<ProjectId> {
        if let Self::Project(id) = self { Some(id) } else { None }
    }

    /// Refuses it unless it is good for the machine that has this `life`, and is of this `project`.
    pub(crate) fn check(self, life: Life, project: Option<&Name>) -> Result<()> {
        match self {
            Self::None => Err(Code::Unauthorized.because("this port needs a Roost-Token")),
            Self::For(wanted) => life.check(Some(wanted)),
            Self::Operator => Ok(()),
            Self::Project(id) => id.check(project),
        }
    }
}

impl Access {
    /// That of a request with the operator's token for the default port.
    pub fn of_operator(deadline: Instant) -> Self {
        Self {
            deadline,
            port: None,
            credential: Credential::Operator,
            wakes: true,
            needs_token: false,
            conditions: Conditions::default(),
        }
    }

    /// Whether anybody may make it of a machine that has these `settings`.
    pub(crate) fn is_public(self, settings: &Settings) -> bool {
        !self.needs_token && settings.is_public_on(self.port)
    }

    /// Whether its token is good for the machine that has this `life` and `profile`.
    pub(crate) fn has_token_for(self, life: Life, profile: &Profile) -> bool {
        self.credential != Credential::None
            && self.credential.check(life, profile.project.as_ref()).is_ok()
    }

    /// Whether its client may know of the machine that has these `settings`, `life` and `profile`, and means that one.
    pub(crate) fn check_caller(
        self,
        settings: &Settings,
        life: Life,
        profile: &Profile,
    ) -> Result<(), RouteError> {
        if !self.is_public(settings) {
            self.credential.check(life, profile.project.as_ref())?;
        }
        Ok(life.check(self.conditions.life)?)
    }

    /// Whether the request may reach that machine in `epoch`. This comes before a claim, before a wake, and
    /// before the request counts as activity.
    pub(crate) fn check(
        self,
        settings: &Settings,
        life: Life,
        profile: &Profile,
        epoch: Epoch,
    ) -> Result<(), RouteError> {
        self.check_caller(settings, life, profile)?;
        Ok(self.conditions.check_epoch(epoch)?)
    }
}
