//! The steps of one stage: what each comes to, given those before it, and whether the cache has that.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use roost_init::defaults::Defaults;
use roost_types::{Pairs, Shape};

use super::Build;
use super::agent::STEPS;
use super::disk_room::while_there_is_room;
use super::machine::{Action, Incoming, Machine, Placement, json_of};
use crate::dockerfile::context::normal;
use crate::dockerfile::{Budget, CacheMount, Word};
use crate::recipe::{Command, Copy, Effect, Files, Owner, Recipe, Step};
use crate::records::steps::Key;
use crate::registry;
use crate::workshop::Stored;

/// How far a stage has got.
#[derive(Clone)]
pub struct Point {
    /// What the next step's key follows from.
    key: Key,
    /// It has the root disk.
    pub stored: Stored,
    /// The sizes of the image, if this stage becomes it.
    pub shape: Shape,
    pub defaults: Defaults,
    /// Whether a step has changed the disk.
    is_changed: bool,
    arguments: Pairs,
    has_own_command: bool,
    skips_cache: bool,
}

pub fn in_login_shell(script: &str) -> Vec<String> {
    ["/bin/bash", "-l", "-c", script].map(Into::into).into()
}

impl Point {
    pub fn new(key: Key, stored: Stored, shape: Shape, defaults: Defaults) -> Self {
        Self {
            // What another release has made of a step is not taken from the cache.
            key: key.then(&(STEPS, crate::own_programs::version())),
            stored,
            shape,
            defaults,
            is_changed: false,
            arguments: Pairs::new(),
            has_own_command: false,
            skips_cache: false,
        }
    }

    /// The start of a stage that goes on from here.
    pub fn next_stage(&self) -> Self {
        Self { has_own_command: false, ..self.clone() }
    }

    /// Pays for the settings that a stage has from its source, and that are kept until the build ends.
    fn pay(&self, budget: &Budget) -> anyhow::Result<()> {
        let Defaults { environment, entrypoint, command, directory, user, shell, volumes, .. } =
            &self.defaults;
        budget.spend_on_pairs(environment)?;
        budget.spend_on_pairs(&self.arguments)?;
        budget.spend(directory.as_ref().map_or(0, |it| it.as_os_str().len()))?;
        budget.spend_on(shell.iter().chain(entrypoint).chain(command).chain(user).chain(volumes))
    }

    fn expand(&self, word: &Word, recipe: &Recipe) -> anyhow::Result<String> {
        let lookup = |name: &str| {
            let value = self.defaults.environment.get(name).or(self.arguments.get(name));
            value.or(recipe.ambient.get(name)).cloned()
        };
        word.expand(&lookup, &recipe.budget)
    }

    fn values(&self, pairs: &[(String, Word)], recipe: &Recipe) -> anyhow::Result<Pairs> {
        let mut environment = Pairs::new();
        for (name, word) in pairs {
            let value = self.expand(word, recipe)?;
            let is_fit = !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0');
            ensure!(is_fit, "{name:?} is not fit for an environment");
            environment.insert(name.clone(), value);
        }
        Ok(environment)
    }

    fn words(&self, command: &Command) -> Vec<String> {
        match command {
            Command::Shell(script) if self.defaults.shell.is_empty() => {
                ["/bin/sh", "-c", script].map(Into::into).into()
            }
            Command::Shell(script) => self.defaults.shell.iter().chain([script]).cloned().collect(),
            Command::Exec(words) => words.clone(),
        }
    }

    /// They are in the order in which they are mounted.
    fn mounts(&self, all: &[Word], recipe: &Recipe) -> anyhow::Result<Vec<CacheMount>> {
        let mut mounts = Vec::new();
        for options in all {
            let mut mount = CacheMount::parse(&self.expand(options, recipe)?)?;
            mount.target = self.path(&mount.target).display().to_string();
            ensure!(mount.target != "/", "a cache cannot be mounted at /");
            mounts.push(mount);
        }
        mounts.sort_by(|a, b| a.target.cmp(&b.target));
        Ok(mounts)
    }

    /// The way from home to a template's `path`, if it starts there. A relative path does so until the
    /// template sets another directory.
    fn way_from_home<'a>(&self, path: &'a str) -> Option<&'a str> {
        match path.strip_prefix('~').filter(|rest| rest.is_empty() || rest.starts_with('/')) {
            Some(rest) => Some(rest.trim_start_matches('/')),
            None => (self.defaults.directory.is_none() && !path.starts_with('/')).then_some(path),
        }
    }

    /// A path under the working directory, from the root.
    fn path(&self, path: &str) -> PathBuf {
        Path::new("/").join(normal(&self.defaults.directory.clone().unwrap_or_default().join(path)))
    }
}

