//! Creating and forking: choosing a name, and answering a repeated request as before.

use std::sync::Arc;

use roost_fence::record::{ForkAnswer, LastSibling, Machine, Receipt, Record, RequestId, Snapshot};
use roost_store::Class;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{
    Code, Epoch, IncarnationId, Instant, Kind, Life, LogName, Name, Profile, Purpose, Result,
    Settings,
};
use serde::Serialize;

use super::command::strange_answer;
use super::placement::Placed;
use super::profiles::Extras;
use super::status::{MachineInfo, MachineState};
use super::{Node, Target, names};
use crate::calls::{Create, Detail, Forked};
use crate::cpu::Job;
use crate::ranking::can_resume;
use crate::replica::name_taken;
use crate::tuning::api::PLACE_WITHIN;

/// A new machine and, for a fork, the epoch that its parent was in.
pub(super) type Made = (MachineInfo, Epoch);

/// The name that a request for a new machine takes, and what tells a repeat of that request.
#[derive(Clone)]
pub struct Naming {
    request: RequestId,
    /// See [`Machine::was_made_by`].
    request_fields: u8,
    pub(super) call: u32,
    name: Name,
    /// The only life of the name that the caller's token may begin.
    life: Option<Life>,
    /// Whether the request may have been made before.
    may_be_repeat: bool,
    /// The only build that the new machine's image may be of.
    build: Option<[u8; 16]>,
    pub(super) last_sibling: Option<Box<LastSibling>>,
}

/// What a fork asks for, apart from its parent and its moment.
#[derive(Clone, Copy)]
pub(super) struct NewFork<'a> {
    naming: &'a Naming,
    pub extras: &'a Extras,
}

impl Naming {
    /// What this request was told, if it is the one that made `machine`.
    fn first_answer_from(&self, machine: &Machine) -> Option<Made> {
        let Machine { settings, receipt, profile, .. } = machine;
        self.has_made(machine)
            .then(|| first_answer(&self.name, settings.clone(), profile, receipt.clone()))
    }

    pub(super) fn has_made(&self, machine: &Machine) -> bool {
        machine.was_made_by(self.request, self.request_fields)
    }

    /// The new machine's name.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// Makes this a request for a machine of this `build`, whatever its image's name stands for by then.
    pub fn of_build(self, build: Option<[u8; 16]>) -> Self {
        Self { build, ..self }
    }

    /// Tells which of the request's optional fields it `has`, since two of those may hash alike.
    pub fn with_fields(self, has: &[bool]) -> Self {
        assert!(has.len() <= u8::BITS as usize);
        Self { request_fields: has.iter().rfold(0, |bits, &it| bits << 1 | u8::from(it)), ..self }
    }

    /// Makes this a request for a fork of the same moment as `first`. A machine of its name that is
    /// from any other moment is then no repeat of it.
    pub(super) fn beside(&self, first: &Machine) -> Self {
        let both = postcard::to_stdvec(&(self.request, &first.saved)).expect("it is plain data");
        let request = *blake3::hash(&both).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { request: RequestId(request), ..self.clone() }
    }

    pub(super) fn create(
        &self,
        settings: Settings,
        profile: impl Into<Arc<Profile>>,
        forked: Option<Forked>,
    ) -> Create {
        let Self { request, request_fields, call, life, .. } = *self;
        let create = Create::new(request, call, life, settings, profile.into(), forked);
        Create { last_sibling: self.last_sibling.clone(), request_fields, ..create }
    }
}

#[roost_types::boxed]
impl Node {
    /// Creates a machine, asleep. It is durable when this returns.
    pub async fn create(
        &self,
        name: Option<Name>,
        settings: Settings,
        idempotency_key: Option<&str>,
    ) -> Result<MachineInfo> {
        self.create_with(name, settings, &Extras::default(), idempotency_key).await
    }

    /// The same as [`Node::create`], with labels, an environment or a timeout.
    pub async fn create_with(
        &self,
        name: Option<Name>,
        settings: Settings,
        extras: &Extras,
        idempotency_key: Option<&str>,
    ) -> Result<MachineInfo> {
        let naming = self.naming(name, idempotency_key, &("create", &settings, extras))?;
        let create = || self.create_named(&naming, settings.clone(), extras);
        self.or_first_answer(&naming, self.with_image(Some(&settings.image), create).await).await
    }

