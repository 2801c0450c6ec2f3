//! The ledger against a guest played by hand: it must accept all that Roost may do, and catch the rest.

use std::collections::HashMap;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use roost_client::probe::{self, Read};

#[derive(Clone, Default)]
struct Memory {
    sums: HashMap<u64, u64>,
    boot: u64,
    counter: u64,
}

struct Play {
    ledger: Ledger,
    found: Findings,
    memory: Memory,
    saved: Memory,
    volume: HashMap<u64, u64>,
    volume_changed: bool,
    epoch: u64,
    host: &'static str,
    rng: SmallRng,
}

impl Play {
    /// A machine that has answered once and been suspended.
    fn new(seed: u64) -> Self {
        let mut play = Self {
            ledger: Ledger::new("vole"),
            found: Findings::default(),
            memory: Memory::default(),
            saved: Memory::default(),
            volume: HashMap::new(),
            volume_changed: false,
            epoch: 1,
            host: "a",
            rng: SmallRng::seed_from_u64(seed),
        };
        play.ask(Space::Memory);
        play.save();
        play.ledger.suspended();
        play
    }

    fn work(&mut self, space: Space) -> Work {
        let read = |space| Read { space, page: 0, count: 32 };
        let (page, seed) = (self.rng.random_range(0..32), self.rng.random());
        let write = vec![Write { space, page, count: 1, seed }];
        Work { read: vec![read(Space::Memory), read(Space::Volume)], write }
    }

    fn execute(&mut self, work: &Work) -> Reply {
        let sums = [&self.memory.sums, &self.volume].into_iter();
        let sums = sums.flat_map(|sums| (0..32).map(|page| sums.get(&page).copied().unwrap_or(0)));
        let digest = Some(probe::digest_hex(sums));
        let Write { space, page, seed, .. } = work.write[0];
        let sums = if space == Space::Volume { &mut self.volume } else { &mut self.memory.sums };
        sums.insert(page, probe::page_sum(seed, page));
        self.volume_changed |= space == Space::Volume;
        self.memory.counter += 1;
        let (boot_id, counter) = (self.memory.boot.to_string(), self.memory.counter);
        let status = Status { name: "vole".into(), boot_id, counter, pid: 1, digest };
        Reply { status, host: self.host.into(), epoch: self.epoch, woke: self.rng.random_bool(0.2) }
    }

    fn finish(&mut self, ticket: Ticket, work: Work, outcome: Outcome) {
        let sent = ticket.sent;
        self.ledger.finish(ticket, work, outcome, sent, &mut self.found);
    }

    fn ask(&mut self, space: Space) {
        let (ticket, work) = (self.ledger.begin(Instant::now()), self.work(space));
        let reply = self.execute(&work);
        self.finish(ticket, work, Outcome::Answered(reply));
    }

    fn save(&mut self) {
        (self.saved, self.volume_changed) = (self.memory.clone(), false);
    }

    fn crash(&mut self) {
        self.epoch += 1;
        let fresh = Memory { boot: self.epoch, ..Memory::default() };
        self.memory = if self.volume_changed { fresh } else { self.saved.clone() };
    }

    /// Overlapping requests, taken and answered in any order; with `faults`, lost answers and crashes.
    fn lawful_history(seed: u64, faults: bool) -> Findings {
        let mut play = Self::new(seed);
        let volume_share = [0.0, 0.05][seed as usize % 2];
        let (mut sent, mut taken) = (Vec::new(), Vec::new());
        for step in 0.. {
            match play.rng.random_range(0..20) {
                _ if step >= 300 && sent.is_empty() && taken.is_empty() => break,
                0..5 if step < 300 => {
                    let to_volume = play.rng.random_bool(volume_share);
                    let work = play.work(if to_volume { Space::Volume } else { Space::Memory });
                    sent.push((play.ledger.begin(Instant::now()), work));
                }
                5..11 if !sent.is_empty() => {
                    let (ticket, work) = sent.swap_remove(play.rng.random_range(0..sent.len()));
                    let outcome = match play.rng.random_range(0..if faults { 20 } else { 18 }) {
                        0 => Outcome::NoEffect,
                        18 => Outcome::MayHaveEffect,
                        19 => (play.execute(&work), Outcome::MayHaveEffect).1,
                        _ => Outcome::Answered(play.execute(&work)),
                    };
                    taken.push((ticket, work, outcome));
                }
                11..18 if !taken.is_empty() => {
                    let (ticket, work, outcome) =
                        taken.swap_remove(play.rng.random_range(0..taken.len()));
                    play.finish(ticket, work, outcome);
                }
                18 => play.save(),
                19 if faults => play.crash(),
                _ => {}
            }
        }
        assert!(play.ledger.waiting.is_empty());
        play.found
    }
}

proptest! {
    #[test]
    fn without_faults_every_answer_is_found_right(seed: u64) {
        let found = Play::lawful_history(seed, false);
        prop_assert!(found.right > 10);
        prop_assert_eq!((found.wrong, found.undecided, found.setbacks.len()), (0, 0, 0));
    }

    #[test]
    fn no_lawful_history_is_called_wrong(seed: u64) {
        prop_assert_eq!(Play::lawful_history(seed, true).examples, Vec::<String>::new());
    }
}

#[test]
fn going_back_after_a_crash_is_noted_and_still_checked() {
    let mut play = Play::new(0);
    play.ask(Space::Memory);
    play.crash();
    play.ask(Space::Memory);
    assert_eq!((play.found.right, play.found.setbacks.len()), (3, 1));
}

#[test]
fn each_broken_promise_is_caught() {
    type Sin = fn(&mut Play);
    let sins: [(&str, Sin); 9] = [
        ("digest", |play| play.memory.sums.clear()),
        ("counter 2 after 2", |play| play.memory = play.saved.clone()),
        ("skips 1", |play| play.memory.counter += 1),
        ("within an epoch", |play| play.memory = Memory { boot: 9, ..Memory::default() }),
        ("had this epoch", |play| play.host = "b"),
        ("after epoch 1 had", |play| play.epoch = 0),
        ("had not changed", |play| {
            play.volume_changed = true;
            play.crash();
        }),
        ("was durable", |play| {
            play.ask(Space::Volume);
            play.volume_changed = false;
            play.crash();
        }),
        ("digest", |play| {
            play.ask(Space::Volume);
            play.crash();
            play.volume.clear();
        }),
    ];
    for (complaint, sin) in sins {
        let mut play = Play::new(0);
        play.ask(Space::Memory);
        sin(&mut play);
        assert_eq!(play.found.wrong, 0);
        play.ask(Space::Memory);
        let examples = &play.found.examples;
        assert!(
            examples.len() == 1 && examples[0].contains(complaint),
            "{complaint}: {examples:?}"
        );
    }
}