impl Build {
    /// Runs a stage's `steps`, which follow so many others in the log. `ends` are the earlier stages'.
    pub(super) async fn run_steps(
        &self,
        mut point: Point,
        steps: &[Step],
        steps_before: usize,
        ends: &[Point],
    ) -> anyhow::Result<Point> {
        point.pay(&self.recipe.budget)?;
        let mut machine = Machine::default();
        for (number, step) in (steps_before + 1..).zip(steps) {
            self.log.enter(number);
            self.log.say(format!("[{number}/{}] {}", self.recipe.steps(), step.text));
            point.skips_cache |= self.recipe.skips_cache || step.skips_cache;
            let done = async {
                if let Some(action) = self.apply(&mut point, &step.effect, ends).await?
                    && self.reach(&mut point, &mut machine, &action).await?
                {
                    self.log.say("Cached");
                }
                json_of(&point.defaults)
            };
            let text = crate::records::log::plain(&step.text, 200);
            done.await.with_context(|| format!("step {number} ({text})"))?;
        }
        if point.is_changed && ends.len() + 1 == self.recipe.stages.len() {
            let wiped = self.reach(&mut point, &mut machine, &Action::Wipe).await;
            wiped.context("cannot wipe the files that its steps have removed")?;
        }
        Ok(point)
    }

    /// Takes `point` past an action, and says whether the cache had the result.
    pub(super) async fn reach(
        &self,
        point: &mut Point,
        machine: &mut Machine,
        action: &Action,
    ) -> anyhow::Result<bool> {
        let key = point.key.then(action);
        let cached = match point.skips_cache || machine.is_running() {
            true => None,
            false => self.shop.cached(&self.order.scope, key, self.id).await?,
        };
        let is_cached = cached.is_some();
        let (stored, defaults) = match cached {
            Some(cached) => cached,
            None => self.carry_out(point, machine, action, key).await?,
        };
        if matches!(action, Action::EnterFromHome { .. }) {
            point.defaults.directory.clone_from(&defaults.directory);
        }
        if matches!(action, Action::ReadDefaults) {
            (point.key, point.defaults) = (key, defaults);
        } else {
            // A step that is run again may well make other files, which the later steps must then see.
            (point.key, point.is_changed) = (key.then(&stored.image.birth), true);
        }
        point.stored = stored;
        Ok(is_cached)
    }

    fn user(&self, point: &Point) -> String {
        point.defaults.user.clone().unwrap_or_else(|| self.recipe.user.into())
    }

    /// Changes the stage's settings, and returns what is to be done to its files.
    async fn apply(
        &self,
        point: &mut Point,
        effect: &Effect,
        ends: &[Point],
    ) -> anyhow::Result<Option<Action>> {
        let recipe = &self.recipe;
        let run = |point: &Point, words, user: Option<String>, directory, mounts| {
            let (environment, mut arguments) =
                (point.defaults.environment.clone(), point.arguments.clone());
            arguments.retain(|name, _| !environment.contains_key(name));
            let user = user.or_else(|| Some(self.user(point)));
            let defaults = Defaults { environment, directory, user, ..Defaults::default() };
            Ok(Some(Action::Run { words, arguments, defaults, mounts }))
        };
        match effect {
            Effect::Run(command, mounts) => {
                let mounts = point.mounts(mounts, recipe)?;
                return run(point, point.words(command), None, Some(point.path("")), mounts);
            }
            Effect::RunAsInSandbox { script, user } => {
                let directory = point.defaults.directory.clone();
                return run(point, in_login_shell(script), user.clone(), directory, Vec::new());
            }
            Effect::Copy(copy) => return self.copy(point, copy, ends).await.map(Some),
            Effect::Workdir(path) | Effect::WorkdirAsInSandbox(path) => {
                let path = point.expand(path, recipe)?;
                if matches!(effect, Effect::WorkdirAsInSandbox(_))
                    && let Some(path) = point.way_from_home(&path).map(Into::into)
                {
                    return Ok(Some(Action::EnterFromHome { user: self.user(point), path }));
                }
                let path = point.path(&path);
                let path = point.defaults.directory.insert(path).display().to_string();
                return Ok(Some(Action::MakeDirectory { path, owner: self.user(point) }));
            }
            Effect::Account { name, is_sudoer } => {
                point.defaults.user = Some(name.clone());
                let arguments = vec![name.clone(), is_sudoer.to_string()];
                return Ok(Some(Action::Own { function: "make_account", arguments }));
            }
            Effect::Env(pairs) => point.defaults.environment.extend(point.values(pairs, recipe)?),
            Effect::Arg(pairs) => {
                for pair in pairs.chunks(1) {
                    point.arguments.extend(point.values(pair, recipe)?);
                }
            }
            Effect::User(user) => point.defaults.user = Some(point.expand(user, recipe)?),
            Effect::Volume(paths) => {
                for path in paths {
                    point.defaults.volumes.insert(point.expand(path, recipe)?);
                }
            }
            Effect::StopSignal(signal) => {
                let signal = point.expand(signal, recipe)?;
                let unknown = || format!("{signal:?} is no signal");
                point.defaults.stop_signal =
                    Some(crate::oci::signal_number(&signal).with_context(unknown)?);
            }
            Effect::Shell(shell) => point.defaults.shell.clone_from(shell),
            Effect::Entrypoint(command) => {
                point.defaults.entrypoint = crate::oci::entrypoint(point.words(command));
                // The `CMD` of the stage's source was meant for another program.
                point.defaults.command.retain(|_| point.has_own_command);
            }
            Effect::Cmd(command) => {
                (point.defaults.command, point.has_own_command) = (point.words(command), true);
            }
        }
        Ok(None)
    }

