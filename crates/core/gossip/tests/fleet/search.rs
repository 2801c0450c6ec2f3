//! Searches find what a look at every row would, and labels reach every host.

use roost_gossip::{Among, Query};
use roost_types::{Kind, PackedLabels, Pairs, Row, Sketch, Value};

use crate::world::{Host, World, gone, key, machine, secs};

fn labels(number: usize) -> Pairs {
    let label = |(key, value): (&str, usize)| (key.to_owned(), value.to_string());
    [("half", number % 2), ("job", number % 5000), ("task", number)].map(label).into()
}

fn labelled(number: usize, generation: u32, owner: &Host) -> Row {
    let (mut row, labels) =
        (machine(number, generation, owner), labels(number + generation as usize));
    if let Value::Machine(machine) = &mut row.value {
        machine.labels = PackedLabels::if_small(&labels);
        machine.settings.sketch = Sketch::of_labels(&labels);
    }
    row
}

#[tokio::test(start_paused = true)]
async fn a_search_by_label_finds_the_same_as_a_look_at_every_row_hints_included() {
    const ROWS: usize = 20_000;
    let world = World::settled(1, 2).await;
    let (owner, other) = (world.host(0), world.host(1));
    (0..ROWS).for_each(|number| owner.gossip.publish(labelled(number, 1, &owner)));
    world.until(secs(20), "agreement", || world.agree_on(ROWS)).await;
    // These hide rows of the table, or have none there, and are more than one slice reads.
    for number in (0..ROWS + 3000).step_by(7) {
        let hint = if number % 3 == 0 { gone(number, 1) } else { labelled(number, 2, &owner) };
        other.gossip.learn(hint);
    }
    let newcomer = world.start(2);
    assert!(newcomer.gossip.catch_up(std::slice::from_ref(&other.incarnation)).await);

    let all = other.gossip.list(Kind::Machine, None, usize::MAX);
    let one = |key: &str, number| labels(number).into_iter().filter(|it| it.0 == key).collect();
    for wanted in [one("half", 1), one("job", 9), one("task", ROWS - 2), labels(16), Pairs::new()] {
        for after in [None, Some(key(1).name)] {
            let matches = |row: &&Row| {
                let has = row.machine().and_then(|it| it.known_labels()).expect("they are small");
                Some(row.name()) > after.as_ref() && wanted.iter().all(|(key, it)| has[key] == *it)
            };
            let expected = Vec::from_iter(all.iter().filter(matches).cloned());
            assert!(!expected.is_empty(), "{wanted:?}");
            for host in [&other, &newcomer] {
                let query = Query { labels: wanted.clone(), ..Query::default() };
                assert!(
                    host.gossip.search(query, after.clone()).eq(expected.clone()),
                    "{wanted:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_by_owner_or_state_misses_none_and_reads_few_others() {
    let world = World::settled(2, 3).await;
    for (number, host) in world.hosts().iter().enumerate() {
        host.take(number * 1000..(number + 1) * 1000, 1);
    }
    let (first, second) = (world.host(0), world.host(1));
    first.gossip.set_awake(&[key(5).name, key(999).name]);
    first.gossip.set_paused(&[key(6).name]);
    world.env.sleep(secs(5)).await;
    for (among, expected) in [
        (Among::AwakeAt(first.incarnation.id), vec![5, 999]),
        (Among::PausedAt(first.incarnation.id), vec![6]),
        (Among::Named(key(1500).name), vec![1500]),
        (Among::OwnedBy(Some(second.incarnation.id)), (1000..2000).collect()),
    ] {
        let query = Query { among: Some(vec![among]), ..Query::default() };
        let found = Vec::from_iter(world.host(2).gossip.search(query, None).map(|row| row.key));
        assert!(expected.iter().all(|&number| found.contains(&key(number))));
        assert!(found.len() < expected.len() + 3);
    }
}
