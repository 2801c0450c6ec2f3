//! What a build is to do, whether it came as a reference, a Dockerfile or one of E2B's templates.

use roost_node::{MachineInfo, Target};
use roost_qemu::BOOT_AREA_MIB;
use roost_types::{Code, Life, Name, Pairs, Result, Settings, Shape};
use serde::{Deserialize, Serialize};

use crate::dockerfile::{Budget, Word};
use crate::registry::{self, Login};
use crate::tuning::{DEFAULT_SHAPE, MAX_STEPS};

/// The sizes that an image is asked to have.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Shape`")]
pub struct Sizes {
    pub memory_mib: Option<u32>,
    pub disk_mib: Option<u32>,
    pub cpus: Option<u32>,
    /// Without a `disk_mib`: how much larger the disk is to be than it would be.
    pub more_disk_mib: u32,
}

impl Sizes {
    /// These, and `rest` for the others.
    pub fn over(self, rest: Shape) -> Shape {
        let disk_mib = rest.disk_mib.saturating_add(self.more_disk_mib);
        Shape {
            memory_mib: self.memory_mib.unwrap_or(rest.memory_mib),
            disk_mib: self.disk_mib.unwrap_or(disk_mib.min(*Settings::DISK_MIB.end())),
            cpus: self.cpus.unwrap_or(rest.cpus),
        }
    }

    /// What they come to for a small image.
    pub fn or_default(self) -> Shape {
        self.over(DEFAULT_SHAPE)
    }

    /// Refuses sizes with which Linux cannot run.
    pub fn validate(self) -> Result<()> {
        let settings = linux_settings(self.or_default());
        settings.validate()?;
        settings.check_memory()?;
        if settings.disk_mib <= BOOT_AREA_MIB {
            let why = format!("the kernel alone takes {BOOT_AREA_MIB} MiB of the disk");
            return Err(Code::Unprocessable.because(why));
        }
        Ok(())
    }
}

/// The image that every other gets its kernel from.
pub fn base() -> Name {
    "base".parse().expect("it is a DNS label")
}

/// The settings of a guest that a build runs.
pub(crate) fn linux_settings(shape: Shape) -> Settings {
    Settings { image: base(), ..Settings::default() }.with_shape(shape)
}

/// Stages, of which the last becomes the image. A pull is one stage with no steps.
pub struct Recipe {
    /// Each may refer to those before it.
    pub stages: Vec<Stage>,
    /// What is to be running in the image.
    pub start: Option<Start>,
    /// Whether it takes the start command of its source, unless it has one of its own.
    pub inherits_start: bool,
    /// What the build has for a private registry.
    pub login: Option<Login>,
    /// The usual user of a stage that names none.
    pub user: &'static str,
    /// What its words may use, besides the variables that the image and the steps set.
    pub ambient: Pairs,
    /// Variables that every command gets. They are not in the image, and the cache does not heed them.
    pub proxies: Pairs,
    /// What it has that does nothing. The build's log begins with these.
    pub warnings: Vec<String>,
    /// Whether all is to be done afresh.
    pub skips_cache: bool,
    /// What its build has spent on filling in variables.
    pub budget: Budget,
}

/// A root disk, and what is done to it.
pub struct Stage {
    /// What it starts from.
    pub from: Source,
    /// What is done, in order.
    pub steps: Vec<Step>,
    /// Whether it begins with a Dockerfile's `FROM`, and so expects its source as Docker would give it.
    pub is_dockers: bool,
}

impl Stage {
    /// One that is not a Dockerfile's.
    pub fn new(from: Source, steps: Vec<Step>) -> Self {
        Self { from, steps, is_dockers: false }
    }
}

/// What a stage starts from.
#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    /// An OCI reference.
    Registry(String),
    /// The image, or the snapshot, that has this title.
    Image(String),
    /// As in Docker: the fleet's image of this title if there is one, and else a registry's.
    ImageOrRegistry(String),
    /// An upload of a filesystem or of a container image.
    Archive(String),
    /// No files at all.
    Scratch,
    /// The end of an earlier stage.
    Stage(usize),
    /// A machine, as it is now.
    Machine(Original),
}