    /// Creates a machine. Call this within [`Node::with_image`], and pass the outcome through [`Node::or_first_answer`].
    pub async fn create_named(
        &self,
        naming: &Naming,
        mut settings: Settings,
        extras: &Extras,
    ) -> Result<MachineInfo> {
        settings.validate()?;
        self.check_room_to_create()?;
        if let Some(volume) = &mut settings.volume {
            *volume = self.stored_name(volume)?;
            self.project.as_ref().map_or_else(|| volume.validate_unqualified(), |_| Ok(()))?;
        }
        let inherited = Profile { project: self.project.clone(), ..Profile::default() };
        let profile = extras.apply(&inherited, &mut settings, self.unix_time_ms())?;
        let (forked, image) =
            self.start_from_image(&settings, naming.build, self.deadline()).await?.unzip();
        let create = Create { image, ..naming.create(settings, profile, forked) };
        Ok(self.place_under_a_name(naming, create, self.deadline()).await?.0.0)
    }

    /// Refuses a create or a fork at once, while this host has more of its project's than it can make.
    fn check_room_to_create(&self) -> Result<()> {
        self.host.cpu.check(&Job::create(self.project.clone(), self.env().now(), self.deadline()))
    }

    /// Replaces a final refusal with the first answer, if the request is a repeat and what it made
    /// exists. Its image or its parent may be gone by now, or the fleet full.
    pub async fn or_first_answer(
        &self,
        naming: &Naming,
        outcome: Result<MachineInfo>,
    ) -> Result<MachineInfo> {
        let deadline = self.deadline();
        let machine = match outcome {
            Err(refusal) if !refusal.code.is_retryable() => {
                self.already_made(naming).await?.ok_or(refusal)?.0
            }
            outcome => outcome?,
        };
        if let Some(volume) = &machine.settings.volume {
            self.show_volume(volume, Some(&machine.name), deadline).await;
        }
        Ok(machine)
    }

    /// Creates a machine with the root disk of `parent`, now or at a checkpoint, and with its memory
    /// if [`MachineInfo::memory_kept`] says so. Also returns the parent's epoch.
    pub async fn fork_with(
        &self,
        parent: Target<'_>,
        name: Option<Name>,
        checkpoint: Option<String>,
        extras: &Extras,
        idempotency_key: Option<&str>,
    ) -> Result<(MachineInfo, Epoch)> {
        if let Some(volume) = &extras.volume {
            volume.validate_unqualified()?;
        }
        self.check_room_to_create()?;
        let what = ("fork", parent.name, &checkpoint, extras);
        let naming = Naming { life: extras.life, ..self.naming(name, idempotency_key, &what)? };
        let (child, epoch, _) = self.fork_or_find(&naming, parent, checkpoint, extras).await?;
        if let Some(volume) = &child.settings.volume {
            self.show_volume(volume, Some(&child.name), self.deadline()).await;
        }
        Ok((child, epoch))
    }

    /// Makes a fork, or else finds the one that an earlier call made, and what that was born with.
    /// Nothing can fail once this call has made a machine, since a refusal promises no effect.
    pub(super) async fn fork_or_find(
        &self,
        naming: &Naming,
        parent: Target<'_>,
        checkpoint: Option<String>,
        extras: &Extras,
    ) -> Result<(MachineInfo, Epoch, Option<Machine>)> {
        let deadline = self.deadline();
        loop {
            let (child, epoch) =
                self.fork_named(naming, parent, checkpoint.clone(), extras).await?;
            if child.memory_kept.is_some() {
                return Ok((child, epoch, None));
            }
            // If its child has been deleted meanwhile, the call is no longer a repeat.
            if let Some(born) = self.at_birth(naming, &child).await? {
                return Ok((self.as_born(child, born.fork_answer, &born), epoch, Some(born)));
            }
            if self.env().now() + PLACE_WITHIN >= deadline {
                let why = "the machine that this call made is being deleted";
                return Err(Code::Unavailable.because(why));
            }
        }
    }

    /// What a machine that has been `made` started from, if it still lives. It may have run since, but
    /// the entry of its birth is kept. Once it is deleted, another repeat may make another in its place.
    pub(super) async fn at_birth(
        &self,
        naming: &Naming,
        made: &MachineInfo,
    ) -> Result<Option<Machine>> {
        let holder = self.holder_of(naming).await?;
        let is_it =
            |it: &Machine| (it.receipt.request, it.receipt.epoch) == (naming.request, made.epoch);
        let Some(holder) = holder.filter(is_it) else {
            return Ok(None);
        };
        self.birth_of(LogName::machine(&naming.name), &holder).await
    }

