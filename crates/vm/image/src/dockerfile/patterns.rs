//! The patterns of `COPY` and `.dockerignore`: those of Go's `filepath.Match`, and `**` for any directories.

use std::iter::Peekable;
use std::str::Chars;

use anyhow::Context;
use regex::Regex;

pub struct Pattern {
    /// What every match begins with.
    pub start: String,
    /// For what follows that, unless nothing may.
    rest: Option<Regex>,
}

impl Pattern {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let (start, rest) = text.split_at(text.find(['*', '?', '[', '\\']).unwrap_or(text.len()));
        let compile = || Regex::new(&format!("(?s)^{}$", expression(rest)?)).ok();
        let rest = (!rest.is_empty())
            .then(|| compile().with_context(|| format!("{text:?} is no pattern")));
        Ok(Self { start: start.into(), rest: rest.transpose()? })
    }

    pub fn matches(&self, path: &str) -> bool {
        let Some(rest) = path.strip_prefix(&self.start) else { return false };
        self.rest.as_ref().map_or(rest.is_empty(), |it| it.is_match(rest))
    }
}

fn literal(character: char) -> String {
    regex::escape(&character.to_string())
}

fn expression(pattern: &str) -> Option<String> {
    let (mut whole, mut rest) = (String::new(), pattern.chars().peekable());
    while let Some(character) = rest.next() {
        whole += &match character {
            '*' if rest.next_if_eq(&'*').is_none() => "[^/]*".into(),
            '*' if rest.next_if_eq(&'/').is_some() => "(.*/)?".into(),
            '*' => ".*".into(),
            '?' => "[^/]".into(),
            '[' => format!("[[{}]&&[^/]]", class(&mut rest)?),
            '\\' => rest.next().map(literal).unwrap_or_default(),
            _ => literal(character),
        };
    }
    Some(whole)
}

/// Reads what follows an opening bracket. Only a caret negates it.
fn class(rest: &mut Peekable<Chars>) -> Option<String> {
    let mut members = String::from_iter(rest.next_if_eq(&'^'));
    members.extend(rest.next_if_eq(&']').map(literal));
    loop {
        members += &match rest.next()? {
            ']' => return Some(members),
            '-' => "-".into(),
            '\\' => literal(rest.next()?),
            other => literal(other),
        };
    }
}
