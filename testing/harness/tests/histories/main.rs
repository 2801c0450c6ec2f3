//! Hand-made histories. Each check must catch its planted violation, and only that, and must pass
//! the lawful history that looks most like it.

mod api;
mod checkpoints;
mod guests;
mod linux;
mod load;
mod puts;
mod script;
mod storage;
mod streams;

use proptest::prelude::*;
use roost_harness::history::{Entry, Header, History, ParseError, VERSION};

fn lines() -> Vec<String> {
    let history = storage::eventful().history;
    let header = Entry::Header(Header { version: VERSION, ..Header::default() });
    let exchanges = history.exchanges.into_iter().map(|it| Entry::Exchange(Box::new(it)));
    let echoes = history.echoes.into_iter().map(Entry::Echo);
    let entries = [header]
        .into_iter()
        .chain(exchanges)
        .chain(echoes)
        .chain(history.faults.into_iter().map(Entry::Fault));
    entries.map(|entry| serde_json::to_string(&entry).expect("entries are plain data")).collect()
}

#[test]
fn a_saved_record_gets_the_same_verdict_and_another_version_gets_none() {
    let text = lines().join("\n");
    let verdict = |history: &History| roost_harness::checker::check(history).to_string();
    assert_eq!(verdict(&History::parse(&text).unwrap()), verdict(&storage::eventful().history));
    let future = text.replacen(r#""version":2"#, r#""version":3"#, 1);
    assert!(matches!(History::parse(&future), Err(ParseError::Version(3))));
}

#[test]
fn the_documents_list_every_promise() {
    let page = include_str!("../../../../docs/promises.md");
    for promise in roost_harness::checker::Promise::ALL {
        assert!(page.contains(&format!("| `{}` |", promise.id())), "{}", promise.id());
    }
}

proptest! {
    #[test]
    fn a_mangled_record_never_panics(
        edits in prop::collection::vec((any::<usize>(), "[0-9]{1,19}|18446744073709551615|.{0,3}"), 1..4),
    ) {
        let mut text = lines().join("\n");
        for (at, junk) in edits {
            let digits: Vec<_> = text.match_indices(|c: char| c.is_ascii_digit()).map(|it| it.0).collect();
            let at = digits[at % digits.len()];
            text.replace_range(at..=at, &junk);
        }
        if let Ok(history) = History::parse(&text) {
            roost_harness::checker::check(&history);
        }
    }
}