    /// What the `machine` in `log` started from, unless it has been deleted and collected since.
    pub(super) async fn birth_of(
        &self,
        log: LogName,
        machine: &Machine,
    ) -> Result<Option<Machine>> {
        let log = self.local().fence.log(log);
        let reading = log.read(machine.birth.position, Class::Waiting);
        let late = |_| Code::Unavailable.because("the bucket did not answer in time");
        let birth = self.env().timeout_at(self.deadline(), reading).await.map_err(late)??;
        Ok(birth.as_ref().and_then(Record::machine).cloned())
    }

    /// Completes the answer about a fork that an earlier call may have `made`, by what is `stored`
    /// with it, and by what it or a sibling was `born` with.
    pub(super) fn as_born(
        &self,
        made: MachineInfo,
        stored: Option<ForkAnswer>,
        born: &Machine,
    ) -> MachineInfo {
        MachineInfo {
            memory_kept: Some(self.answer_fork(stored, &made, &born.saved)),
            labels: Some(born.profile.labels.clone()),
            sleeps_while_waiting: born.profile.sleep_while_waiting,
            wake_every_s: born.profile.wake_every_s,
            ..made
        }
    }

    /// Has this call give the warning that is `stored` with a `fork`, and returns whether its memory was kept.
    fn answer_fork(
        &self,
        stored: Option<ForkAnswer>,
        fork: &MachineInfo,
        saved: &Snapshot,
    ) -> bool {
        let Some(stored) = stored else {
            // A build of format 7 made it. Hosts fill up and drain, so a repeat goes only by their kinds.
            return saved.resume.is_some()
                && can_resume(&self.host.gossip, &fork.settings, saved.platform, |_| true);
        };
        self.warn_of_going_back(stored.parent_went_back_unix_ms);
        stored.is_memory_kept
    }

    /// The same as [`Node::fork_with`], under a name that has been worked out. It does not tell
    /// a repeat whether memory was kept.
    pub async fn fork_named(
        &self,
        naming: &Naming,
        parent: Target<'_>,
        checkpoint: Option<String>,
        extras: &Extras,
    ) -> Result<(MachineInfo, Epoch)> {
        // Most names are new, and must not use up the budget for lookups. If the replica lacks
        // what a repeat made, the host that it is offered to gives the first answer.
        let is_known = self.has_heard_of(&naming.name);
        if is_known && let Some(holder) = self.holder_of(naming).await? {
            holder.life().check(naming.life)?;
            let taken = || name_taken(&LogName::machine(&naming.name));
            return naming.first_answer_from(&holder).ok_or_else(taken);
        }
        extras.apply(&Profile::default(), &mut Settings::default(), self.unix_time_ms())?;
        match self.reserve_and_fork(naming, parent, checkpoint, extras).await {
            Err(refusal) if !is_known && refusal.code != Code::Interrupted => {
                match self.already_made(naming).await {
                    Err(_) if refusal.code.is_retryable() => Err(refusal),
                    made => made?.ok_or(refusal),
                }
            }
            outcome => outcome,
        }
    }

    /// Refuses a `fork` that would be refused after its `parent` had been taken over from `owner`. So
    /// is a repeat, which is then given its first answer.
    pub(super) async fn check_fork_of_orphan(
        &self,
        parent: Target<'_>,
        owner: IncarnationId,
        NewFork { naming, extras }: NewFork<'_>,
    ) -> Result<()> {
        let (local, log) = (self.local(), LogName::machine(parent.name));
        if let Some(holder) = self.holder_of(naming).await? {
            holder.life().check(naming.life)?;
            return Err(name_taken(&LogName::machine(&naming.name)));
        }
        let record = local.replica.look_up(&log, self.deadline()).await?;
        let Some(machine) = record.machine() else { return Ok(()) };
        machine.life().check(parent.life)?;
        extras.apply(&machine.profile, &mut Settings::default(), self.unix_time_ms())?;
        if let Some(volume) = &extras.volume {
            let copy = LogName::volume(&volume.within(machine.profile.project.as_ref()));
            match local.replica.look_up(&copy, self.deadline()).await {
                Err(error) if error.code == Code::NotFound => {}
                found => return found.and(Err(name_taken(&copy))),
            }
        }
        let is_still_its = machine.owner.as_ref().is_some_and(|it| it.id == owner);
        if is_still_its && !local.machines.has_slot_without(owner, machine.settings.needs()).await {
            let why = format!("{log} has lost its host, and no slot seems to be left for a fork");
            return Err(Code::Unavailable.because(why));
        }
        Ok(())
    }

