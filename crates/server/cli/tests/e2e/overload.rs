//! More load than a host can serve. It has one core, and its clients ask again as soon as they are
//! answered, so it is overloaded however fast that core is.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use roost_client::probe::{Read, Work};

use crate::harness::*;

const SLEEPERS: usize = 150;
const CLIENTS_OF_THE_BUSY_MACHINE: usize = 32;
/// The flood goes on until this many wakes have been refused, and as many served since the first
/// was.
const ENOUGH: usize = 200;
const WORKING_SET: Read = Read { space: Memory, page: 16, count: 1024 };
const MAX_RESIDENT_BYTES: f64 = 400e6;

/// The owner of every machine, and a host that owns none, through which all requests enter.
async fn fleet() -> (Lab, Vec<String>) {
    let lab = Lab::start(0).await;
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let core = (0..rustix::thread::CpuSet::MAX_CPU).rfind(|core| allowed.is_set(*core)).unwrap();
    let (mut owner, mut entry) = (HostSpec::default(), HostSpec::default());
    owner.process.prefix = ["taskset", "-c", &core.to_string()].map(Into::into).into();
    entry.process.args = vec!["--slots=0".into()];
    let client = lab.client(lab.add_host(owner).await.unwrap());
    let drowsy = NewMachine { idle_timeout_ms: Some(1), ..sleepless("parent") };
    client.create(&drowsy).await.unwrap();
    client.fill("parent", Memory, 16..16 + WORKING_SET.count, 1).await;
    let checkpoint = client.checkpoint("parent").await.unwrap();
    let sleepers: Vec<_> = (0..SLEEPERS).map(|number| format!("m{number}")).collect();
    for name in &sleepers {
        retried(async || client.fork("parent", name, Some(&checkpoint)).await).await;
    }
    for name in ["busy", "quiet"] {
        client.make(name).await;
        client.wake(name).await.unwrap();
    }
    lab.add_host(entry).await.unwrap();
    lab.acquainted().await;
    (lab, sleepers)
}

#[tokio::test]
async fn an_overloaded_host_refuses_without_effect_goes_on_waking_and_loses_nothing() {
    let (lab, sleepers) = fleet().await;
    let (client, work) = (lab.client(1), Work { read: vec![WORKING_SET], write: Vec::new() });
    let (refused, woken_since) = (Cell::new(0), Cell::new(0));
    let is_over = || refused.get() >= ENOUGH && woken_since.get() >= ENOUGH;
    let wake_again_and_again = async |name: &str| {
        let mut counter = 1;
        while !is_over() {
            match client.work(name, &work).await {
                Ok((status, answer)) => {
                    counter += 1;
                    assert_eq!((status.counter, answer.epoch()), (counter, Some(1)));
                    let counts = refused.get() > 0 && answer.wake() != Some(Wake::None);
                    woken_since.update(|woken| woken + usize::from(counts));
                }
                other => {
                    assert_eq!(refusal(other), 503);
                    refused.update(|refused| refused + 1);
                }
            }
            // Time to fall asleep.
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let hammer = async |_| {
        let mut served = 0;
        while !is_over() {
            match client.count("busy").await {
                Ok(_) => served += 1,
                other => assert_eq!(refusal(other), 503),
            }
        }
        served
    };
    let ask_now_and_then = async {
        while !is_over() {
            client.count("quiet").await.unwrap();
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let flood = async {
        let wakes = join_all(sleepers.iter().map(|name| wake_again_and_again(name)));
        let requests = join_all((0..CLIENTS_OF_THE_BUSY_MACHINE).map(hammer));
        tokio::join!(wakes, requests, ask_now_and_then).1.into_iter().sum::<u64>()
    };
    let served = tokio::time::timeout(TEST_TIMEOUT, flood).await;
    let served = served.unwrap_or_else(|_| panic!("{refused:?} refused, {woken_since:?} woken"));

    assert_eq!(retried(async || client.status("busy").await).await.0.counter, served);
    assert!(lab.total("roost_wakes_refused_total").await > 0.0);
    assert_eq!(lab.total("roost_leases_lost_total").await, 0.0);
    assert!(lab.total("process_resident_memory_bytes").await < MAX_RESIDENT_BYTES);
    for name in &sleepers {
        client.work(name, &work).await.unwrap();
    }
}