    async fn copy(&self, point: &Point, copy: &Copy, ends: &[Point]) -> anyhow::Result<Action> {
        let recipe = &self.recipe;
        let asked = point.expand(&copy.destination, recipe)?;
        let mut destination = point.path(&asked).display().to_string();
        if matches!(copy.files, Files::Within { .. })
            && let Some(way) = point.way_from_home(&asked)
        {
            destination = format!("~{}/{way}", self.user(point));
        }
        if matches!(asked.rsplit('/').next(), Some("" | "." | "..")) && !destination.ends_with('/')
        {
            destination.push('/');
        }
        let owner = match &copy.owner {
            Owner::Kept => String::new(),
            Owner::Usual => self.user(point),
            Owner::Named(owner) => point.expand(owner, recipe)?,
        };
        let mode =
            copy.mode.as_ref().map_or(Ok(String::new()), |mode| point.expand(mode, recipe))?;
        let Copy { unpacks, follows_links, .. } = *copy;
        let mut placement =
            Placement { destination, owner, mode, unpacks, follows_links, only: None };
        let (identity, files) = match &copy.files {
            Files::Within { upload, heading, .. } => {
                let (upload, hash) = self.checked_upload(upload, heading, point.shape).await?;
                (Key::default().then(&("checked", hash)), Incoming::Upload(upload))
            }
            Files::Context { upload, .. } => {
                let upload = self.upload(upload).await?;
                (Key::default().then(&upload.identity), Incoming::Upload(upload))
            }
            Files::Stage(earlier, patterns) => {
                let patterns: anyhow::Result<Vec<_>> =
                    patterns.iter().map(|it| point.expand(it, recipe)).collect();
                let (from, patterns) = (ends[*earlier].clone(), patterns?);
                (from.key.then(&patterns), Incoming::Stage(from.into(), patterns))
            }
            Files::Text(name, text) => {
                let text = point.expand(text, recipe)?;
                (Key::default().then(&(name, &text)), Incoming::Text(name.clone(), text))
            }
            Files::Url(url) => {
                let url = point.expand(url, recipe)?;
                self.download(&url, file_name_in(&url, &placement.destination)?, point.shape)
                    .await?
            }
        };
        if let Files::Within { path, .. } = &copy.files {
            placement.only = Some(Path::new(".").join(normal(path.as_ref())).display().to_string());
        }
        Ok(Action::Copy { identity, files, placement })
    }

    /// What is at a URL may change, so a step is known by its contents.
    async fn download(
        &self,
        url: &str,
        name: String,
        shape: Shape,
    ) -> anyhow::Result<(Key, Incoming)> {
        let scratch = self.shop.scratch()?;
        let file = scratch.path.join("download");
        let fetch = registry::fetch(&self.rules, url, u64::from(shape.disk_mib) << 20, &file);
        while_there_is_room(&scratch.path, fetch).await?;
        let (to_hash, file) = (std::fs::File::open(&file)?, std::fs::File::open(&file)?);
        let hash = move || blake3::Hasher::new().update_reader(to_hash).map(|it| it.finalize());
        let hash = tokio::task::spawn_blocking(hash).await??;
        Ok((Key::default().then(&(&name, hash.as_bytes())), Incoming::File(name, file)))
    }
}

/// The name that the file at `url` gets if its `destination` is a directory.
fn file_name_in(url: &str, destination: &str) -> anyhow::Result<String> {
    let url: reqwest::Url = url.parse().context("its URL is malformed")?;
    let path = percent_encoding::percent_decode_str(url.path()).decode_utf8_lossy();
    let name = Path::new(&*path).file_name().and_then(|it| it.to_str());
    let name = name.or((!destination.ends_with('/')).then_some("download"));
    Ok(name.context("its URL names no file, so its destination must")?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_is_named_for_the_end_of_its_urls_path() {
        let name = |path, to| file_name_in(&format!("http://127.0.0.1{path}"), to).ok();
        for path in ["/a/b%20c?d", "/a/b%20c/", "/..%2Fb%20c"] {
            assert_eq!(name(path, "/").as_deref(), Some("b c"));
        }
        assert!(name("", "/").is_none() && name("", "/file").is_some());
    }
}
