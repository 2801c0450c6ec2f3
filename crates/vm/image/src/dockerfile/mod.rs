//! Reads a Dockerfile into a [`Recipe`].
//!
//! The client does so to learn which files of its [`context`] each `COPY` needs, and the host does so
//! again to build.

mod budget;
pub mod context;
mod lines;
mod mounts;
mod patterns;
#[cfg(test)]
mod tests;
mod text;
mod words;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use roost_types::Pairs;

pub use self::budget::Budget;
use self::lines::{HereDocument, Instruction};
pub(crate) use self::mounts::CacheMount;
pub use self::text::read_text;
use self::words::Lexer;
pub use self::words::Word;
use crate::recipe::{Command, Copy, Effect, Files, Owner, Recipe, Source, Stage, Step};
use crate::tuning::MAX_SETTINGS_BYTES;

/// Stands for the value of a variable that only the stage's image could have set.
const UNKNOWN: &str = "\0";
/// Every step gets these arguments, in both cases, though no `ARG` declares them.
const PROXIES: [&str; 5] = ["HTTP_PROXY", "HTTPS_PROXY", "FTP_PROXY", "NO_PROXY", "ALL_PROXY"];
/// With this argument, Docker gives each step a host name.
const HOSTNAME: &str = "BUILDKIT_SANDBOX_HOSTNAME";
/// Runs its argument as a file, by the interpreter that its first line names.
const RUN_AS_FILE: &str =
    r#"file=/dev/shm/script.$$; printf %s "$1" >$file && /.roost/bin/chmod +x $file && exec $file"#;

/// The stage `target`, or else the last, with the stages that it needs. `arguments` are for `ARG`.
pub fn parse(text: &str, arguments: &Pairs, target: Option<&str>) -> anyhow::Result<Recipe> {
    let budget = &Budget::default();
    let text = &text::clean(text)?;
    let (escape, instructions) = lines::cut(text, budget)?;
    ensure!(!arguments.contains_key(HOSTNAME), "Roost does not support the argument {HOSTNAME}");
    let platform =
        [("PLATFORM", "linux/amd64"), ("OS", "linux"), ("ARCH", "amd64"), ("VARIANT", "")];
    let for_both = |(name, value): (&str, &str)| {
        ["TARGET", "BUILD"].map(|whose| (format!("{whose}{name}"), value.to_owned()))
    };
    let globals = platform.into_iter().flat_map(for_both).collect();
    let (done, open, declared, needless) = Default::default();
    let mut parser = Parser { escape, budget, arguments, globals, done, open, declared, needless };
    for instruction in &instructions {
        let place = || format!("line {}", instruction.line);
        parser.add(instruction).with_context(place)?;
    }
    parser.done.push(parser.open.take().context("it has no FROM")?);
    parser.check_order_of_stages()?;
    if let Some(target) = target {
        let last = parser.named(target).with_context(|| format!("it has no stage {target:?}"))?;
        parser.done.truncate(last + 1);
    }
    let (proxies, warnings) = (proxies(arguments), parser.warnings(lines::directives(text)?));
    let stages = needed(parser.done.into_iter().map(|it| it.stage).collect());
    Ok(Recipe { proxies, warnings, ..Recipe::of_stages(stages) })
}

fn proxies(arguments: &Pairs) -> Pairs {
    let given = |name: String| {
        let in_any_case = || Some(arguments.iter().find(|it| it.0.eq_ignore_ascii_case(&name))?.1);
        arguments.get(&name).or_else(in_any_case).cloned().map(|value| (name, value))
    };
    PROXIES.iter().flat_map(|&it| [it.into(), it.to_lowercase()]).filter_map(given).collect()
}

/// Leaves out the stages that the last does not need.
fn needed(mut stages: Vec<Stage>) -> Vec<Stage> {
    let mut is_needed = vec![false; stages.len() - 1];
    is_needed.push(true);
    for (index, stage) in stages.iter_mut().enumerate().rev() {
        if is_needed[index] {
            earlier_stages(stage).for_each(|earlier| is_needed[*earlier] = true);
        }
    }
    let mut kept = is_needed.iter();
    stages.retain(|_| kept.next() == Some(&true));
    for earlier in stages.iter_mut().flat_map(earlier_stages) {
        *earlier = is_needed[..*earlier].iter().filter(|&&it| it).count();
    }
    stages
}

fn earlier_stages(Stage { from, steps, .. }: &mut Stage) -> impl Iterator<Item = &mut usize> {
    let copied = steps.iter_mut().filter_map(|step| match &mut step.effect {
        Effect::Copy(Copy { files: Files::Stage(earlier, _), .. }) => Some(earlier),
        _ => None,
    });
    copied.chain(if let Source::Stage(earlier) = from { Some(earlier) } else { None })
}

