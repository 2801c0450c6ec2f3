//! Cuts a Dockerfile into instructions: its directives, comments, continued lines and here-documents.

use anyhow::{Context, bail, ensure};
use roost_types::Pairs;

use super::Budget;
use super::words::Lexer;
use crate::tuning::MAX_STEPS;

/// One instruction, with its continued lines joined.
pub struct Instruction {
    /// The number of its first line.
    pub line: usize,
    /// In capitals.
    pub keyword: String,
    pub arguments: String,
    pub documents: Vec<HereDocument>,
}

pub struct HereDocument {
    /// As the instruction has it, such as `<<-"EOF"`.
    pub marker: String,
    /// What its last line says.
    pub name: String,
    /// Without the tabs that its marker asks to strip.
    pub text: String,
}

impl HereDocument {
    pub fn has_variables(&self) -> bool {
        !self.marker.contains(['\'', '"'])
    }
}

/// The file's escape character, and its instructions.
pub fn cut(text: &str, budget: &Budget) -> anyhow::Result<(char, Vec<Instruction>)> {
    let (escape, mut instructions) = (escape_of(text)?, Vec::new());
    let mut lines = (1..).zip(text.lines());
    let says_something =
        |(_, line): &(usize, &str)| !matches!(line.trim().chars().next(), None | Some('#'));
    while let Some((line, mut part)) = lines.find(says_something) {
        ensure!(instructions.len() < MAX_STEPS, "it may have {MAX_STEPS} instructions");
        let mut whole = String::new();
        while let Some(start) = part.trim_end().strip_suffix(escape) {
            whole.push_str(start);
            part = lines.find(says_something).map_or("", |(_, next)| next);
        }
        whole.push_str(part);
        let whole = whole.trim();
        let (keyword, arguments) = whole.split_once(char::is_whitespace).unwrap_or((whole, ""));
        let (keyword, arguments) =
            (keyword.to_ascii_uppercase(), arguments.trim_start().to_owned());
        let mut documents = Vec::new();
        if matches!(&*keyword, "RUN" | "COPY" | "ADD" | "ONBUILD") {
            documents = markers(&arguments, budget).with_context(|| format!("line {line}"))?;
        }
        for HereDocument { marker, name, text } in &mut documents {
            let unended = || format!("line {line}: no line ends the here-document {name}");
            loop {
                let (_, next) = lines.next().with_context(unended)?;
                match if marker.contains("<<-") { next.trim_start_matches('\t') } else { next } {
                    last if last == name => break,
                    next => text.extend([next, "\n"]),
                }
            }
        }
        instructions.push(Instruction { line, keyword, arguments, documents });
    }
    Ok((escape, instructions))
}

/// The directives at the top of the file, by their names in lower case.
pub fn directives(text: &str) -> anyhow::Result<Pairs> {
    let lines = text.lines().map_while(|line| line.trim().strip_prefix('#')?.split_once('='));
    let lines = lines.map(|(name, value)| (name.trim().to_lowercase(), value.trim()));
    let mut all = Pairs::new();
    // Any other name makes a comment, after which there are no directives.
    for (name, value) in lines.take_while(|it| matches!(&*it.0, "syntax" | "escape" | "check")) {
        ensure!(!all.contains_key(&name), "it has the directive `{name}` twice");
        all.insert(name, value.into());
    }
    Ok(all)
}

fn escape_of(text: &str) -> anyhow::Result<char> {
    match directives(text)?.get("escape").map(String::as_str) {
        None | Some("\\") => Ok('\\'),
        Some("`") => Ok('`'),
        Some(_) => bail!("the directive `escape` takes a backslash or a backtick"),
    }
}

/// The here-documents that these arguments announce, with no text yet. As in Docker, a marker is a
/// word of its own, so `$((1<<2))` has none.
fn markers(arguments: &str, budget: &Budget) -> anyhow::Result<Vec<HereDocument>> {
    let (mut quote, mut is_escaped) = (None, false);
    let is_gap = |character: char| {
        match character {
            _ if std::mem::take(&mut is_escaped) => {}
            _ if quote == Some(character) => quote = None,
            '\\' if quote != Some('\'') => is_escaped = true,
            '\'' | '"' if quote.is_none() => quote = Some(character),
            _ => return quote.is_none() && character.is_whitespace(),
        }
        false
    };
    let (mut words, mut documents) =
        (arguments.split(is_gap).filter(|it| !it.is_empty()), Vec::new());
    let mut is_arithmetic = false;
    while let Some(word) = words.next() {
        is_arithmetic = (is_arithmetic || word.contains("((")) && !word.contains("))");
        let rest = word.trim_start_matches(|it: char| it.is_ascii_digit()).strip_prefix("<<");
        let Some(rest) = rest.filter(|rest| !is_arithmetic && !rest.contains('<')) else {
            continue;
        };
        let (marker, name) = match rest.strip_prefix('-').unwrap_or(rest) {
            "" => words.next().map(|name| (format!("{word} {name}"), name)).unwrap_or_default(),
            name => (word.into(), name),
        };
        let name = name.split(['>', '|', ';', '&']).next().unwrap_or_default();
        let name =
            Lexer::new(name, '\\', budget).whole().and_then(|it| it.expand(&|_| None, budget));
        budget.spend(marker.len())?;
        if let Some(name) = name.ok().filter(|name| !name.is_empty()) {
            documents.push(HereDocument { marker, name, text: String::new() });
        }
    }
    Ok(documents)
}
