//! Seeded orders of builds, tags, deletes, prunes and faults, judged by the logs of the names.

use parking_lot::Mutex;
use roost_store::Class;
use roost_store::fake::Fault;
use roost_types::{LogName, Position};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::*;
use crate::build::start_of_hidden;

const SEEDS: u64 = 60;
/// The first is never deleted.
const TITLES: [&str; 3] = ["app", "app:a", "app:b"];
const CALL: Duration = Duration::from_secs(9);

struct World {
    chance: Env,
    hosts: Vec<(Builds, FakeBackend)>,
    /// It reads the bucket with no delay and no fault.
    judge: Builds,
    /// Each build, and when the call that ordered it began and ended.
    orders: Mutex<Vec<(Uuid, Instant, Instant)>>,
    /// Each delete that succeeded, when it began, and where the name's log ended when it returned.
    deletes: Mutex<Vec<(Name, Instant, Position)>>,
}

fn title(index: u64) -> Title {
    Title::parse(TITLES[index as usize]).unwrap()
}

/// Takes a step from the cache or runs it, and goes on from it only after `time`.
async fn two_stages(
    shop: Arc<Workshop>,
    id: Uuid,
    uses_cache: bool,
    time: Duration,
) -> anyhow::Result<Stored> {
    let (scope, key) = (Scope::default(), Key::default());
    let cached = if uses_cache { shop.cached(&scope, key, id).await? } else { None };
    let step = match cached {
        Some((step, _)) => step,
        None => {
            let (title, build) = (Some(key.within(&scope)), Some(id.into_bytes()));
            let first = Image { title, build, ..Image::blank(Sizes::default().or_default()) };
            let step = begin_hidden(&shop, id, 0, &first).await?.finish().await?;
            shop.cache(&key.within(&scope), &entry(&shop, &step, 1)).await?;
            step
        }
    };
    sleep(time).await;
    let builder = begin_hidden(&shop, id, 1, &step.fork()).await;
    builder.map_err(|error| error.context("its step is lost"))?.finish().await
}

impl World {
    fn new(seed: u64) -> Self {
        let store = MemoryBackend::default();
        let hosts = Vec::from_iter((1..4).map(|index| host_on(&store, 8 * seed + index)));
        for (_, way) in &hosts {
            let env = way.env.clone();
            way.set_latency(move |_, _, _| {
                let most_ms = if env.random().is_multiple_of(100) { 2000 } else { 20 };
                Duration::from_millis(env.random() % most_ms)
            });
        }
        let judge = host_on(&store, 8 * seed).0;
        let (orders, deletes) = Default::default();
        Self {
            chance: Env::new(TokioTimeRuntime::seeded(8 * seed + 4)),
            hosts,
            judge,
            orders,
            deletes,
        }
    }

    fn below(&self, bound: u64) -> u64 {
        self.chance.random() % bound
    }

    async fn end_of(&self, name: &Name) -> Position {
        let tail = self.judge.shop.fence.log(LogName::image(name)).tail(Class::Waiting).await;
        tail.unwrap().map(|tail| tail.record.position).unwrap_or_default()
    }

    async fn call(&self) -> Option<()> {
        let (host, began) = (&self.hosts[self.below(3) as usize].0, Instant::now());
        let mut titles = vec![title(self.below(3)), title(self.below(3))];
        titles.dedup();
        match self.below(8) {
            0..3 => {
                let order = host.order(Order { titles, ..order(true) });
                let waiting = timeout(CALL, order).await.ok()?.ok()?;
                self.orders.lock().push((waiting.id, began, Instant::now()));
                let time = Duration::from_millis(self.below(8000));
                let work = two_stages(host.shop.clone(), waiting.id, self.below(3) > 0, time);
                host.launch(waiting, |_| work.boxed()).await.ok()?;
            }
            3 => {
                let tagging = timeout(CALL, host.order_titles(&title(0), titles)).await.ok()?;
                let tagging = tagging.inspect_err(|it| assert_ne!(it.code, Code::NotFound)).ok()?;
                self.orders.lock().push((tagging.waiting.id, began, Instant::now()));
                timeout(CALL, host.add_titles(tagging)).await.ok()?.ok()?;
            }
            4 | 5 => {
                let name = title(1 + self.below(2)).name();
                let delete = host.delete_image(&name, host.shop.env.now() + CALL);
                timeout(10 * CALL, delete).await.ok()?.ok()?;
                let end = self.end_of(&name).await;
                self.deletes.lock().push((name, began, end));
            }
            6 => host.prune().await.ok()?,
            _ => drop(host.under_way().await.ok()?),
        }
        Some(())
    }