struct Parser<'a> {
    escape: char,
    budget: &'a Budget,
    arguments: &'a Pairs,
    /// The `ARG`s before the first `FROM`.
    globals: Pairs,
    done: Vec<Parsed>,
    open: Option<Parsed>,
    /// The names that any `ARG` has.
    declared: BTreeSet<String>,
    /// The instructions so far that a machine has no use for.
    needless: BTreeSet<String>,
}

struct Parsed {
    /// Its number and any name. An image that is only copied from has neither.
    names: Vec<String>,
    stage: Stage,
    /// Its `ENV` and its `ARG`s so far, as far as the file itself tells.
    environment: Pairs,
    arguments: Pairs,
    /// Its `ARG`s that have no value.
    unset: BTreeSet<String>,
}

impl Parsed {
    fn new(from: Source) -> Self {
        let (names, environment, arguments, unset) = Default::default();
        Self { names, stage: Stage::new(from, Vec::new()), environment, arguments, unset }
    }

    fn foresee(&self, word: &Word, budget: &Budget) -> anyhow::Result<String> {
        let lookup = |name: &str| {
            let value = self.environment.get(name).or(self.arguments.get(name));
            value.cloned().or_else(|| (!self.unset.contains(name)).then(|| UNKNOWN.into()))
        };
        word.expand(&lookup, budget)
    }

    fn note(&mut self, effect: &Effect, budget: &Budget) -> anyhow::Result<()> {
        if let Effect::Run(_, mounts) = effect {
            for options in mounts {
                CacheMount::parse(&self.foresee(options, budget)?)?;
            }
        }
        let pairs = match effect {
            Effect::Env(pairs) => pairs,
            Effect::Arg(pairs) => {
                for (name, word) in pairs {
                    self.arguments.insert(name.clone(), self.foresee(word, budget)?);
                }
                return Ok(());
            }
            Effect::Shell(list)
            | Effect::Run(Command::Exec(list), _)
            | Effect::Entrypoint(Command::Exec(list))
            | Effect::Cmd(Command::Exec(list)) => return budget.spend_on(list),
            _ => return Ok(()),
        };
        let mut values = Pairs::new();
        for (name, word) in pairs {
            values.insert(name.clone(), self.foresee(word, budget)?);
        }
        self.environment.extend(values);
        // The build would refuse this too, but only once it had got here.
        let bytes = self.environment.iter().map(|(name, value)| name.len() + value.len());
        ensure!(bytes.sum::<usize>() <= MAX_SETTINGS_BYTES, "the stage's ENV is too long");
        Ok(())
    }
}

/// An instruction's `--name=value`s.
type Flags = Vec<(String, Word)>;

