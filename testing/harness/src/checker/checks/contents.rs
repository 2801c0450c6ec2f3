//! Checks the digests of a probe that has many clients at once, such as the reference load's, and
//! how far back a crash took it.
//!
//! The pages are rebuilt in the counter's order. A page that a request of unknown fate may have
//! written is *unsure* until it is written again or a digest confirms the guess, and a digest that
//! differs over such a page proves nothing.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::mem::take;
use std::sync::Arc;

use roost_client::probe::{Space, digest_hex, page_sum};

use super::counters::{Sent, Step};
use super::doubts::Doubts;
use super::failed::{Failed, MAX_SUSPECTS};
use crate::checker::call::Run;
use crate::checker::report::Evidence;
use crate::checker::{Promise, Report, Violation};

/// How many wakes back a bounded checker remembers the pages. A sleep's upload may still be under
/// way when the next wake begins, so one would not do.
const REMEMBERED_WAKES: usize = 4;
/// A machine that stays awake writes without end, so a bounded checker forgets all but this many.
const REMEMBERED_WRITES: usize = 1 << 18;
/// How many expired writes of each page are kept, as evidence for a verdict of wrong bytes.
const REMEMBERED_EXPIRED: usize = 4;

pub(super) type Place = (Space, u32);

fn places(runs: &[Run]) -> impl Iterator<Item = Place> {
    runs.iter().flat_map(|run| run.pages().map(|page| (run.space, page as u32)))
}

fn writes(request: &Sent) -> &[Run] {
    request.work.as_ref().map_or(&[], |work| &work.write)
}

/// What a page held before the request that brought the counter to `counter`.
#[derive(Clone, Copy)]
struct Undo {
    counter: u64,
    place: Place,
    sum: u64,
    was_sure: bool,
}

/// What a machine's pages should hold, now and at earlier counters. A page is kept as the sum of
/// its words, which is all that a digest needs.
#[derive(Clone, Default)]
pub(crate) struct Contents {
    /// The pages at the time of a fork, which the parent and its forks share.
    shared: Arc<HashMap<Place, u64>>,
    changed: HashMap<Place, u64>,
    unsure: BTreeSet<Place>,
    doubts: Doubts,
    /// The last few writes of unknown fate that were taken to be over, each with its seed.
    expired: HashMap<Place, VecDeque<(u64, Evidence)>>,
    /// In the order of the counter. A volume never goes back, so it has no entries here.
    undo: VecDeque<Undo>,
    /// The lowest counter that `undo` can take the pages back to.
    remembered_from: u64,
    /// The counter before each of the last few wakes; none if nothing is ever forgotten.
    wakes: Option<VecDeque<u64>>,
    /// A counter that this boot may not go back before, and the promise that says so.
    floor: Option<(u64, Promise)>,
    /// Whether memory was saved and no disk has been written since, so that nothing excuses a boot.
    must_resume: bool,
    /// Whether the machine has booted again since this was last cleared.
    pub lost_memory: bool,
}

impl Contents {
    /// Contents whose size does not grow with the number of requests.
    pub fn bounded() -> Self {
        Self { wakes: Some(VecDeque::new()), ..Self::default() }
    }

    /// The contents of a fork that was made at `counter`.
    pub fn fork(&mut self, counter: u64) -> Self {
        if !self.changed.is_empty() {
            Arc::make_mut(&mut self.shared).extend(take(&mut self.changed));
        }
        let (floor, (doubts, expired)) = (Some((counter, Promise::Fork)), Default::default());
        let mut fork = Self { floor, doubts, expired, ..self.clone() };
        fork.forget_through(counter);
        fork
    }

    /// A suspend has saved the machine as it was at `counter`, or later.
    pub fn suspended(&mut self, counter: u64) {
        (self.floor, self.must_resume) = (Some((counter, Promise::MemoryResumed)), true);
        self.forget_through(counter);
    }

    /// The pages of memory that no digest can be checked against until they are written again.
    pub fn unsure_memory(&self) -> impl Iterator<Item = u64> {
        self.unsure.iter().filter(|place| place.0 == Space::Memory).map(|place| place.1.into())
    }

    /// Notes a request of unknown fate.
    pub fn may_be_written(&mut self, request: &Sent) {
        places(writes(request)).for_each(|it| self.doubts.add(it, request.evidence.sent_us));
    }

    /// Notes that it is now too late for that request.
    pub fn may_no_longer_be_written(&mut self, request: &Sent) {
        for run in writes(request) {
            for page in run.pages() {
                let place = (run.space, page as u32);
                self.doubts.remove(place, request.evidence.sent_us);
                let expired = self.expired.entry(place).or_default();
                expired.truncate(REMEMBERED_EXPIRED - 1);
                expired.push_front((run.seed, request.evidence.clone()));
            }
        }
    }