    /// To the bucket, a host that is cut off is the same as one that is paused, or has crashed for good.
    async fn fault(&self, only_outages: bool) {
        let (one, time) = (self.below(3) as usize, Duration::from_secs(self.below(40)));
        let (hosts, fault) = match if only_outages { 0 } else { self.below(4) } {
            0 => (&self.hosts[..], Fault::Hangs),
            1 => (&self.hosts[one..=one], Fault::LosesAnswers),
            2 if one == 0 => return self.hosts[0].1.behaviour().is_down = true,
            _ => (&self.hosts[one..=one], Fault::Hangs),
        };
        hosts.iter().for_each(|(_, way)| way.behaviour().fault = fault.clone());
        sleep(time).await;
        hosts.iter().for_each(|(_, way)| way.behaviour().fault = Fault::None);
    }

    async fn check_log(&self, name: &Name) {
        let (log, mut latest_start) = (self.judge.shop.fence.log(LogName::image(name)), None);
        for generation in 0..=self.end_of(name).await.generation {
            let position = Position { generation, index: 0 };
            let record = log.read(position, Class::Waiting).await.unwrap();
            let image = record.as_ref().and_then(|it| it.image()).filter(|it| it.is_ready);
            let Some(Image { parent: Some(origin), .. }) = image else { continue };
            let made_it = |id| origin.parent.name.as_str().starts_with(&start_of_hidden(id));
            let (_, began, ordered) = *self.orders.lock().iter().find(|it| made_it(it.0)).unwrap();
            assert!(latest_start <= Some(ordered), "{name} went back to an earlier build");
            latest_start = latest_start.max(Some(began));
            let forbids = |it: &(Name, _, _)| it.0 == *name && ordered < it.1 && it.2 <= position;
            assert!(!self.deletes.lock().iter().any(forbids), "{name} outlived a delete");
        }
    }
}

async fn run(seed: u64, only_outages: bool) {
    let (world, mut tasks) = (Arc::new(World::new(seed)), JoinSet::new());
    let judge = &world.judge;
    let first = judge.begin(judge.order(order(false)).await.unwrap(), Duration::ZERO).await;
    world.orders.lock().push((first.unwrap(), Instant::now(), Instant::now()));
    sleep(MOMENT).await;
    for _ in 0..80 {
        let own = world.clone();
        match world.below(25) {
            0 => tasks.spawn(async move { own.fault(only_outages).await }),
            _ => tasks.spawn(async move { own.call().await.unwrap_or_default() }),
        };
        let state = judge.shop.fence.name_state(&app()).await.unwrap();
        assert_ne!(state, roost_fence::image::NameState::Free, "it is only ever replaced");
        sleep(Duration::from_millis(world.below(2000))).await;
    }
    tasks.join_all().await;
    for _ in 0..12 {
        judge.under_way().await.unwrap();
        sleep(MOMENT).await;
    }
    let orders = world.orders.lock().clone();
    for (id, ..) in orders {
        let BuildRecord { phase, order, .. } = judge.read(id).await.unwrap();
        assert!(!phase.is_under_way(), "{phase:?}");
        if let Phase::Failed(failure) = phase {
            let is_overtaken = failure.message.contains("has taken its name");
            assert!(!is_overtaken || !order.titles.contains(&title(0)), "{failure:?}");
            let is_taken_for_dead = only_outages && failure.message.contains("has stopped");
            assert!(
                !failure.message.contains("its step is lost") && !is_taken_for_dead,
                "{failure:?}"
            );
        }
    }
    for index in 0..3 {
        world.check_log(&title(index).name()).await;
    }
}

fn run_seeds(only_outages: bool) {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed, only_outages));
    }
}

#[test]
fn a_name_never_goes_back_to_a_build_that_began_before_its_last_replace_or_delete() {
    run_seeds(false);
}

#[test]
fn no_outage_and_no_prune_fails_the_build_of_a_host_that_lives() {
    run_seeds(true);
}