impl Parser<'_> {
    fn add(&mut self, instruction: &Instruction) -> anyhow::Result<()> {
        let Instruction { keyword, arguments, documents, .. } = instruction;
        let mut words = Lexer::new(arguments, self.escape, self.budget);
        let effects = match &**keyword {
            "EXPOSE" | "HEALTHCHECK" | "LABEL" | "MAINTAINER" => {
                self.needless.insert(keyword.clone());
                Vec::new()
            }
            "ARG" | "ENV" | "USER" | "WORKDIR" if arguments.starts_with("--") => {
                bail!("{keyword} takes no flags")
            }
            "FROM" => return self.begin_stage(words),
            "ARG" if self.open.is_none() => {
                for (name, word) in self.declare(words)? {
                    let value = self.with_globals(&word)?;
                    self.globals.insert(name, value);
                }
                return Ok(());
            }
            "ARG" => vec![Effect::Arg(self.declare(words)?)],
            "ENV" => vec![Effect::Env(self.assignments(words)?)],
            "WORKDIR" => vec![Effect::Workdir(words.whole()?)],
            "USER" => vec![Effect::User(words.whole()?)],
            "STOPSIGNAL" => vec![Effect::StopSignal(words.word()?)],
            "VOLUME" => vec![Effect::Volume(self.paths(words, &[], &mut Vec::new())?)],
            "SHELL" => {
                let shell = list(arguments).filter(|shell| !shell.is_empty());
                vec![Effect::Shell(shell.context("SHELL takes a list in JSON")?)]
            }
            "ENTRYPOINT" => vec![Effect::Entrypoint(command(arguments))],
            "CMD" => vec![Effect::Cmd(command(arguments))],
            "RUN" => vec![run(words, documents)?],
            "COPY" | "ADD" => self.copy(keyword == "ADD", words, documents)?,
            "ONBUILD" => bail!("Roost does not support ONBUILD"),
            _ => bail!("{:?} is no instruction", crate::records::log::plain(keyword, 40)),
        };
        ensure!(!arguments.is_empty(), "{keyword} needs an argument");
        let open = self.open.as_mut().context("only ARG may come before the first FROM")?;
        for effect in effects {
            open.note(&effect, self.budget)?;
            let text = format!("{keyword} {}", &arguments[..arguments.floor_char_boundary(500)]);
            self.budget.spend(size_of::<Step>() + text.len())?;
            open.stage.steps.push(Step { text, effect, skips_cache: false });
        }
        Ok(())
    }

    fn warnings(&self, mut directives: Pairs) -> Vec<String> {
        directives.remove("escape");
        let directives = directives.into_keys().map(|name| format!("`# {name}`")).collect();
        let is_used =
            |it: &String| self.declared.contains(it) || PROXIES.contains(&&*it.to_uppercase());
        let unused = Vec::from_iter(self.arguments.keys().filter(|it| !is_used(it)).cloned());
        let lists = [
            ("a machine has no use for", Vec::from_iter(self.needless.iter().cloned())),
            ("no ARG declares", unused),
            ("Roost reads the file itself and checks no style, so it has no use for", directives),
        ];
        let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
        lists.map(|(what, names)| format!("{what} {}", names.join(", "))).collect()
    }

    /// A `--from` that came before its stage has been taken for an image.
    fn check_order_of_stages(&self) -> anyhow::Result<()> {
        for copied in self.done.iter().filter(|it| it.names.is_empty()) {
            if let Source::ImageOrRegistry(name) = &copied.stage.from
                && let Some(later) = self.named(name).map(|at| &self.done[at].stage)
            {
                let is_that_image = later.from == copied.stage.from && later.steps.is_empty();
                ensure!(is_that_image, "the stage {name} must come before any that copies from it");
            }
        }
        Ok(())
    }

    fn with_globals(&self, word: &Word) -> anyhow::Result<String> {
        word.expand(&|name| self.globals.get(name).cloned(), self.budget)
    }

    fn named(&self, name: &str) -> Option<usize> {
        self.done.iter().position(|it| it.names.iter().any(|it| it.eq_ignore_ascii_case(name)))
    }

    fn begin_stage(&mut self, mut words: Lexer) -> anyhow::Result<()> {
        self.done.extend(self.open.take());
        for (name, value) in flags(&mut words)? {
            ensure!(name == "platform", "FROM has no flag --{name}");
            let platform = self.with_globals(&value)?;
            let is_ours = matches!(platform.trim_start_matches("linux/"), "amd64" | "x86_64" | "");
            ensure!(is_ours, "machines run linux/amd64, and not {platform:?}");
        }
        let image = self.with_globals(&words.word()?)?;
        let mut parsed = match (self.named(&image), &*image) {
            (_, "") => bail!("FROM names no image"),
            (Some(earlier), _) => {
                let Parsed { environment, arguments, unset, .. } = &self.done[earlier];
                self.budget.spend_on(unset)?;
                self.budget.spend_on_pairs(environment)?;
                self.budget.spend_on_pairs(arguments)?;
                let (environment, arguments) = (environment.clone(), arguments.clone());
                Parsed {
                    environment,
                    arguments,
                    unset: unset.clone(),
                    ..Parsed::new(Source::Stage(earlier))
                }
            }
            (None, "scratch") => Parsed::new(Source::Scratch),
            (None, _) => Parsed::new(Source::ImageOrRegistry(image)),
        };
        parsed.stage.is_dockers = true;
        parsed.names.push(self.done.iter().filter(|it| !it.names.is_empty()).count().to_string());
        match Vec::from_iter(words.rest.split_whitespace())[..] {
            [] => {}
            [word, name] if word.eq_ignore_ascii_case("as") => {
                ensure!(self.named(name).is_none(), "there is already a stage {name}");
                parsed.names.push(name.into());
            }
            _ => bail!("expected FROM IMAGE, or FROM IMAGE AS NAME"),
        }
        self.open = Some(parsed);
        Ok(())
    }

    /// The values that an `ARG` gives. A name that gets none stays unset.
    fn declare(&mut self, mut words: Lexer) -> anyhow::Result<Vec<(String, Word)>> {
        let mut declared = Vec::new();
        while words.has_more() {
            let name = self.variable_name(&mut words)?;
            let default = words.take("=").then(|| words.word()).transpose()?;
            let given = self.arguments.get(&name).map(Word::literal);
            let value = given.or(default).or_else(|| self.globals.get(&name).map(Word::literal));
            self.budget.spend(name.len() + value.as_ref().map_or(0, Word::bytes))?;
            self.declared.insert(name.clone());
            match (value, &mut self.open) {
                (Some(value), _) => declared.push((name, value)),
                (None, Some(open)) => drop(open.unset.insert(name)),
                (None, None) => {}
            }
        }
        Ok(declared)
    }

    fn variable_name(&self, words: &mut Lexer) -> anyhow::Result<String> {
        let name = match (&self.open, words.name()?) {
            (Some(open), name) => open.foresee(&name, self.budget)?,
            (None, name) => self.with_globals(&name)?,
        };
        ensure!(!name.contains(UNKNOWN), "a name has a variable that no ARG or ENV sets");
        ensure!(!name.is_empty(), "a variable has no name");
        Ok(name)
    }

    /// `ENV name=value …`, or the older `ENV name value`.
    fn assignments(&self, mut words: Lexer) -> anyhow::Result<Vec<(String, Word)>> {
        let mut pairs = Vec::new();
        while words.has_more() {
            let name = self.variable_name(&mut words)?;
            let value = match words.take("=") {
                true => words.word()?,
                false if pairs.is_empty() && words.has_more() => words.whole()?,
                false => bail!("expected {name}=VALUE"),
            };
            pairs.push((name, value));
        }
        Ok(pairs)
    }

    /// The stage that `--from` names. An image becomes a stage of its own.
    fn copied_stage(&mut self, from: &Word) -> anyhow::Result<usize> {
        let from = self.with_globals(from)?;
        let is_itself = |it: &Parsed| it.names.iter().any(|it| it.eq_ignore_ascii_case(&from));
        ensure!(!self.open.as_ref().is_some_and(is_itself), "a stage cannot copy from itself");
        let (named, source) = (self.named(&from), Source::ImageOrRegistry(from.clone()));
        ensure!(named.is_some() || from.parse::<u64>().is_err(), "no earlier stage is {from}");
        let is_same = |it: &Parsed| it.names.is_empty() && it.stage.from == source;
        Ok(named.or(self.done.iter().position(is_same)).unwrap_or_else(|| {
            self.done.push(Parsed::new(source));
            self.done.len() - 1
        }))
    }

    fn copy(
        &mut self,
        is_add: bool,
        mut words: Lexer,
        documents: &[HereDocument],
    ) -> anyhow::Result<Vec<Effect>> {
        let mut flags = BTreeMap::from_iter(flags(&mut words)?);
        let (owner, mode) = (flags.remove("chown"), flags.remove("chmod"));
        let link = flags.remove("link").map(|it| self.with_globals(&it)).transpose()?;
        let follows_links = match link.map(|it| it.to_lowercase()).as_deref() {
            None | Some("false") => true,
            // An owner is looked up in the stage's files, so Docker then makes a usual copy.
            Some("" | "true") => owner.is_some(),
            Some(other) => bail!("--link takes true or false, and not {other:?}"),
        };
        let from = (!is_add).then(|| flags.remove("from")).flatten();
        if let Some((name, _)) = flags.pop_first() {
            bail!("Roost does not support the flag --{name} here");
        }
        let mut all = Vec::new();
        let mut paths = self.paths(words, documents, &mut all)?;
        let destination = paths.pop().filter(|_| paths.len() + all.len() > 0);
        let destination = destination.context("it needs a source and a destination")?;
        match from {
            Some(from) => all.push(Files::Stage(self.copied_stage(&from)?, paths)),
            None => self.in_context(paths, is_add, &mut all)?,
        }
        let repeated = [&destination].into_iter().chain(&owner).chain(&mode).map(Word::bytes);
        self.budget.spend(all.len() * (size_of::<Effect>() + repeated.sum::<usize>()))?;
        let copy = |files| {
            let owner = owner.clone().map_or(Owner::Kept, Owner::Named);
            let unpacks = is_add && matches!(files, Files::Context { .. });
            let (destination, mode) = (destination.clone(), mode.clone());
            Effect::Copy(Copy { files, destination, owner, mode, unpacks, follows_links })
        };
        Ok(all.into_iter().map(copy).collect())
    }

    /// Paths in either form. Any here-documents among them go into `texts`.
    fn paths(
        &self,
        words: Lexer,
        documents: &[HereDocument],
        texts: &mut Vec<Files>,
    ) -> anyhow::Result<Vec<Word>> {
        match list(words.rest) {
            Some(all) => {
                all.iter().map(|it| Lexer::new(it, self.escape, self.budget).unquoted()).collect()
            }
            None => paths_and_texts(words, documents, texts),
        }
    }

    fn in_context(
        &self,
        paths: Vec<Word>,
        is_add: bool,
        all: &mut Vec<Files>,
    ) -> anyhow::Result<()> {
        let (Some(open), mut patterns) = (&self.open, Vec::new()) else { return Ok(()) };
        for path in paths {
            let pattern = open.foresee(&path, self.budget)?;
            let is_url = pattern.starts_with("https://") || pattern.starts_with("http://");
            let is_git = ["git@", "git://", "ssh://"].iter().any(|it| pattern.starts_with(it))
                || is_url
                    && pattern.split(['#', '?']).next().is_some_and(|it| it.ends_with(".git"));
            ensure!(!is_git, "use RUN git clone for a repository");
            ensure!(is_add || !is_url, "use ADD for a URL");
            if is_add && is_url {
                all.push(Files::Url(path));
                continue;
            }
            ensure!(!pattern.contains(UNKNOWN), "a source has a variable that no ARG or ENV sets");
            patterns.push(pattern);
        }
        all.extend(
            (!patterns.is_empty()).then(|| Files::Context { patterns, upload: String::new() }),
        );
        Ok(())
    }
}