    pub(super) async fn share_and_place(
        &self,
        naming: &Naming,
        parent: Target<'_>,
        checkpoint: Option<String>,
        extras: &Extras,
    ) -> Result<Made> {
        let share_by = self.deadline() - PLACE_WITHIN;
        loop {
            let fork = NewFork { naming, extras };
            let report = self.share(parent, checkpoint.clone(), fork, share_by).await?;
            // E2B's answers have no place to tell of that.
            if extras.purpose != Purpose::General {
                self.refuse_if_gone_back(parent.name, report.went_back.map(|it| it.at_unix_ms))?;
            }
            let is_save = checkpoint.is_none() || extras.volume.is_some();
            let went_back = report.went_back.filter(|_| is_save);
            let row = report.row.machine().ok_or_else(strange_answer)?;
            let (forked, inherited, copy) = match report.detail {
                Detail::Shared(forked, inherited) => (forked, inherited, None),
                Detail::SharedWithVolume(forked, inherited, copy) => {
                    (forked, inherited, Some(copy))
                }
                _ => return Err(strange_answer()),
            };
            // A copy belongs to its fork's project, whoever asks for it.
            let volume = extras.volume.as_ref().map(|it| it.within(inherited.project.as_ref()));
            let mut settings = Settings { volume, ..row.settings.clone() };
            let mut profile = extras.apply(&inherited, &mut settings, self.unix_time_ms())?;
            if profile.purpose.is_sandbox() && matches!(inherited.purpose, Purpose::SnapshotOf(_)) {
                profile.purpose = Purpose::SandboxFrom(parent.name.clone());
            }
            let create = Create {
                volume: copy,
                parent_went_back_unix_ms: self.date_if_news(went_back),
                ..naming.create(settings, profile, Some(*forked))
            };
            match self.place_under_a_name(naming, create, self.deadline()).await {
                // The share closed before it was pinned. The parent opens another, or is gone.
                // The deadline comes nearer if this host has begun to lag meanwhile.
                Err(error)
                    if error.code == Code::Unavailable
                        && self.env().now() < share_by.min(self.deadline() - PLACE_WITHIN) =>
                {
                    tracing::debug!(machine = %naming.name, %error, "a fork is begun again");
                    self.env().sleep(SHORT_PAUSE).await;
                }
                // A repeat is told what the first attempt was, which may have been before this loss.
                Ok((made, _)) if made.0.memory_kept.is_some() => {
                    let parent = Target { if_epoch: Some(report.epoch), ..parent };
                    self.count_as_told(parent, went_back).await;
                    return Ok(made);
                }
                placed => return Ok(placed?.0),
            }
        }
    }

    /// Runs `create`, which makes a machine of `image`. It goes by what this host remembers of that image,
    /// which may have been deleted or replaced since. So if it is refused, it is run again on a fresh read.
    pub async fn with_image<F: Future<Output = Result<MachineInfo>>>(
        &self,
        image: Option<&Name>,
        create: impl Fn() -> F,
    ) -> Result<MachineInfo> {
        let remembered = image.filter(|it| {
            self.state.images.has(it) || self.state.images.has(&it.within(self.project()))
        });
        match (create().await, remembered) {
            (Err(error), Some(image))
                if matches!(error.code, Code::Unavailable | Code::Unprocessable) =>
            {
                self.forget_image(image);
                if self.env().now() + PLACE_WITHIN < self.deadline() {
                    create().await
                } else {
                    Err(error)
                }
            }
            (outcome, _) => outcome,
        }
    }

