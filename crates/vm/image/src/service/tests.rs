//! Builds' records, names and expiry, in virtual time. No guest runs.

mod histories;
mod outages;

use std::time::Duration;

use roost_chunks::{Cache, Chunks, MemoryMedium};
use roost_driver::{Driver, Guest, GuestError, Launch};
use roost_fence::image::HIDDEN;
use roost_store::MemoryBackend;
use roost_store::fake::FakeBackend;
use roost_types::{Env, TokioTimeRuntime};
use tokio::time::sleep;

use super::*;
use crate::records::steps::{CachedStep, Key};
use crate::tuning::{
    KEEP_STEPS_FOR, MAX_CACHED_BYTES, MAX_LOG_LINES, SILENCE_LIMIT, SWEEP_INTERVAL,
};

const MOMENT: Duration = Duration::from_secs(5);

struct NoDriver;

#[async_trait::async_trait]
impl Driver for NoDriver {
    async fn start(&self, _: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        Err(GuestError::Gone)
    }
}

/// A host, and its own way to the `store`.
fn host_on(store: &MemoryBackend, seed: u64) -> (Builds, FakeBackend) {
    let env = Env::new(TokioTimeRuntime::seeded(seed));
    let way = FakeBackend::new(&env, store);
    let (bucket, cache) = (way.bucket(), Cache::in_memory(MemoryMedium::default(), 1 << 24));
    let chunks = Chunks::new(env.clone(), bucket.clone(), cache);
    let shop = Workshop::new(env, bucket, chunks, Arc::new(NoDriver), "".into(), None);
    (Builds::new(shop, Rules::default(), Handle::current()), way)
}

fn hosts<const N: usize>() -> [Builds; N] {
    let store = MemoryBackend::default();
    std::array::from_fn(|index| host_on(&store, index as u64).0)
}

/// An entry of the cache that keeps `made`.
fn entry(shop: &Workshop, made: &Stored, bytes: u64) -> CachedStep {
    CachedStep {
        image: made.name.clone(),
        build: made.image.build,
        owned_bytes: Some(bytes),
        used_unix_ms: shop.records.now_unix_ms(),
        defaults: Default::default(),
        users: Vec::from_iter(made.image.build.map(Uuid::from_bytes)),
        is_dropped: false,
    }
}

fn app() -> Name {
    "app".parse().unwrap()
}

fn order(replaces: bool) -> Order {
    Order { titles: vec![Title::from(&app())], replaces, ..Order::default() }
}

async fn hidden(shop: &Arc<Workshop>, id: Uuid) -> anyhow::Result<Stored> {
    let first =
        Image { build: Some(id.into_bytes()), ..Image::blank(Sizes::default().or_default()) };
    begin_hidden(shop, id, 0, &first).await?.finish().await
}

impl Builds {
    /// Begins a build that makes its hidden image at once, and ends after `time`.
    async fn begin(&self, waiting: BuildRecord, time: Duration) -> Result<Uuid> {
        let (shop, id) = (self.shop.clone(), waiting.id);
        let work = async move { tokio::join!(hidden(&shop, id), sleep(time)).0 };
        self.launch(waiting, |_| work.boxed()).await.map(|it| it.id)
    }

    async fn build_of_app(&self) -> Option<Uuid> {
        self.shop.find(&app()).await.unwrap()?.image.build.map(Uuid::from_bytes)
    }

    async fn hidden_images(&self) -> Vec<Name> {
        let mut living = Vec::new();
        for name in self.shop.fence.image_names(HIDDEN).await.unwrap().into_keys() {
            living.extend(self.shop.find(&name).await.unwrap().map(|it| it.name));
        }
        living
    }
}

#[tokio::test(start_paused = true)]
async fn of_builds_that_race_for_a_name_one_is_begun_and_a_long_one_is_not_taken_for_dead() {
    let [a, b] = hosts();
    let (first, second) =
        (a.order(order(false)).await.unwrap(), b.order(order(false)).await.unwrap());
    let id = a.begin(first, 10 * SILENCE_LIMIT).await.unwrap();
    assert_eq!(b.begin(second, MOMENT).await.unwrap_err().code, Code::NameTaken);
    while b.latest(&app()).await.unwrap().unwrap().phase.is_under_way() {
        sleep(MOMENT).await;
    }
    sleep(MOMENT).await;
    assert_eq!((b.build_of_app().await, b.hidden_images().await), (Some(id), vec![]));
}

