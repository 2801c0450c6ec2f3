//! A host's pressure and its build, and how they travel in its load report.
//!
//! They are needed most during an upgrade, while the fleet's format is still 6. That format's report has
//! no place for more fields, and its hosts would keep every report of a new kind for ever. So they follow
//! the list of paused machines, after a gap that no row's number reaches. A host that does not know them
//! finds no machine there, and hands them on.

use crate::message::Seq;

/// The gap after which the list holds a [`Condition`], and then a build's name.
const MARK: u64 = Seq::MAX;
/// A report with a full list still fits a datagram with a name this long.
const MAX_BUILD_BYTES: usize = 32;

/// How a host is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// How near its scarcest resource is to its limit, from 0 to 100.
    pub pressure: u8,
    /// The same for its CPU alone.
    pub cpu: u8,
    /// Whether it has no moves or restores waiting.
    pub is_settled: bool,
}

impl Condition {
    /// What to put after the list of paused machines. The name ends with a zero, and more may follow.
    pub(crate) fn trailer(self, build: &str) -> impl Iterator<Item = u64> {
        let name = build.bytes().filter(u8::is_ascii_graphic).take(MAX_BUILD_BYTES);
        let fields = [self.pressure, self.cpu, self.is_settled.into()];
        std::iter::once(MARK).chain(fields.into_iter().chain(name).chain([0]).map(u64::from))
    }

    /// The condition that follows this list of `paused` machines, if one does.
    pub(crate) fn after(paused: &[u64]) -> Option<Self> {
        let [pressure, cpu, settled] =
            trailer_in(paused).first_chunk()?.map(|it| it.min(100) as u8);
        Some(Self { pressure, cpu, is_settled: settled == 1 })
    }
}

/// The name of the build that follows this list of `paused` machines, if one does.
pub(crate) fn build_after(paused: &[u64]) -> Option<String> {
    let letter = |&it: &u64| u8::try_from(it).ok().filter(u8::is_ascii_graphic).map(char::from);
    Some(trailer_in(paused).get(3..)?.iter().map_while(letter).take(MAX_BUILD_BYTES).collect())
}

fn trailer_in(paused: &[u64]) -> &[u64] {
    paused.iter().position(|&gap| gap == MARK).map_or(&[], |at| &paused[at + 1..])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::follow_gaps;

    #[test]
    fn a_trailer_is_read_back_and_names_no_machine() {
        let condition = Condition { pressure: 80, cpu: 35, is_settled: true };
        let paused = Vec::from_iter([3, 4].into_iter().chain(condition.trailer("0.1.0+c82f644b")));
        assert_eq!(Condition::after(&paused), Some(condition));
        assert_eq!(build_after(&paused).as_deref(), Some("0.1.0+c82f644b"));
        let named = follow_gaps(0, paused).filter(|&seq| seq != Seq::MAX);
        assert_eq!(Vec::from_iter(named), [3, 7]);
        assert_eq!((Condition::after(&[3, 4]), build_after(&[3, MARK, 1])), (None, None));
    }
}
