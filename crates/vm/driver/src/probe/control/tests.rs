use async_trait::async_trait;
use proptest::collection::vec;
use proptest::prelude::*;
use roost_probe::channel::frame;
use rustix::net::SocketType;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use super::*;
use crate::DiskError;
use crate::probe::channel::socket_pair;

const DISK_PAGES: u64 = 2000;

/// Panics, as a real space would, at a call that the driver should have stopped.
struct StrictDisk;

#[async_trait]
impl Disk for StrictDisk {
    fn pages(&self) -> u64 {
        DISK_PAGES
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        assert!(runs.iter().all(|run| run.first + u64::from(run.count) <= DISK_PAGES));
        assert!(out.len() == pages_in(runs) as usize * PAGE_BYTES && out.len() <= 4 << 20);
        Ok(())
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        assert!(data.len().is_multiple_of(PAGE_BYTES));
        assert!(first + (data.len() / PAGE_BYTES) as u64 <= DISK_PAGES);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        std::future::pending().await
    }
}

/// How the control channel ends with a guest that sends `bytes`, and then no more.
fn ending(bytes: &[u8]) -> Failure {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let (ours, theirs) = socket_pair(SocketType::STREAM).unwrap();
        let disks = Disks { disk: Arc::new(StrictDisk), volume: Some(Arc::new(StrictDisk)) };
        let (control, outgoing) = Control::new(Channel::new(ours).unwrap(), disks);
        let (mut from_host, mut to_host) =
            UnixStream::from_std(theirs.into()).unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_host, &mut tokio::io::sink()).await });
        let bytes = bytes.to_vec();
        tokio::spawn(async move { to_host.write_all(&bytes).await });
        let Err(failure) = control.run(Inbox::default(), outgoing).await;
        failure
    })
}

#[test]
fn each_broken_rule_ends_the_guest() {
    let page = || Bytes::from(vec![1; PAGE_BYTES]);
    let fair = [ToHost::Write(Device::Disk, DISK_PAGES - 1, page()), ToHost::Sync, ToHost::Barrier];
    let fair: Vec<u8> = fair.iter().flat_map(frame).collect();
    assert!(matches!(ending(&fair), Failure::Exited));
    for foul in [
        frame(&ToHost::Write(Device::Disk, DISK_PAGES, page())),
        frame(&ToHost::Write(Device::Volume, u64::MAX, page())),
        frame(&ToHost::Write(Device::Disk, 0, page().slice(1..))),
        frame(&ToHost::Read(Device::Disk, vec![(DISK_PAGES - 1, 2)])),
        frame(&ToHost::Read(Device::Disk, vec![(0, 1000), (0, 1000)])),
        frame(&ToHost::Sync),
        frame(&ToHost::Paused),
        u32::MAX.to_le_bytes().to_vec(),
        vec![1, 0, 0, 0, 99],
    ] {
        let failure = ending(&[&fair[..], &foul].concat());
        assert!(matches!(failure, Failure::ProtocolViolation(_)), "{failure}");
    }
}

fn message() -> impl Strategy<Value = ToHost> {
    let page = || prop_oneof![8 => 0..DISK_PAGES + 2, 1 => u64::MAX - 2..=u64::MAX];
    let count = prop_oneof![8 => 0..40_u32, 1 => any::<u32>()];
    let bytes = prop_oneof![8 => (0..4_usize).prop_map(|n| n * PAGE_BYTES), 1 => 0..9000_usize];
    prop_oneof![
        4 => vec((page(), count), 0..4).prop_map(|runs| ToHost::Read(Device::Disk, runs)),
        4 => (page(), bytes).prop_map(|(at, n)| ToHost::Write(Device::Volume, at, vec![0; n].into())),
        1 => prop::sample::select(vec![ToHost::Barrier, ToHost::Sync, ToHost::Paused]),
    ]
}

proptest! {
    #[test]
    fn hostile_bytes_never_reach_a_disk_or_hang_the_host(
        messages in vec((message(), prop::option::weighted(0.2, (0..16_usize, any::<u8>()))), 0..8),
        junk in vec(any::<u8>(), 0..40),
    ) {
        let mut bytes = Vec::new();
        for (message, damage) in messages {
            let mut frame = frame(&message);
            if let Some((at, byte)) = damage {
                let at = at % frame.len();
                frame[at] = byte;
            }
            bytes.extend(frame);
        }
        let failure = ending(&[bytes, junk].concat());
        prop_assert!(matches!(failure, Failure::Exited | Failure::ProtocolViolation(_)), "{failure}");
    }
}