/// The machine that a build is to copy. Another may have its name by the time that the build has its turn.
#[derive(Clone, Debug, PartialEq)]
pub struct Original {
    pub(crate) name: Name,
    life: Life,
}

impl Original {
    /// This very machine.
    pub fn of(machine: MachineInfo) -> Result<Self> {
        let MachineInfo { name, life, .. } = machine;
        let unknown = || Code::Unavailable.because(format!("machine {name} cannot be reached"));
        Ok(Self { life: life.ok_or_else(unknown)?, name })
    }

    pub(crate) fn target(&self) -> Target<'_> {
        Target { life: Some(self.life), ..Target::from(&self.name) }
    }
}

/// One instruction.
#[derive(Debug)]
pub struct Step {
    /// How the log shows it.
    pub text: String,
    /// What it does.
    pub effect: Effect,
    /// Whether it, and so the rest of its stage, is to be done afresh.
    pub skips_cache: bool,
}

/// What a step does. Most are named for the instructions of a Dockerfile.
#[derive(Debug)]
pub enum Effect {
    /// Runs a command, in `/` unless the stage has another directory. Each word has the options of one
    /// cache that is mounted meanwhile.
    Run(Command, Vec<Word>),
    /// Runs a command as E2B does: in a login shell, and at home unless the stage has a directory.
    RunAsInSandbox {
        /// The command.
        script: String,
        /// Its user, unless that is the usual one.
        user: Option<String>,
    },
    /// Adds files.
    Copy(Copy),
    /// Sets variables in the image. No value sees the others of its step.
    Env(Vec<(String, Word)>),
    /// Sets variables for the rest of the stage. Each value sees those before it.
    Arg(Vec<(String, Word)>),
    /// Sets the working directory, and makes it.
    Workdir(Word),
    /// The same, but a relative path starts at home unless the stage has a directory.
    WorkdirAsInSandbox(Word),
    /// Sets the usual user.
    User(Word),
    /// Makes an account unless there is one, and makes it the usual user.
    Account {
        /// Its name.
        name: String,
        /// Whether it may use `sudo`.
        is_sudoer: bool,
    },
    /// Sets what runs each later [`Command::Shell`].
    Shell(Vec<String>),
    /// Sets the image's `ENTRYPOINT`.
    Entrypoint(Command),
    /// Sets the image's `CMD`.
    Cmd(Command),
    /// Names directories that the image's machines are to have.
    Volume(Vec<Word>),
    /// Sets the signal that asks the image's program to end.
    StopSignal(Word),
}

/// A command, in either of a Dockerfile's forms.
#[derive(Debug, PartialEq)]
pub enum Command {
    /// For the shell.
    Shell(String),
    /// A program and its arguments.
    Exec(Vec<String>),
}

/// As in Docker, a directory's contents are merged into the destination.
#[derive(Debug)]
pub struct Copy {
    /// What is copied.
    pub files: Files,
    /// A path under the working directory. It is a directory if it ends in a slash.
    pub destination: Word,
    /// Who gets the files.
    pub owner: Owner,
    /// A mode for `chmod`.
    pub mode: Option<Word>,
    /// Whether tar files are unpacked.
    pub unpacks: bool,
    /// Whether the way to its destination may lead through a symbolic link.
    pub follows_links: bool,
}

/// Who gets the files of a [`Copy`].
#[derive(Debug)]
pub enum Owner {
    /// Whoever has them in the archive.
    Kept,
    /// The stage's usual user.
    Usual,
    /// `USER` or `USER:GROUP`.
    Named(Word),
}

/// Where the files of a [`Copy`] are.
#[derive(Debug)]
pub enum Files {
    /// The client has looked for `patterns` in its context. Each match is in a numbered directory of
    /// its own, in a tar file that may be gzipped.
    Context {
        /// As in the Dockerfile.
        patterns: Vec<String>,
        /// The upload's name.
        upload: String,
    },
    /// One path in such a tar file.
    Within {
        /// The upload's name, which is the hash that E2B's SDKs make of `heading` and the files.
        upload: String,
        /// The step, as that hash has it.
        heading: String,
        /// The path.
        path: String,
    },
    /// What matches these patterns at the end of an earlier stage.
    Stage(usize, Vec<Word>),
    /// A file of this name, with this text.
    Text(String, Word),
    /// What a server answers at this URL.
    Url(Word),
}

