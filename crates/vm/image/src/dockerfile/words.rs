//! A Dockerfile's words: quotes, escapes and variables, which are nearly as in a shell.

use anyhow::{Context, bail, ensure};

use super::{Budget, UNKNOWN};
use crate::tuning::{COMPARISONS_PER_BYTE, MAX_MATCHED_BYTES, MAX_WORD_DEPTH};

/// Text with variables in it, whose values are known only once a build has got that far.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Word(Vec<Part>);

#[derive(Clone, Debug, PartialEq)]
enum Part {
    Text(String),
    /// As in `${name:-operand}`, or `${name/operand/replacement}`.
    Variable {
        name: String,
        operator: &'static str,
        operand: Word,
        replacement: Word,
    },
}

/// A longer one comes before any that begins it.
const OPERATORS: [&str; 12] = [":-", ":+", ":?", "-", "+", "?", "##", "#", "%%", "%", "//", "/"];

/// Gives a variable's value, if it is set.
pub type Lookup<'a> = &'a dyn Fn(&str) -> Option<String>;

impl Word {
    /// Just this text.
    pub fn literal(text: impl Into<String>) -> Self {
        Self(vec![Part::Text(text.into())])
    }

    /// Text in which variables count and quotes do not.
    pub fn with_variables(text: &str, budget: &Budget) -> anyhow::Result<Self> {
        Lexer::new(text, '\\', budget).unquoted()
    }

    /// The same, but a backtick may be escaped too.
    pub(super) fn of_here_document(text: &str, budget: &Budget) -> anyhow::Result<Self> {
        Lexer::new(text, '\\', budget).keep(Quoting::InHereDocument, &|_| false)
    }

    /// As [`Self::with_variables`], but one that is not set stays as it is written, as in the file
    /// name `$id.tsx`.
    pub fn keeping_unset(text: &str, budget: &Budget) -> anyhow::Result<Self> {
        Lexer { keeps_unset: true, ..Lexer::new(text, '\\', budget) }.unquoted()
    }

    fn push(&mut self, character: char) {
        match self.0.last_mut() {
            Some(Part::Text(text)) => text.push(character),
            _ => self.0.push(Part::Text(character.into())),
        }
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        let bytes = self.0.iter().map(|part| match part {
            Part::Text(text) => text.len(),
            Part::Variable { name, operand, replacement, .. } => {
                name.len() + operand.bytes() + replacement.bytes()
            }
        });
        size_of_val(&self.0[..]) + bytes.sum::<usize>()
    }

    pub(crate) fn expand(&self, lookup: Lookup, budget: &Budget) -> anyhow::Result<String> {
        let mut whole = String::new();
        for part in &self.0 {
            match part {
                Part::Text(text) => budget.spend(text.len()).map(|()| whole.push_str(text))?,
                Part::Variable { name, operator, operand, replacement } => {
                    let operands = [operand, replacement].map(|it| || it.expand(lookup, budget));
                    let value = evaluate(lookup(name), operator, operands, budget);
                    whole.push_str(&value.with_context(|| format!("${name}"))?);
                }
            }
        }
        Ok(whole)
    }
}

fn evaluate(
    value: Option<String>,
    operator: &str,
    [operand, replacement]: [impl Fn() -> anyhow::Result<String>; 2],
    budget: &Budget,
) -> anyhow::Result<String> {
    let is_set = value.as_ref().is_some_and(|it| !it.is_empty() || !operator.starts_with(':'));
    let value = value.unwrap_or_default();
    budget.spend(value.len())?;
    match (operator.trim_start_matches(':'), is_set) {
        ("+", _) if value == UNKNOWN => Ok(value),
        ("-", false) | ("+", true) => operand(),
        ("?", false) => bail!("it is not set. {}", operand()?),
        ("" | "-" | "+" | "?", _) => Ok(value),
        _ => {
            let operand = operand()?;
            ensure!(value.len().max(operand.len()) <= MAX_MATCHED_BYTES, "it is too long to match");
            match operator {
                "/" => replace(&value, &operand, &replacement()?, 1, budget),
                "//" => replace(&value, &operand, &replacement()?, usize::MAX, budget),
                _ => trim(&value, operator, &operand, budget),
            }
        }
    }
}