#[tokio::test(start_paused = true)]
async fn the_sweep_fails_a_dead_hosts_build_or_finishes_moving_its_name() {
    for was_naming in [false, true] {
        let [dead, other] = hosts();
        let old =
            dead.begin(dead.order(order(false)).await.unwrap(), Duration::ZERO).await.unwrap();
        sleep(MOMENT).await;
        let new = dead.shop.take_order(&dead.order(order(true)).await.unwrap()).await.unwrap().0.id;
        let made = hidden(&dead.shop, new).await.unwrap();
        if was_naming {
            let name = |it: &mut BuildRecord| {
                it.phase = Phase::Naming(made.name.clone());
                true
            };
            dead.shop.records.update(new, name).await.unwrap();
            dead.shop.delete_by(&app(), dead.shop.env.now() + MOMENT).await.unwrap();
        }
        sleep(SWEEP_INTERVAL).await;
        other.sweep().await.unwrap();
        sleep(MOMENT).await;
        // It was only paused, and goes on as if nothing had happened.
        let log = Log::new(new, dead.shop.records.clone());
        let ended = dead.shop.supervise(new, &log, async { Ok(made) }).await.unwrap();
        assert_eq!(ended.phase == Phase::Ready, was_naming);
        assert_eq!(other.build_of_app().await, Some(if was_naming { new } else { old }));
        assert_eq!(other.hidden_images().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn the_cache_drops_the_steps_used_least_recently_and_in_the_end_everything_expires() {
    let ([host], scope) = (hosts(), Scope::default());
    let (shop, key, mut names) =
        (&host.shop, |number: u8| Key::default().then(&number), Vec::new());
    for number in 0..3 {
        let made = hidden(shop, shop.records.new_id()).await.unwrap();
        names.push(made.name.clone());
        let step = entry(shop, &made, MAX_CACHED_BYTES / 2);
        shop.cache(&key(number).within(&scope), &step).await.unwrap();
        sleep(MOMENT).await;
    }
    let project = host.clone().for_project(Some(app()));
    assert!(shop.cached(&project.scope, key(1), Uuid::nil()).await.unwrap().is_none());
    assert!(shop.cached(&scope, key(0), Uuid::nil()).await.unwrap().is_some());
    host.begin(host.order(order(false)).await.unwrap(), Duration::ZERO).await.unwrap();
    let upload = host.receive(None, None, stream::iter([Ok("files".into())])).await.unwrap();
    sleep(SWEEP_INTERVAL).await;
    host.sweep().await.unwrap();
    assert_eq!(host.hidden_images().await, [names[0].clone(), names[2].clone()]);
    assert!(host.has_upload(&upload, None).await.unwrap());
    assert!(!project.has_upload(&upload, None).await.unwrap());

    sleep(KEEP_STEPS_FOR).await;
    host.sweep().await.unwrap();
    assert_eq!(shop.records.list("").await.unwrap(), ["bids/app", "latest/app"]);
    assert!(host.hidden_images().await.is_empty() && host.build_of_app().await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_log_is_read_in_order_from_any_line_and_a_flood_of_output_is_cut_off() {
    let [host, other] = hosts();
    let work = |log: Arc<Log>| async move {
        for number in 0..MAX_LOG_LINES + 500 {
            log.output(format!("5%\r\x1b[1m{number}\r\n").as_bytes());
            sleep(Duration::from_millis(1)).await;
        }
        anyhow::bail!("it broke")
    };
    let id = host
        .launch(host.order(order(false)).await.unwrap(), move |log| work(log).boxed())
        .await
        .unwrap()
        .id;
    sleep(SWEEP_INTERVAL).await;
    let (build, mut all) = (other.read(id).await.unwrap(), Vec::new());
    while let lines = other.lines(&build, all.len(), 777).await.unwrap()
        && !lines.is_empty()
    {
        all.extend(lines.into_iter().map(|line| line.text));
    }
    assert!(all.pop().unwrap().starts_with("The log is full"));
    assert!(all.into_iter().eq((0..MAX_LOG_LINES).map(|number| number.to_string())));
    assert_eq!(build.phase, Phase::failed("it broke: 50497; 50498; 50499"));
}

#[tokio::test(start_paused = true)]
async fn a_build_waits_for_the_name_that_it_starts_from_to_pass_to_its_new_image() {
    let [mover, other] = hosts();
    mover.shop.fence.mark_name_moving(&app(), true).await.unwrap();
    let new = mover.begin(mover.order(order(true)).await.unwrap(), MOMENT).await.unwrap();
    let found = other.shop.find_named(&app()).await.unwrap();
    assert_eq!(found.unwrap().image.build, Some(new.into_bytes()));
    // A slower host that is moving the same name has yet to delete the old image.
    let hidden = format!("{}0", crate::build::start_of_hidden(new)).parse().unwrap();
    other.shop.give_names(&other.read(new).await.unwrap(), &hidden).await.unwrap();
    assert_eq!(other.build_of_app().await, Some(new));
}

#[tokio::test(start_paused = true)]
async fn a_projects_handle_finds_no_build_of_another_project_or_of_the_operator() {
    let [operator] = hosts();
    let [own, other] = ["own", "other"].map(|it| operator.clone().for_project(it.parse().ok()));
    for owner in [&own, &operator] {
        let order = Order { scope: owner.scope.clone(), ..order(true) };
        let id = owner.begin(owner.order(order.clone()).await.unwrap(), MOMENT).await.unwrap();
        assert!(owner.read(id).await.is_ok() && operator.read(id).await.is_ok());
        assert_eq!(other.read(id).await.unwrap_err().code, Code::NotFound);
        assert!(other.latest(&order.name()).await.unwrap().is_none());
        assert!(other.under_way().await.unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_in_a_record_makes_it_unsafe_to_use_or_makes_it_the_operators() {
    let [host] = hosts();
    let order = Order { scope: Scope { project: Some(app()) }, ..order(true) };
    let sound = serde_json::to_vec(&host.order(order).await.unwrap()).unwrap();
    for bit in 0..8 * sound.len() {
        let mut damaged = sound.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        if let Ok(record) = serde_json::from_slice::<BuildRecord>(&damaged) {
            assert!(record.order.name().project().is_some(), "{record:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_build_gets_the_names_that_no_later_build_has_taken() {
    let [host] = hosts();
    let begin = async |titles: &[&str], time| {
        let titles = titles.iter().map(|it| Title::parse(it).unwrap()).collect();
        host.begin(host.order(Order { titles, ..order(true) }).await.unwrap(), time).await.unwrap()
    };
    let overtaken = begin(&["app"], SWEEP_INTERVAL).await;
    let tagged = begin(&["app", "app:v1"], 3 * MOMENT).await;
    let last = begin(&["app"], MOMENT).await;
    let fail = |_| async { anyhow::bail!("it broke") }.boxed();
    host.launch(host.order(order(true)).await.unwrap(), fail).await.unwrap();
    sleep(4 * MOMENT).await;
    assert_eq!(host.build_of_app().await, Some(last));
    assert_eq!(host.read(tagged).await.unwrap().phase, Phase::Ready);
    sleep(SWEEP_INTERVAL).await;
    assert_eq!(host.read(overtaken).await.unwrap().phase, Phase::Ready);
    assert_eq!((host.build_of_app().await, host.hidden_images().await), (Some(last), vec![]));
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_build_is_ready_only_once_its_name_has_the_later_image_and_a_delete_stops_it()
{
    let [host, paused] = hosts();
    let begin =
        async |time| host.begin(host.order(order(true)).await.unwrap(), time).await.unwrap();
    let (quick, slow) = (begin(MOMENT).await, begin(SWEEP_INTERVAL).await);
    let later =
        paused.shop.take_order(&paused.order(order(true)).await.unwrap()).await.unwrap().0.id;
    paused.shop.records.change_bids(&app(), |bids| bids.overtake(later)).await.unwrap();
    sleep(2 * MOMENT).await;
    assert!(host.read(quick).await.unwrap().phase.is_under_way());

    let log = Log::new(later, paused.shop.records.clone());
    paused.shop.supervise(later, &log, hidden(&paused.shop, later)).await.unwrap();
    sleep(MOMENT).await;
    assert_eq!(host.read(quick).await.unwrap().phase, Phase::Ready);
    assert_eq!(host.build_of_app().await, Some(later));

    host.delete_image(&app(), host.shop.env.now() + MOMENT).await.unwrap();
    let why = "it was deleted while it was being made";
    assert_eq!(host.read(slow).await.unwrap().phase, Phase::failed(why));
}

#[tokio::test(start_paused = true)]
async fn a_tag_whose_target_is_replaced_meanwhile_gets_the_new_build_and_says_so() {
    let [host] = hosts();
    let build = async || {
        let id = host.begin(host.order(order(true)).await.unwrap(), Duration::ZERO).await.unwrap();
        sleep(MOMENT).map(|()| id).await
    };
    build().await;
    let tag = Title::parse("app:v1").unwrap();
    let tagging = host.order_titles(&Title::from(&app()), vec![tag.clone()]).await.unwrap();
    let new = build().await;
    assert_eq!(host.add_titles(tagging).await.unwrap(), new);
    let tagged = host.shop.find(&tag.name()).await.unwrap().unwrap();
    assert_eq!(tagged.image.build, Some(new.into_bytes()));
}

#[tokio::test(start_paused = true)]
async fn a_build_that_an_older_release_left_naming_fills_its_gap_and_replaces_nothing() {
    for has_gap in [true, false] {
        let [host] = hosts();
        let (shop, id) = (&host.shop, host.shop.records.new_id());
        let record = serde_json::json!({
            "id": id,
            "order": order(true),
            "phase": {"naming": hidden(shop, id).await.unwrap().name},
            "updated_unix_ms": shop.records.now_unix_ms(),
            "log_ends": [],
            "uploads": [],
            "checkpoint_of": null,
        });
        shop.records.put(&format!("records/{id}"), &record).await.unwrap();
        shop.fence.mark_name_moving(&app(), true).await.unwrap();
        let expected = match has_gap {
            true => id,
            false => host.begin(host.order(order(true)).await.unwrap(), MOMENT).await.unwrap(),
        };
        sleep(SILENCE_LIMIT).await;
        host.read(id).await.unwrap();
        sleep(MOMENT).await;
        assert_eq!(host.build_of_app().await, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_build_that_was_ordered_on_an_older_release_gets_its_name() {
    let [host] = hosts();
    for _ in 0..2 {
        let waiting = BuildRecord { has_bids: false, ..host.order(order(true)).await.unwrap() };
        host.shop.records.put(&format!("records/{}", waiting.id), &waiting).await.unwrap();
        host.shop.give_up_bids(&waiting).await.unwrap();
        let id = host.begin(waiting, Duration::ZERO).await.unwrap();
        sleep(MOMENT).await;
        assert_eq!(host.build_of_app().await, Some(id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_project_is_in_use_while_it_builds_and_clearing_it_leaves_its_name_nothing() {
    let [operator] = hosts();
    let (own, shop) = (operator.clone().for_project(Some(app())), &operator.shop);
    let order = Order { scope: own.scope.clone(), ..order(false) };
    own.begin(own.order(order.clone()).await.unwrap(), MOMENT).await.unwrap();
    assert_eq!(own.refuse_if_in_use().await.unwrap_err().code, Code::ProjectInUse);
    let mut uploads = Vec::new();
    for builds in [&own, &operator] {
        let step = entry(shop, &hidden(shop, shop.records.new_id()).await.unwrap(), 1);
        shop.cache(&Key::default().within(&builds.scope), &step).await.unwrap();
        uploads.push(builds.receive(None, None, stream::iter([Ok("files".into())])).await.unwrap());
    }
    sleep(2 * MOMENT).await;
    own.refuse_if_in_use().await.unwrap();
    own.clear().await.unwrap();
    assert!(own.latest(&order.name()).await.unwrap().is_none());
    for (scope, upload) in [&own.scope, &operator.scope].into_iter().zip(uploads) {
        let step = shop.cached(scope, Key::default(), Uuid::nil()).await.unwrap();
        let upload = shop.records.upload(scope, &upload).await.unwrap();
        assert_eq!([step.is_some(), upload.is_some()], [scope.project.is_none(); 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_project_with_all_the_builds_that_it_may_have_leaves_another_a_place_and_a_turn() {
    let [host] = hosts();
    let begin = async |project: Option<Name>| {
        let order = Order { scope: Scope { project }, ..order(true) };
        host.begin(host.order(order).await.unwrap(), SWEEP_INTERVAL).await
    };
    while begin(Some(app())).await.is_ok() {}
    let _turns = Vec::from_iter(std::iter::from_fn(|| host.running.acquire(Some(app()), 1)));
    let (waiting, recipe) =
        (host.order(order(true)).await, Recipe::of(Source::Image("gone".into())));
    let id = host.start(waiting.unwrap(), recipe).await.unwrap().id;
    sleep(MOMENT).await;
    let Phase::Failed(failure) = host.read(id).await.unwrap().phase else {
        panic!("it has not run")
    };
    assert_eq!(failure.message, "there is no image gone");
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_offered_to_other_tokens_only_once_it_is_checked_and_is_then_not_replaced() {
    let ([host], other) = (hosts(), "other".parse().unwrap());
    let send = async || {
        host.receive(Some("hash".into()), Some(app()), stream::iter([Ok("files".into())])).await?;
        host.shop.records.upload(&host.scope, "hash").await.map(|it| it.unwrap().id)
    };
    let first = send().await.unwrap();
    assert!(host.has_upload("hash", Some(&app())).await.unwrap());
    assert!(!host.has_upload("hash", Some(&other)).await.unwrap());
    host.shop.records.note_checked(&host.scope, "hash", first, true).await.unwrap();
    assert!(host.has_upload("hash", Some(&other)).await.unwrap());
    assert_eq!(send().await.unwrap(), first);
}

#[tokio::test(start_paused = true)]
async fn a_delete_of_what_was_listed_spares_any_later_image_or_build() {
    let [host] = hosts();
    let build = async || host.begin(host.order(order(true)).await.unwrap(), MOMENT).await.unwrap();
    let delete = async |listed| {
        let deleted = host.delete_only(&app(), Some(listed), host.shop.env.now() + MOMENT).await;
        sleep(2 * MOMENT).await;
        (deleted.map_err(|error| error.code), host.build_of_app().await)
    };
    build().await;
    sleep(2 * MOMENT).await;
    let nonce = host.shop.find(&app()).await.unwrap().map(|it| it.image.birth.nonce);
    let (first, second) = (Listed { nonce, build: None }, Some(build().await));
    assert_eq!(delete(first).await, (Ok(true), second));
    assert_eq!(delete(first).await, (Err(Code::NotFound), second));
    assert_eq!(delete(Listed { nonce: None, build: second }).await, (Ok(true), None));
    assert_eq!(delete(Listed { nonce: None, build: Some(build().await) }).await, (Ok(true), None));
}

#[tokio::test(start_paused = true)]
async fn a_build_that_was_ordered_before_a_commands_own_image_and_starts_later_spares_that() {
    let [host, command] = hosts();
    let (waiting, shop) = (host.order(order(true)).await.unwrap(), &command.shop);
    let (id, earlier) = (shop.records.new_id(), shop.idle_bidders(&app()).await.unwrap());
    let first =
        Image { build: Some(id.into_bytes()), ..Image::blank(Sizes::default().or_default()) };
    let builder = crate::builder::Builder::begin(shop, &app(), &first).await.unwrap();
    shop.records.change_bids(&app(), |it| it.overtake_without_bid(&earlier, id)).await.unwrap();
    builder.finish().await.unwrap();
    host.begin(waiting, MOMENT).await.unwrap();
    sleep(2 * MOMENT).await;
    assert_eq!(host.build_of_app().await, Some(id));
}