/// The words of a `COPY`, but for its here-documents, which go into `texts`.
fn paths_and_texts(
    mut words: Lexer,
    documents: &[HereDocument],
    texts: &mut Vec<Files>,
) -> anyhow::Result<Vec<Word>> {
    let (mut paths, mut documents) = (Vec::new(), documents.iter().peekable());
    while words.has_more() {
        match documents.next_if(|it| words.take(&it.marker)) {
            Some(it) if it.has_variables() => {
                texts.push(Files::Text(
                    it.name.clone(),
                    Word::of_here_document(&it.text, words.budget)?,
                ));
            }
            Some(it) => texts.push(Files::Text(it.name.clone(), Word::literal(&it.text))),
            None => paths.push(words.word()?),
        }
    }
    Ok(paths)
}

/// Two hyphens alone end them.
fn flags(words: &mut Lexer) -> anyhow::Result<Flags> {
    let (mut flags, mut seen) = (Flags::new(), BTreeSet::new());
    while words.has_more() && words.take("--") {
        let name = words.plain(|it| it == '=' || it.is_whitespace());
        let has_value = words.take("=");
        if name.is_empty() && !has_value {
            words.has_more();
            break;
        }
        let needs_value = matches!(name, "chown" | "chmod" | "from" | "platform");
        ensure!(has_value || !needs_value, "expected --{name}=VALUE");
        ensure!(name == "mount" || seen.insert(name), "it has the flag --{name} twice");
        flags.push((name.into(), words.word()?));
    }
    Ok(flags)
}

