use super::*;

const ME: IncarnationId = IncarnationId(100);
/// The only peer in another zone.
const ELSEWHERE: IncarnationId = IncarnationId(9);
const RIDE_OUT: Duration = Duration::from_secs(20);

fn at(ms: u64) -> Instant {
    Instant::default() + Duration::from_millis(ms)
}

fn ids(numbers: &[u64]) -> Vec<IncarnationId> {
    numbers.iter().copied().map(IncarnationId).collect()
}

fn offer(holder: &mut Holder, numbers: &[u64]) {
    let address = SocketAddr::from(([10, 0, 0, 1], 1));
    let candidate = |id| Candidate { id, address, is_in_another_zone: id == ELSEWHERE };
    holder.set_candidates(ids(numbers).into_iter().map(candidate).collect());
}

/// Sends a round of heartbeats, which all but the `silent` grant. Returns to whom they went.
fn round(holder: &mut Holder, ms: u64, silent: &[u64]) -> Vec<IncarnationId> {
    let heartbeats = holder.heartbeats(at(ms));
    for &(_, Heartbeat { holder: id, witness, sent, .. }) in &heartbeats {
        if !silent.contains(&witness.0) {
            holder.on_grant(Grant { holder: id, witness, sent });
        }
    }
    heartbeats.into_iter().map(|(_, heartbeat)| heartbeat.witness).collect()
}

fn rounds(holder: &mut Holder, ms: std::ops::RangeInclusive<u64>, silent: &[u64]) {
    ms.step_by(250).for_each(|ms| drop(round(holder, ms, silent)));
}

/// A holder whose last write, at 1 s, names the witnesses 1 to 4.
fn witnessed() -> Holder {
    let mut holder = Holder::new(ME, at(0), RIDE_OUT);
    holder.set_has_peers(false);
    offer(&mut holder, &[1, 2, 3, 4, 5, 6]);
    rounds(&mut holder, 750..=1000, &[]);
    assert_eq!(holder.begin_write(at(1000)).witnesses, ids(&[1, 2, 3, 4]));
    holder.on_landed(holder.last_number);
    holder
}

#[test]
fn without_witnesses_a_write_lasts_a_term_and_grants_add_nothing() {
    let mut holder = Holder::new(ME, at(0), RIDE_OUT);
    holder.set_has_peers(false);
    assert_eq!(holder.begin_write(at(600)).ride_out, TERM);
    holder.on_landed(holder.last_number);
    offer(&mut holder, &[1]);
    round(&mut holder, 2000, &[]);
    assert_eq!((holder.live_until(), holder.write_due()), (at(3000), at(1200)));
}

#[test]
fn grants_keep_a_lease_live_from_their_heartbeats_but_not_past_the_ride_out() {
    let mut holder = witnessed();
    round(&mut holder, 10_000, &[]);
    assert_eq!(holder.live_until(), at(12_400));
    round(&mut holder, 20_000, &[]);
    assert_eq!(holder.live_until(), at(20_200));
}

#[test]
fn every_witness_must_grant_and_in_this_holders_name() {
    let mut holder = witnessed();
    round(&mut holder, 10_000, &[3]);
    holder.on_grant(Grant {
        holder: IncarnationId(7),
        witness: IncarnationId(3),
        sent: at(10_000),
    });
    assert_eq!(holder.live_until(), at(3400));
}

#[test]
fn a_write_is_due_after_the_interval_or_as_soon_as_a_grant_is_overdue() {
    let mut holder = witnessed();
    round(&mut holder, 2000, &[]);
    round(&mut holder, 2250, &[2]);
    assert_eq!(holder.write_due(), at(2600));
    round(&mut holder, 3250, &[]);
    assert_eq!(holder.write_due(), at(3500));
}

#[test]
fn a_silent_witness_is_replaced_and_is_named_again_when_it_grants() {
    let mut holder = witnessed();
    assert_eq!(round(&mut holder, 1250, &[2]), ids(&[1, 2, 3, 4]));
    rounds(&mut holder, 1500..=2500, &[2]);
    assert_eq!(holder.begin_write(at(2500)).witnesses, ids(&[1, 3, 4, 5]));
    holder.on_landed(holder.last_number);
    round(&mut holder, 2750, &[]);
    assert_eq!(holder.begin_write(at(3100)).witnesses, ids(&[1, 2, 3, 4]));
}