    /// Checks `step`, before which the guest may have handled any of `failed`, and moves past it.
    /// Gives false if its digest could not be judged.
    pub(super) fn check(
        &mut self,
        previous: Option<&Step>,
        step: &Step,
        failed: &Failed,
        report: &mut Report,
    ) -> bool {
        self.reach(previous, step, failed, report);
        let is_decided = self.compare(previous, step, report);
        let counter = step.reply.counter;
        for run in writes(&step.request) {
            for page in run.pages() {
                self.set(counter, (run.space, page as u32), page_sum(run.seed, page), true);
            }
            self.must_resume &= run.space == Space::Memory;
            if run.space == Space::Volume {
                self.floor = Some((counter, Promise::MemoryWithDisks));
            }
        }
        if let Some(wakes) = &mut self.wakes {
            wakes.retain(|wake| *wake <= step.found);
            wakes.extend(step.woke.then_some(step.found));
            wakes.drain(..wakes.len().saturating_sub(REMEMBERED_WAKES + 1));
            let by_wakes = wakes.get(1).copied().filter(|_| wakes.len() > REMEMBERED_WAKES);
            let excess = self.undo.len().checked_sub(REMEMBERED_WRITES + 1);
            if let Some(counter) = by_wakes.max(excess.map(|last| self.undo[last].counter)) {
                self.forget_through(counter);
            }
        }
        is_decided
    }

    /// Brings the pages to where the guest says that it was, just before `step`.
    fn reach(
        &mut self,
        previous: Option<&Step>,
        step: &Step,
        failed: &Failed,
        report: &mut Report,
    ) {
        let done_us = step.request.evidence.done_us;
        self.must_resume &= !self.doubts.has_disk_write(done_us);

        let is_new_epoch = previous.is_some_and(|previous| previous.epoch != step.epoch);
        // The last counter at which the guest surely had the pages that this model has.
        let mut sure_until = previous.map_or(0, |previous| previous.reply.counter).min(step.found);
        if previous.is_some_and(|previous| !step.has_boot_of(previous)) {
            if is_new_epoch && self.must_resume {
                let what = "it booted, though its disks had not changed since memory was saved";
                report.violated(Promise::MemoryResumed, step.violation(what, previous));
            }
            self.boot();
            sure_until = 0;
        } else if is_new_epoch {
            let (floor, promise) = self.floor.unwrap_or((0, Promise::MemoryResumed));
            if step.found < floor {
                let what = format!("memory went back before counter {floor}, which was durable");
                report.violated(promise, step.violation(what, previous));
                self.floor = None;
            }
            // It may have gone further back, and been brought here by requests of unknown fate.
            sure_until =
                sure_until.min(step.found.saturating_sub(failed.count_unknown(done_us)).max(floor));
        }
        self.go_back(step.found);
        if sure_until < step.found {
            self.doubt_after(sure_until, done_us);
        }
        // A write to a disk can outlive the memory that counted it.
        self.unsure.extend(self.doubts.take(done_us, true));
    }

    fn compare(&mut self, previous: Option<&Step>, step: &Step, report: &mut Report) -> bool {
        let Some(work) = &step.request.work else { return true };
        let read = || places(&work.read);
        let expected = digest_hex(read().map(|place| self.sum(place)));
        let unsure: Vec<_> = read().filter(|place| self.unsure.contains(place)).collect();
        let is_equal = match &step.reply.digest {
            Some(digest) => *digest == expected,
            None => work.read.is_empty(),
        };
        if is_equal {
            unsure.into_iter().for_each(|it| self.set(step.found, it, self.sum(it), true));
        } else if unsure.is_empty() {
            // One wrong page would otherwise be reported by every answer that reads it.
            self.unsure.extend(read());
        } else {
            return false;
        }
        let reads = |space| work.read.iter().any(|run| run.space == space);
        // A digest does not say which page is wrong, so this is the likeliest promise.
        let promise = match previous {
            _ if reads(Space::Volume) && (!reads(Space::Memory) || step.found == 0) => {
                Promise::VolumeDurable
            }
            Some(previous) if previous.epoch != step.epoch => Promise::MemoryResumed,
            _ => Promise::NothingLost,
        };
        if !work.read.is_empty() || !is_equal {
            report.judge(promise, is_equal, || self.accuse(previous, step, &work.read));
        }
        true
    }