fn list(text: &str) -> Option<Vec<String>> {
    serde_json::from_str(text).ok()
}

fn command(text: &str) -> Command {
    let text = text.strip_prefix("-- ").map_or(text, str::trim_start);
    list(text).map_or_else(|| Command::Shell(text.into()), Command::Exec)
}

fn run(mut words: Lexer, documents: &[HereDocument]) -> anyhow::Result<Effect> {
    let (mounts, others): (Flags, Flags) =
        flags(&mut words)?.into_iter().partition(|(name, _)| name == "mount");
    for (name, value) in others {
        let value = value.expand(&|_| None, words.budget)?;
        // A step has a machine of its own, with all its network and all its privileges.
        let is_so = matches!(
            (&*name, &*value),
            ("network", "default" | "host") | ("security", "sandbox" | "insecure")
        );
        ensure!(is_so, "Roost does not support RUN --{name}={value}");
    }
    let command = match documents {
        [] => command(words.rest),
        [only] if only.marker == words.rest && only.text.starts_with("#!") => {
            Command::Exec(["/bin/sh", "-c", RUN_AS_FILE, "sh", &only.text].map(Into::into).into())
        }
        [only] if only.marker == words.rest => Command::Shell(only.text.clone()),
        _ => {
            let texts = documents.iter().map(|it| format!("\n{}{}", it.text, it.name));
            Command::Shell(words.rest.to_owned() + &String::from_iter(texts))
        }
    };
    ensure!(command != Command::Exec(Vec::new()), "RUN needs a command");
    Ok(Effect::Run(command, mounts.into_iter().map(|(_, options)| options).collect()))
}