#[test]
fn the_witnesses_of_a_write_in_doubt_are_needed_as_well_as_the_old_ones() {
    for silent in [5, 4] {
        let mut holder = witnessed();
        offer(&mut holder, &[5, 1, 2, 3]);
        round(&mut holder, 2000, &[]);
        assert_eq!(holder.begin_write(at(2000)).witnesses, ids(&[5, 1, 2, 3]));
        round(&mut holder, 10_000, &[silent]);
        assert_eq!(holder.live_until(), at(4400));
    }
}

#[test]
fn a_write_in_doubt_that_names_nobody_ends_the_ride_out() {
    let mut holder = witnessed();
    rounds(&mut holder, 1250..=2500, &[1, 2, 3, 4, 5, 6]);
    assert_eq!(holder.begin_write(at(2500)).witnesses, []);
    round(&mut holder, 3000, &[]);
    assert_eq!((holder.live_until(), holder.write_due()), (at(3400), at(1600)));
}

#[test]
fn a_break_in_the_grants_during_an_outage_does_not_end_the_ride_out() {
    let mut holder = witnessed();
    holder.begin_write(at(1100));
    rounds(&mut holder, 1250..=5000, &[1, 2, 3, 4, 5, 6]);
    holder.begin_write(at(5000));
    round(&mut holder, 6000, &[]);
    assert_eq!(holder.live_until(), at(8400));
}

#[test]
fn heartbeats_name_only_an_acknowledged_version() {
    let mut holder = witnessed();
    holder.begin_write(at(2000));
    assert_eq!(holder.heartbeats(at(2100))[0].1.number, 1);
    holder.on_landed(holder.last_number);
    assert_eq!(holder.heartbeats(at(2200))[0].1.number, 2);
}

#[test]
fn a_holder_that_has_stopped_is_revived_by_nothing() {
    let mut holder = witnessed();
    let (_, Heartbeat { witness, sent, .. }) = holder.heartbeats(at(2000))[0];
    holder.begin_write(at(2000));
    holder.stop();
    holder.on_grant(Grant { holder: ME, witness, sent });
    holder.on_landed(holder.last_number);
    assert_eq!((holder.live_until(), holder.heartbeats(at(2250))), (at(0), Vec::new()));
}

#[test]
fn a_write_that_is_found_late_to_have_landed_counts_from_when_it_was_sent() {
    let mut holder = witnessed();
    let (first, second) = (holder.begin_write(at(2000)), holder.begin_write(at(3000)));
    holder.on_landed(first.number);
    assert_eq!((holder.live_until(), holder.heartbeats(at(3100))[0].1.number), (at(4400), 2));
    assert!(holder.begin_write(at(3100)).number > second.number);
}

#[test]
fn a_holder_that_reaches_none_of_its_peers_rides_out_on_its_writes_alone() {
    let mut holder = Holder::new(ME, at(0), RIDE_OUT);
    holder.set_has_peers(true);
    let write = holder.begin_write(at(600));
    assert_eq!((write.ride_out, holder.live_until()), (Duration::from_millis(7500), at(2400)));
    holder.on_landed(write.number);
    assert_eq!((holder.live_until(), holder.write_due()), (at(7800), at(1200)));
}

/// A starved host renews its lease several times before it has looked for its peers.
#[test]
fn a_holder_records_only_a_term_once_it_knows_that_it_is_alone_and_not_before() {
    let start = Instant::default();
    let mut holder = Holder::new(IncarnationId(1), start, MAX_UNWITNESSED_RIDE_OUT);
    assert_eq!(holder.begin_write(start).ride_out, MAX_UNWITNESSED_RIDE_OUT);
    holder.set_has_peers(false);
    assert_eq!(holder.begin_write(start).ride_out, TERM);
}

#[test]
fn only_a_witness_in_another_zone_gives_the_longer_ride_out_and_it_makes_writes_no_rarer() {
    let mut holder = Holder::new(ME, at(0), RIDE_OUT).across_zones(2 * RIDE_OUT);
    offer(&mut holder, &[ELSEWHERE.0, 1]);
    rounds(&mut holder, 750..=1000, &[]);
    assert_eq!(holder.begin_write(at(1000)).ride_out, 2 * RIDE_OUT);
    holder.on_landed(holder.last_number);
    rounds(&mut holder, 1250..=4000, &[]);
    assert_eq!(holder.write_due(), at(1000) + renewal_interval(RIDE_OUT));

    rounds(&mut holder, 4250..=6000, &[ELSEWHERE.0]);
    assert_eq!(holder.begin_write(at(6000)).ride_out, RIDE_OUT);
    assert_eq!(holder.ride_out(), RIDE_OUT, "that write may have landed");
}
