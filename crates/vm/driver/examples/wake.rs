//! Times the driver alone: from `start` to the first answer, a request, a capture and a kill.
//!
//! `cargo run --release -p roost-driver --example wake [PART OF A CASE'S NAME]`
//!
//! The cache is a real file and the bucket is in memory. Commits are made, and are not timed.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use rand::seq::index::sample;
use rand::{Rng, rngs::ThreadRng};
use roost_chunks::{Cache, Chunks, Draft, Manifest, PackId, PageRun, Space};
use roost_client::probe::{self, Read, Work, Write};
use roost_driver::{Disk, DiskError, Driver, Launch, ProbeDriver, Stream};
use roost_store::{Bucket, Class, Condition, MemoryBackend};
use roost_types::{Env, LogName, Name, PAGES_PER_MIB, Position, Settings, SystemRuntime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Each run of the working set slides about within a plot, all of which holds data.
const RUN_PAGES: u64 = 8;
const PLOT_PAGES: u64 = 12;
const WARM_UP_WAKES: usize = 20;

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    memory_mib: u64,
    data_mib: u64,
    runs: usize,
    /// At each wake, the runs that slide by a page and those that jump to another plot.
    slides: usize,
    jumps: usize,
    wakes: usize,
}

const REFERENCE: Case = Case {
    name: "reference",
    memory_mib: 64,
    data_mib: 63,
    runs: 32,
    slides: 13,
    jumps: 0,
    wakes: 1000,
};
const CASES: [Case; 6] = [
    REFERENCE,
    Case { name: "steady", slides: 0, ..REFERENCE },
    Case { name: "16 pages", runs: 2, slides: 1, ..REFERENCE },
    Case { name: "8,192 pages", runs: 1024, slides: 410, wakes: 100, ..REFERENCE },
    Case { name: "half at random", slides: 0, jumps: 16, ..REFERENCE },
    Case { name: "1 GiB in 4 GiB", memory_mib: 4096, data_mib: 1024, ..REFERENCE },
];

fn main() -> Result<()> {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    println!("microseconds     wake p50     p99  request  capture     kill      CPU  pages ahead");
    for case in CASES.into_iter().filter(|case| case.name.contains(&wanted)) {
        runtime.block_on(runtime.spawn(measure(case)))??;
    }
    Ok(())
}

struct NoDisk;

#[async_trait]
impl Disk for NoDisk {
    fn pages(&self) -> u64 {
        0
    }

    async fn read(&self, _: &[PageRun], _: &mut [u8]) -> std::result::Result<(), DiskError> {
        Err(DiskError("no pages".into()))
    }

    async fn write(&self, _: u64, _: &[u8]) -> std::result::Result<(), DiskError> {
        Err(DiskError("no pages".into()))
    }

    async fn sync(&self) -> std::result::Result<(), DiskError> {
        Ok(())
    }
}

struct Machine {
    driver: ProbeDriver,
    bucket: Bucket,
    chunks: Chunks,
    name: Name,
    memory: Space,
    resume: Option<Bytes>,
    commits: u64,
}

impl Machine {
    /// Returns the times of the wake, of a later request, of the capture and of the kill; and the
    /// CPU time of all that, in this process and the guest.
    async fn cycle(&mut self, requests: &[Vec<u8>]) -> Result<[Duration; 5]> {
        let launch = Launch {
            outbound: None,
            clock: None,
            console: Default::default(),
            name: self.name.clone(),
            settings: Settings::default(),
            cpu: Default::default(),
            memory: self.memory.clone(),
            disk: Arc::new(NoDisk),
            volume: None,
            resume: self.resume.take(),
            extra_boot_time: Duration::ZERO,
        };
        let (cpu, began) = (cpu_time(), Instant::now());
        let guest = self.driver.start(launch).await?;
        let mut stream = guest.connect(None).await?;
        exchange(&mut stream, &requests[0]).await?;
        let woke = Instant::now();
        for request in &requests[1..] {
            exchange(&mut stream, request).await?;
        }
        let served = Instant::now();
        self.resume = Some(guest.capture().await?);
        let captured = Instant::now();
        guest.kill().await;
        let request = (served - woke) / (requests.len() as u32 - 1).max(1);
        let times =
            [woke - began, request, captured - served, captured.elapsed(), cpu_time() - cpu];
        self.commit().await.map(|()| times)
    }

    async fn commit(&mut self) -> Result<()> {
        self.commits += 1;
        let (log, position) =
            (LogName::machine(&self.name), Position { generation: 0, index: self.commits });
        let mut draft = Draft::new(&self.chunks, log.clone(), position, Class::Suspend);
        draft.add(&self.memory.freeze()).await?;
        let (bytes, staged) = draft.finish().await?;
        let key = PackId { log, position, side: None }.key();
        self.bucket.put(&key, bytes, Condition::Absent, Class::Suspend).await?;
        staged.committed();
        self.memory.rest();
        Ok(())
    }
}