    /// An id that is the same whenever the project, `key` and `request` are. With no key, it is new.
    pub(crate) fn request_id(&self, key: Option<&str>, request: &impl Serialize) -> RequestId {
        let fresh = key.is_none().then(|| [self.env().random(), self.env().random()]);
        let bytes = postcard::to_stdvec(&(key, fresh, request)).expect("a request is plain data");
        let hash = match &self.project {
            Some(it) => blake3::keyed_hash(blake3::hash(it.as_str().as_bytes()).as_bytes(), &bytes),
            None => blake3::hash(&bytes),
        };
        RequestId(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Names a new machine. A request is a repeat if its `name`, its `key` and `what` it asks for
    /// are all the same, so `what` must hold nothing that can change in between.
    pub fn naming(
        &self,
        name: Option<Name>,
        key: Option<&str>,
        what: &impl Serialize,
    ) -> Result<Naming> {
        let request = self.request_id(key, &(&name, what));
        let fleet_id = self.host.parts.fleet.fleet_id();
        let name = name.unwrap_or_else(|| names::for_request(fleet_id, request));
        name.validate_for_machine()?;
        let call = self.env().random() as u32;
        Ok(Naming {
            request,
            request_fields: 0,
            call,
            name,
            life: None,
            may_be_repeat: key.is_some(),
            build: None,
            last_sibling: None,
        })
    }

    async fn already_made(&self, naming: &Naming) -> Result<Option<Made>> {
        if !naming.may_be_repeat {
            return Ok(None);
        }
        let Some(holder) = self.holder_of(naming).await? else { return Ok(None) };
        let Some(made) = naming.first_answer_from(&holder) else { return Ok(None) };
        holder.life().check(naming.life)?;
        Ok(Some(made))
    }

    /// The machine that has the name, going by the bucket.
    async fn holder_of(&self, naming: &Naming) -> Result<Option<Machine>> {
        match self.local().replica.look_up(&LogName::machine(&naming.name), self.deadline()).await {
            Err(error) if error.code == Code::NotFound => Ok(None),
            record => Ok(record?.machine().cloned()),
        }
    }

    pub(super) async fn place_under_a_name(
        &self,
        naming: &Naming,
        create: Create,
        deadline: Instant,
    ) -> Result<(Made, Option<ForkAnswer>)> {
        let resumed_mib = create.forked.as_ref().map_or(0, |it| it.snapshot.memory_mib());
        let mib = create.settings.memory_mib.max(resumed_mib);
        let want = (Kind::Machine, std::slice::from_ref(&naming.name), mib);
        let (project, copied_mib) =
            (create.profile.project.as_ref(), create.volume.as_ref().map_or(0, |it| it.size_mib));
        let copy = (Kind::Volume, create.settings.volume.as_slice(), copied_mib);
        let placing = |project_life| {
            let create = Create { project_life, ..create.clone() };
            let place = Box::pin(async move { self.place(&naming.name, &create, deadline).await });
            Box::pin(self.within_quotas(project, copy, naming.call, |_| place, |_| true))
        };
        let Placed { settings, receipt, fork_answer, is_repeat } =
            self.within_quotas(project, want, naming.call, placing, |_| true).await?;
        let (mut machine, parent_epoch) =
            first_answer(&naming.name, settings, &create.profile, receipt);
        let forked =
            create.forked.filter(|it| !is_repeat && it.origin.parent.kind == Kind::Machine);
        machine.memory_kept =
            forked.map(|it| self.answer_fork(fork_answer, &machine, &it.snapshot));
        Ok(((machine, parent_epoch), fork_answer))
    }
}

pub(super) fn first_answer(
    name: &Name,
    settings: Settings,
    profile: &Profile,
    receipt: Receipt,
) -> Made {
    let machine = MachineInfo {
        platform: None,
        unresumed: None,
        superseded: None,
        software: None,
        kernel_release: None,
        name: name.clone(),
        settings: receipt.settings.map_or(settings, |first| *first),
        project: profile.project.clone(),
        labels: Some(profile.labels.clone()),
        wake_every_s: profile.wake_every_s,
        sleeps_while_waiting: profile.sleep_while_waiting,
        state: MachineState::Asleep,
        was_suspended: Some(false),
        transition: None,
        keeps_running: false,
        host: Some(receipt.host),
        epoch: receipt.epoch,
        life: Some(Life(receipt.epoch)),
        profile: None,
        memory_kept: None,
        unbroken_since: None,
        went_back_unix_ms: None,
        unaccepted_loss_unix_ms: None,
    };
    (machine, receipt.parent_epoch.unwrap_or_default())
}