    /// A digest is wrong. The likeliest cause is a write that came after its deadline, so this names
    /// those, and says if one of them alone gives the guest's digest.
    fn accuse(&self, previous: Option<&Step>, step: &Step, read: &[Run]) -> Violation {
        let expired = |place| self.expired.get(&place).into_iter().flatten();
        let sum_after = |late: &Evidence, place: Place| {
            let write = expired(place).find(|(_, writer)| writer == late);
            write.map_or(self.sum(place), |(seed, _)| page_sum(*seed, place.1.into()))
        };
        let mut suspects = Vec::from_iter(places(read).flat_map(expired).map(|(_, it)| it));
        suspects.sort_by(|a, b| b.cmp(a));
        suspects.dedup();
        let digest_after = |late| digest_hex(places(read).map(|place| sum_after(late, place)));
        let culprit = suspects.iter().find(|late| step.reply.digest == Some(digest_after(late)));
        let expected = digest_hex(places(read).map(|place| self.sum(place)));
        let pages =
            read.iter().take(MAX_SUSPECTS).map(|it| format!("{:?} {:?}", it.space, it.pages()));
        let pages = Vec::from_iter(pages).join(", ");
        let what = format!("wrong bytes: the digest should be {expected}, of {pages}");
        let violation = step.violation(what, previous);
        match culprit {
            Some(late) => violation.and("it is right if this came too late:", vec![late]),
            None => {
                suspects.truncate(MAX_SUSPECTS);
                violation.and("these write those pages, but their time was up:", suspects)
            }
        }
    }

    fn sum(&self, place: Place) -> u64 {
        self.changed.get(&place).or_else(|| self.shared.get(&place)).copied().unwrap_or(0)
    }

    fn written(&self) -> impl Iterator<Item = Place> {
        self.shared.keys().chain(self.changed.keys()).copied()
    }

    fn set(&mut self, counter: u64, place: Place, sum: u64, is_sure: bool) {
        if place.0 != Space::Volume {
            let was_sure = !self.unsure.contains(&place);
            self.undo.push_back(Undo { counter, place, sum: self.sum(place), was_sure });
        }
        self.put(place, sum, is_sure);
    }

    fn put(&mut self, place: Place, sum: u64, is_sure: bool) {
        self.changed.insert(place, sum);
        if is_sure {
            self.unsure.remove(&place);
            self.doubts.made_sure(place);
        } else {
            self.unsure.insert(place);
        }
    }

    /// Takes memory and the root disk back to `counter`. What is not remembered becomes unsure.
    fn go_back(&mut self, counter: u64) {
        while let Some(undo) = self.undo.pop_back_if(|undo| undo.counter > counter) {
            self.put(undo.place, undo.sum, undo.was_sure);
        }
        if counter < self.remembered_from {
            let forgotten: Vec<_> = self.written().filter(|it| it.0 != Space::Volume).collect();
            self.unsure.extend(forgotten);
            self.remembered_from = counter;
        }
    }

    /// Makes all that was written after `counter` unsure from that counter on, and all that a
    /// request of unknown fate writes which was sent by `time_us`. The present sums stay as the
    /// guesses.
    fn doubt_after(&mut self, counter: u64, time_us: u64) {
        let later = self.undo.iter().rev().take_while(|undo| undo.counter > counter);
        let mut guesses: HashMap<_, _> = later.map(|it| (it.place, self.sum(it.place))).collect();
        self.go_back(counter);
        for place in self.doubts.take(time_us, false) {
            guesses.entry(place).or_insert_with(|| self.sum(place));
        }
        guesses.into_iter().for_each(|(place, sum)| self.set(counter + 1, place, sum, false));
    }

    /// Memory is zero again, and the root disk is from some moment that is not known.
    fn boot(&mut self) {
        let kept = self.written().filter(|place| place.0 != Space::Memory);
        let changed: HashMap<_, _> = kept.map(|place| (place, self.sum(place))).collect();
        let mut unsure = take(&mut self.unsure);
        unsure.retain(|place| place.0 != Space::Memory);
        unsure.extend(changed.keys().copied().filter(|it| it.0 == Space::Disk));
        let wakes = self.wakes.as_ref().map(|_| VecDeque::new());
        let (mut doubts, expired) = (take(&mut self.doubts), take(&mut self.expired));
        doubts.all_made_sure();
        *self =
            Self { changed, unsure, doubts, expired, wakes, lost_memory: true, ..Self::default() };
    }

    fn forget_through(&mut self, counter: u64) {
        while self.undo.pop_front_if(|undo| undo.counter <= counter).is_some() {}
        // Otherwise every machine would keep the room that it needed when it was busiest.
        if self.undo.capacity() > 4 * self.undo.len() {
            self.undo.shrink_to_fit();
        }
        self.remembered_from = self.remembered_from.max(counter);
    }
}
