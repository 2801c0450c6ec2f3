//! Sandboxes' access tokens.
//!
//! A life is only an epoch, and a bucket that is put back from a copy gives a name's epochs out
//! again. A generated name is not used twice, but one that was chosen may be. So for such a machine
//! the second half of the tag also covers when it was created, and a host asks about that.

use std::collections::HashMap;

use parking_lot::Mutex;
use roost_node::{MachineInfo, Node, Target};
use roost_types::codec::Format;
use roost_types::{Code, Env, Instant, Life, Name, Result};

use super::{Claims, HALF_TAG_BYTES, PREFIX, Source, Tokens, UnverifiedToken};
use crate::tuning::{ACCESS_TOKEN_TRUST, MAX_CONFIRMED_ACCESS_TOKENS};

/// The hashes of the tokens that were found to fit their machines, and until when that counts.
pub type Confirmed = Mutex<HashMap<blake3::Hash, Instant>>;

fn claims(machine: &Name, life: Life, runs_commands: bool, source: Option<&Source>) -> Claims {
    let machine = machine.clone();
    match source.cloned() {
        Some(source) => Claims::Derived { machine, life, runs_commands, source },
        None if runs_commands => Claims::Sandbox(machine, life),
        None => Claims::Traffic(machine, life),
    }
}

impl Tokens {
    /// The token that the holder of `token` is given for working in `machine`. It never grants more
    /// than `token` does, and ends with `source`. None if the machine's life is not known.
    pub fn for_sandbox(
        &self,
        machine: &MachineInfo,
        token: &[u8],
        source: &Source,
    ) -> Option<String> {
        if self.is_operators(token) || self.is_projects(token) {
            return self.derive(machine, true, source);
        }
        Some(String::from_utf8_lossy(token).into_owned())
    }

    /// The same, for reaching only the machine's servers. E2B's users hand this one on to others.
    pub fn for_traffic(&self, machine: &MachineInfo, source: &Source) -> Option<String> {
        self.derive(machine, false, source)
    }

    /// Whether `token` is of the kind that [`Tokens::for_traffic`] makes.
    pub fn is_for_traffic(&self, token: &[u8]) -> bool {
        let claims = self.read(token).map(|it| it.claims);
        matches!(claims, Some(Claims::Traffic(..) | Claims::Derived { runs_commands: false, .. }))
    }

    /// The access token of a machine that E2B's API has made.
    pub fn of_sandbox_named(&self, name: &Name, life: Life, source: Option<&Source>) -> String {
        self.access_token(&claims(name, life, true, source), None)
    }

    fn derive(
        &self,
        machine: &MachineInfo,
        runs_commands: bool,
        source: &Source,
    ) -> Option<String> {
        let source =
            Some(source).filter(|it| machine.project.is_some() || **it != Source::OPERATOR);
        let claims = claims(&machine.name, machine.life?.unmarked(), runs_commands, source);
        // A sandbox that has just been made comes with no profile.
        let profile = machine.profile.as_ref().filter(|it| !it.purpose.is_sandbox());
        Some(self.access_token(&claims, profile.map(|it| it.created_unix_ms)))
    }

    /// Signs what the URL of an upload allows. No token can have this for its tag.
    pub fn sign_upload(&self, what: &[u8]) -> blake3::Hash {
        let key = self.sandbox_key.get().expect("a host has joined its fleet before it serves");
        blake3::keyed_hash(&blake3::derive_key("roost uploads of templates' files", key), what)
    }

    fn access_token(&self, claims: &Claims, created_unix_ms: Option<u64>) -> String {
        let key = self.sandbox_key.get().expect("a host has joined its fleet before it serves");
        let claims = claims.encode();
        let mut tag = *blake3::keyed_hash(key, &claims).as_bytes();
        if let Some(created) = created_unix_ms {
            let dated = blake3::keyed_hash(key, &[&claims[..], &created.to_le_bytes()].concat());
            tag[HALF_TAG_BYTES..].copy_from_slice(&dated.as_bytes()[HALF_TAG_BYTES..]);
        }
        format!("{PREFIX}{}{}", hex::encode(claims), hex::encode(tag))
    }

    /// Checks the second half of the tag of an access token for this `life` of `machine`.
    pub async fn fits_machine(
        &self,
        env: &Env,
        node: &Node,
        token: &[u8],
        (machine, life): (&Name, Life),
        deadline: Instant,
    ) -> Result<bool> {
        let (hash, now) = (blake3::hash(token), env.now());
        let Some(UnverifiedToken { claims, .. }) = self.read(token) else { return Ok(false) };
        let fits = |created| {
            self.signers()
                .any(|it| blake3::hash(it.access_token(&claims, created).as_bytes()) == hash)
        };
        if fits(None) || self.confirmed.lock().get(&hash).is_some_and(|until| now < *until) {
            return Ok(true);
        }
        let asking = Box::pin(node.machine(Target { life: Some(life), ..machine.into() }));
        let late =
            |_| Code::Unavailable.because(format!("machine {machine} has no host that answers"));
        let profile = match env.timeout_at(deadline, asking).await.map_err(late)? {
            // The token is for an earlier life, which the owner refuses too, on all but public ports.
            Err(error) if error.code == Code::Forbidden => return Ok(true),
            Err(error) if error.code == Code::Interrupted => {
                return Err(Code::Unavailable.because(error.message));
            }
            found => found?.profile,
        };
        let unknown = || Code::Unavailable.because(format!("machine {machine} is moving"));
        if !fits(Some(profile.ok_or_else(unknown)?.created_unix_ms)) {
            return Ok(false);
        }
        let mut confirmed = self.confirmed.lock();
        if confirmed.len() >= MAX_CONFIRMED_ACCESS_TOKENS {
            confirmed.clear();
        }
        confirmed.insert(hash, now + ACCESS_TOKEN_TRUST);
        Ok(true)
    }
}
