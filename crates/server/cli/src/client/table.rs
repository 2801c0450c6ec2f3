//! What a command prints: JSON for programs, tables for people.

use std::io::{self, Write};

use serde_json::Value;

/// A column: its heading, and the JSON field that fills it.
pub type Column = (&'static str, &'static str);

/// Where a command's result goes.
#[derive(Clone, Copy)]
pub struct Output {
    /// Whether to print the API's JSON, not text.
    pub json: bool,
}

impl Output {
    /// Prints `answer`, or for a person `text`.
    pub fn say(self, answer: &Value, text: impl std::fmt::Display) -> anyhow::Result<()> {
        let mut out = io::stdout().lock();
        let written = if self.json { writeln!(out, "{answer:#}") } else { writeln!(out, "{text}") };
        match written {
            // As in `roost ls | head`: the reader has all that it wants.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            other => Ok(other?),
        }
    }

    /// Prints the list that `answer` has under `key`, an item to a line.
    pub fn table(self, answer: &Value, key: &str, columns: &[Column]) -> anyhow::Result<()> {
        let items = answer[key].as_array().map_or(&[][..], Vec::as_slice);
        let mut rows = vec![columns.iter().map(|(heading, _)| (*heading).to_owned()).collect()];
        for item in items {
            rows.push(columns.iter().map(|(_, field)| cell(&item[field])).collect());
        }
        self.say(answer, align(&rows))
    }

    /// Prints one thing, a field to a line, with its name first.
    pub fn fields(self, answer: &Value) -> anyhow::Result<()> {
        let fields = answer.as_object().into_iter().flatten();
        let mut rows: Vec<_> = fields.map(|(key, value)| vec![key.clone(), cell(value)]).collect();
        rows.sort_by_key(|row| row[0] != "name");
        self.say(answer, align(&rows))
    }
}

/// A JSON value as a person would write it.
pub fn cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn align(rows: &[Vec<String>]) -> String {
    let columns = rows.first().map_or(0, Vec::len);
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: Vec<usize> = (0..columns).filter_map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_are_as_wide_as_their_widest_cell() {
        let rows = [["NAME", "EPOCH"], ["brisk-vole", "7"]];
        let rows = rows.map(|row| row.map(str::to_owned).to_vec());
        assert_eq!(align(&rows), "NAME        EPOCH\nbrisk-vole  7");
    }
}