/// The characters of a pattern, without its escapes, and whether each is a wildcard.
fn characters_of(pattern: &str) -> impl Iterator<Item = (char, bool)> {
    let mut rest = pattern.chars();
    std::iter::from_fn(move || match rest.next()? {
        '\\' => Some((rest.next().unwrap_or('\\'), false)),
        character => Some((character, matches!(character, '*' | '?'))),
    })
}

fn replace(
    value: &str,
    pattern: &str,
    new: &str,
    most: usize,
    budget: &Budget,
) -> anyhow::Result<String> {
    let plain = characters_of(pattern).map(|(it, is_wildcard)| (!is_wildcard).then_some(it));
    let old: Option<String> = plain.collect();
    let old = old.context("Roost replaces only plain text, with no wildcard")?;
    budget.spend(value.matches(&old).take(most).count() * new.len())?;
    Ok(value.replacen(&old, new, most))
}

/// Removes a start or an end that matches a pattern.
fn trim(value: &str, operator: &str, operand: &str, budget: &Budget) -> anyhow::Result<String> {
    // Each start or end of the value is tried, and a star is tried at each place in that.
    let places = if operand.contains('*') { value.len() / 2 + 1 } else { 1 };
    budget.spend(value.len() * places * operand.len() / COMPARISONS_PER_BYTE)?;
    // Unlike `glob`, Docker gives no meaning to brackets or to two stars.
    let mut pieces = Vec::from_iter(characters_of(operand).map(|(it, is_wildcard)| {
        if is_wildcard { it.into() } else { glob::Pattern::escape(&it.to_string()) }
    }));
    pieces.dedup_by(|a, b| a == "*" && b == "*");
    let pattern = glob::Pattern::new(&pieces.concat())?;
    let halves = (0..=value.len()).filter_map(|at| value.split_at_checked(at));
    let cuts = halves
        .map(|(start, end)| if operator.starts_with('#') { (start, end) } else { (end, start) });
    let left = cuts.filter(|(cut, _)| pattern.matches(cut)).map(|(_, left)| left);
    let left = match operator.len() {
        1 => left.max_by_key(|it| it.len()),
        _ => left.min_by_key(|it| it.len()),
    };
    Ok(left.unwrap_or(value).into())
}

#[derive(Clone, Copy, PartialEq)]
enum Quoting {
    Outside,
    InDoubleQuotes,
    /// Quotes are characters like any other.
    Never,
    InHereDocument,
}