/// A command that is left running, so that the image's machines find it so.
#[derive(Clone, Default)]
pub struct Start {
    /// It is run as in [`Effect::RunAsInSandbox`].
    pub script: Option<String>,
    /// This is run until it succeeds, before the machine is saved.
    pub check: Option<String>,
}

impl Recipe {
    /// One that makes an image of `source` as it is.
    pub fn of(source: Source) -> Self {
        Self::of_stages(vec![Stage::new(source, Vec::new())])
    }

    /// One with these stages, and nothing else.
    pub fn of_stages(stages: Vec<Stage>) -> Self {
        let budget = Budget::default();
        Self {
            stages,
            start: None,
            inherits_start: false,
            login: None,
            user: "root",
            ambient: Pairs::from([("PATH".into(), roost_init::SEARCH_PATH.into())]),
            proxies: Pairs::new(),
            warnings: Vec::new(),
            skips_cache: false,
            budget,
        }
    }

    /// One of E2B's templates. E2B fills in their variables in a shell of root's.
    pub fn of_template(from: Source, steps: Vec<Step>) -> Self {
        let inherits_start = matches!(from, Source::Image(_));
        let mut recipe = Self::of_stages(vec![Stage::new(from, steps)]);
        let of_root = [
            ("HOME", "/root"),
            ("PWD", "/root"),
            ("USER", "root"),
            ("LOGNAME", "root"),
            ("SHELL", "/bin/bash"),
        ];
        recipe.ambient.extend(of_root.map(|(name, value)| (name.into(), value.into())));
        Self { inherits_start, user: roost_init::USER, ..recipe }
    }

    /// Gives it a login for `registry`, or else for the only registry that it may use.
    pub fn log_in(
        &mut self,
        registry: Option<String>,
        user: String,
        password: String,
    ) -> Result<()> {
        let references = self.stages.iter().filter_map(|stage| match &stage.from {
            Source::Registry(it) | Source::ImageOrRegistry(it) => registry::parse(it).ok(),
            _ => None,
        });
        let mut used =
            std::collections::BTreeSet::from_iter(references.map(|it| it.registry().into()));
        let only = used.pop_first().filter(|_| used.is_empty());
        let why = "say which `registry` the password is for";
        let registry = registry.or(only).ok_or_else(|| Code::Unprocessable.because(why))?;
        self.login = Some(Login { registry, user, password });
        Ok(())
    }

    /// The patterns of each copy from the client's context, and the place for its upload's name.
    pub fn contexts(&mut self) -> impl Iterator<Item = (&[String], &mut String)> {
        let steps = self.stages.iter_mut().flat_map(|stage| &mut stage.steps);
        steps.filter_map(|step| match &mut step.effect {
            Effect::Copy(Copy { files: Files::Context { patterns, upload }, .. }) => {
                Some((&patterns[..], upload))
            }
            _ => None,
        })
    }

    /// The uploads that were made for this build alone.
    pub(crate) fn own_uploads(&mut self) -> Vec<String> {
        let mut uploads = Vec::from_iter(self.contexts().map(|(_, upload)| upload.clone()));
        if let Source::Archive(upload) = &self.stages[0].from {
            uploads.push(upload.clone());
        }
        uploads
    }

    pub(crate) fn steps(&self) -> usize {
        self.stages.iter().map(|stage| stage.steps.len()).sum()
    }

    /// Refuses one that could not be built, whatever its sources hold.
    pub fn validate(&self) -> Result<()> {
        if self.stages.len() + self.steps() > MAX_STEPS {
            return Err(Code::TooLarge.because(format!("a build may have {MAX_STEPS} steps")));
        }
        self.stages.iter().try_for_each(|stage| match &stage.from {
            Source::Registry(reference) => registry::parse(reference).map(drop),
            _ => Ok(()),
        })
    }
}