async fn measure(case: Case) -> Result<()> {
    let (env, dir) = (Env::new(SystemRuntime::current()), tempfile::tempdir()?);
    let bucket = Bucket::new(env.clone(), Arc::new(MemoryBackend::default()));
    let chunks = Chunks::new(env, bucket.clone(), Cache::on_disk(dir.path(), 2 << 30)?);
    let memory = Space::open(&chunks, Manifest::default(), case.memory_mib * PAGES_PER_MIB);
    let (driver, name) = (ProbeDriver::new().await?.with_warm_pool(4), "brisk-vole".parse()?);
    let mut machine = Machine { driver, bucket, chunks, name, memory, resume: None, commits: 0 };

    let data_pages = case.data_mib * PAGES_PER_MIB;
    let fill = Write { space: probe::Space::Memory, page: 16, count: data_pages, seed: 1 };
    let filled = machine.cycle(&[post(&Work { read: vec![], write: vec![fill] })]).await?;
    let plots = data_pages / PLOT_PAGES;
    let chosen = sample(&mut rand::rng(), plots as usize, case.runs);
    let mut runs: Vec<_> = chosen.iter().map(|plot| (plot as u64, 2)).collect();

    let (mut samples, mut ahead) = (Vec::new(), 0);
    for _ in 0..WARM_UP_WAKES + case.wakes {
        ahead = machine.memory.working_set().iter().map(|run| run.count).sum();
        let requests = next_requests(case, plots, &mut runs, &mut rand::rng());
        samples.push(machine.cycle(&requests).await?);
    }
    let samples = &mut samples[WARM_UP_WAKES..];
    print!("{:<16}", case.name);
    for (column, percent) in [(0, 50), (0, 99), (1, 50), (2, 50), (3, 50), (4, 50)] {
        samples.sort_by_key(|times| times[column]);
        print!("{:>9}", samples[samples.len() * percent / 100][column].as_micros());
    }
    println!("{ahead:>13}   (filling took {:.0?}, capturing that {:.0?})", filled[0], filled[2]);
    Ok(())
}

/// Moves the working set. The first request reads it and writes 16 pages; nine read 4 and write 1.
fn next_requests(
    case: Case,
    plots: u64,
    runs: &mut [(u64, u64)],
    rng: &mut ThreadRng,
) -> Vec<Vec<u8>> {
    for run in sample(rng, runs.len(), case.slides) {
        let offset = &mut runs[run].1;
        let up = *offset == 0 || (*offset < PLOT_PAGES - RUN_PAGES && rng.random());
        *offset = if up { *offset + 1 } else { *offset - 1 };
    }
    for run in sample(rng, runs.len(), case.jumps) {
        runs[run].0 = rng.random_range(0..plots);
    }
    let space = probe::Space::Memory;
    let first = |(plot, offset): (u64, u64)| 16 + plot * PLOT_PAGES + offset;
    let mut request = |read: Option<Vec<Read>>, writes| {
        let seed = rng.random_range(0..probe::SEED_LIMIT);
        let mut page =
            || first(runs[rng.random_range(0..runs.len())]) + rng.random_range(0..RUN_PAGES);
        let write = (0..writes).map(|_| Write { space, page: page(), count: 1, seed }).collect();
        let few = || (0..4).map(|_| Read { space, page: page(), count: 1 }).collect();
        post(&Work { read: read.unwrap_or_else(few), write })
    };
    let all = runs.iter().map(|&run| Read { space, page: first(run), count: RUN_PAGES });
    let mut requests = vec![request(Some(all.collect()), 16)];
    requests.extend((0..9).map(|_| request(None, 1)));
    requests
}

fn post(work: &Work) -> Vec<u8> {
    let body = serde_json::to_string(work).expect("work is plain data");
    format!("POST /work HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
}

async fn exchange(stream: &mut Stream, request: &[u8]) -> Result<()> {
    stream.write_all(request).await?;
    let mut answer = Vec::with_capacity(512);
    while !answer.ends_with(b"}") && stream.read_buf(&mut answer).await? > 0 {}
    if answer.starts_with(b"HTTP/1.1 200") { Ok(()) } else { Err("the guest refused".into()) }
}

/// Of this process and the children that it has reaped. The zygote's share is not in it.
#[allow(unsafe_code)]
fn cpu_time() -> Duration {
    let spent = |who| {
        // SAFETY: zeros are a valid `rusage`, and the kernel writes only to it.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(who, &raw mut usage);
            usage
        };
        [usage.ru_utime, usage.ru_stime].map(|time| time.tv_sec * 1_000_000 + time.tv_usec)
    };
    let times = [spent(libc::RUSAGE_SELF), spent(libc::RUSAGE_CHILDREN)];
    Duration::from_micros(times.as_flattened().iter().sum::<i64>() as u64)
}