/// Reads the words of an instruction.
pub struct Lexer<'a> {
    /// What has not been read.
    pub rest: &'a str,
    escape: char,
    depth: usize,
    /// In a pattern, a wildcard keeps its escape.
    is_in_pattern: bool,
    keeps_unset: bool,
    /// It pays for each word that is read.
    pub budget: &'a Budget,
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str, escape: char, budget: &'a Budget) -> Self {
        Self { rest: text, escape, depth: 0, is_in_pattern: false, keeps_unset: false, budget }
    }

    /// Skips white space, and says whether a word follows.
    pub fn has_more(&mut self) -> bool {
        self.rest = self.rest.trim_start();
        !self.rest.is_empty()
    }

    /// Skips `text`, if that comes next.
    pub fn take(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    /// The text up to the first character that `ends` it, as it is.
    pub fn plain(&mut self, ends: impl Fn(char) -> bool) -> &'a str {
        let text;
        (text, self.rest) = self.rest.split_at(self.rest.find(ends).unwrap_or(self.rest.len()));
        text
    }

    /// The word up to the next white space that is not quoted.
    pub fn word(&mut self) -> anyhow::Result<Word> {
        self.keep(Quoting::Outside, &char::is_whitespace)
    }

    /// All the rest, as one word.
    pub fn whole(&mut self) -> anyhow::Result<Word> {
        self.keep(Quoting::Outside, &|_| false)
    }

    /// The same, with quotes as characters like any other.
    pub fn unquoted(&mut self) -> anyhow::Result<Word> {
        self.keep(Quoting::Never, &|_| false)
    }

    /// The word up to an equals sign or white space.
    pub fn name(&mut self) -> anyhow::Result<Word> {
        self.keep(Quoting::Outside, &|it| it == '=' || it.is_whitespace())
    }

    fn keep(&mut self, quoting: Quoting, ends: &dyn Fn(char) -> bool) -> anyhow::Result<Word> {
        let word = self.read(quoting, ends)?;
        self.budget.spend(word.bytes()).map(|()| word)
    }

    fn next_unless(&mut self, ends: &dyn Fn(char) -> bool) -> Option<char> {
        let character = self.rest.chars().next().filter(|&it| !ends(it))?;
        self.rest = &self.rest[character.len_utf8()..];
        Some(character)
    }

    fn read(&mut self, quoting: Quoting, ends: &dyn Fn(char) -> bool) -> anyhow::Result<Word> {
        let (mut word, escape) = (Word::default(), self.escape);
        let needs_no_escape = |it: char| match quoting {
            _ if it == '$' || it == escape => false,
            Quoting::Outside => false,
            Quoting::InDoubleQuotes => it != '"',
            Quoting::InHereDocument => it != '`',
            Quoting::Never => true,
        };
        while let Some(character) = self.next_unless(ends) {
            match (character, quoting) {
                _ if character == escape => {
                    let escaped = self.next_unless(&needs_no_escape);
                    if self.is_in_pattern && escaped.is_some() {
                        word.push('\\');
                    }
                    word.push(escaped.unwrap_or(escape));
                }
                ('\'', Quoting::Outside) => {
                    word.0.push(Part::Text(self.plain(|it| it == '\'').into()));
                    ensure!(self.take("'"), "a single quote is not closed");
                }
                ('"', Quoting::Outside) => {
                    word.0.extend(self.read(Quoting::InDoubleQuotes, &|it| it == '"')?.0);
                    ensure!(self.take("\""), "a double quote is not closed");
                }
                ('$', _) => word.0.push(self.variable()?),
                _ => word.push(character),
            }
        }
        word.0.shrink_to_fit();
        Ok(word)
    }

    /// What follows a dollar sign.
    fn variable(&mut self) -> anyhow::Result<Part> {
        let is_braced = self.take("{");
        let name = self.plain(|it| !it.is_alphanumeric() && it != '_').to_owned();
        if name.is_empty() {
            ensure!(!is_braced, "a variable has no name");
            return Ok(Part::Text("$".into()));
        }
        if !is_braced || self.take("}") {
            let (operator, operand) = match (self.keeps_unset && self.depth == 0, is_braced) {
                (false, _) => Default::default(),
                (true, false) => ("-", Word::literal(format!("${name}"))),
                (true, true) => ("-", Word::literal(format!("${{{name}}}"))),
            };
            return Ok(Part::Variable { name, operator, operand, replacement: Word::default() });
        }
        let unclosed = || format!("${{{name} lacks its closing brace");
        let operator = OPERATORS.into_iter().find(|it| self.take(it)).with_context(unclosed)?;
        self.depth += 1;
        ensure!(self.depth <= MAX_WORD_DEPTH, "variables may be nested {MAX_WORD_DEPTH} deep");
        let was_in_pattern = self.is_in_pattern;
        self.is_in_pattern |= operator.starts_with(['#', '%', '/']);
        let ends = |it| it == '}' || it == '/' && operator.starts_with('/');
        let operand = self.read(Quoting::Outside, &ends)?;
        self.is_in_pattern = was_in_pattern;
        self.take("/");
        let replacement = self.read(Quoting::Outside, &|it| it == '}')?;
        self.depth -= 1;
        ensure!(self.take("}"), unclosed());
        Ok(Part::Variable { name, operator, operand, replacement })
    }
}
