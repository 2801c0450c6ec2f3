//! What makes a guest as heavy as an emulated Linux machine: one slow processor, a server that starts
//! a thread for each connection, and cold wakes that read much of its memory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_fence::Fence;
use roost_store::{Bucket, Work};
use roost_types::{Name, Shape};
use tokio::sync::{Semaphore, oneshot};

use super::{GuestError, GuestIo, SimGuest};
use crate::costs::linux;
use crate::cpu::TIME_SLICE;
use crate::world::World;

/// How many connections Linux completes for a Python server that has yet to accept them.
const LISTEN_QUEUE: usize = 6;

/// A guest's one processor, at which its threads take turns.
#[derive(Default)]
pub(super) struct Processor {
    turn: tokio::sync::Mutex<()>,
    pub used: Mutex<Duration>,
    /// How many requests have a thread that wants to run.
    requests: Mutex<u32>,
}

impl Processor {
    pub fn is_idle(&self) -> bool {
        self.turn.try_lock().is_ok()
    }
}

/// The socket on which a guest's server listens.
pub(super) struct Listener {
    queue: Arc<Semaphore>,
    accepting: tokio::sync::Mutex<()>,
}

impl Default for Listener {
    fn default() -> Self {
        Self { queue: Arc::new(Semaphore::new(LISTEN_QUEUE)), accepting: Default::default() }
    }
}

/// A connection to a guest's server.
#[derive(Default)]
pub struct Connection {
    /// Completes when the server has accepted it, unless it has carried a request already.
    pub(super) accepted: Option<oneshot::Receiver<()>>,
}

impl GuestIo {
    /// Has one thread of a Linux guest run for `cost`. Any other guest is spared that.
    pub(super) async fn run_thread(&self, mut cost: Duration) {
        while self.world.setup.has_linux_guests && !cost.is_zero() {
            let (_turn, step) = (self.processor.turn.lock().await, cost.min(TIME_SLICE));
            self.world.compute_beside(self.address, step).await;
            *self.processor.used.lock() += step;
            cost -= step;
        }
    }

    /// Has a Linux guest work on a request, which ends only with the guest.
    pub(super) async fn run_request(&self) {
        if self.world.setup.has_linux_guests {
            self.world.oracle().count("requests run");
        }
        let others = *self.processor.requests.lock();
        *self.processor.requests.lock() += 1;
        let others = if self.world.setup.guests_slow_in_crowds { others } else { 0 };
        self.run_thread(linux::guest_request(others)).await;
        *self.processor.requests.lock() -= 1;
    }

    /// Charges the bucket's servers, its limiter and this computer for a Linux machine's cold wake.
    pub(super) async fn read_like_linux(&self, bucket: &Bucket) -> Result<(), GuestError> {
        let (world, bytes) = (&self.world, linux::COLD_BYTES / linux::COLD_READS);
        let admitted = bucket.limiter().admit(Work::Wake, linux::COLD_BYTES).await;
        let _permit = admitted.map_err(|why| GuestError::Overloaded(why.to_string()))?;
        let read = async |_| {
            let pack = world.chance.number().to_string();
            let served = world.equipment.queue_call(&pack, bytes, world.now());
            let latency = 2 * world.chance.millis(0..world.setup.bucket_ms);
            world.executor.sleep_until(served.unwrap_or(world.now()) + latency).await;
            world.compute_beside(self.address, linux::unpacking(bytes)).await;
        };
        join_all((0..linux::COLD_READS).map(read)).await;
        world.oracle().add("other calls", linux::COLD_READS);
        world.oracle().add("bytes of bucket calls", linux::COLD_BYTES);
        Ok(())
    }
}

impl SimGuest {
    /// Waits until its server's queue has room for another connection.
    pub(crate) async fn open_connection(&self) -> Connection {
        let (io, (has_accepted, accepted)) = (self.io.clone(), oneshot::channel());
        let place = io.listener.queue.clone().acquire_owned().await;
        self.scope.spawn(async move {
            let _accepting = io.listener.accepting.lock().await;
            drop(place);
            let is_burst = io.listener.queue.available_permits() < LISTEN_QUEUE;
            let cost = if is_burst { linux::GUEST_ACCEPT_IN_BURST } else { linux::GUEST_ACCEPT };
            io.run_thread(cost).await;
            let _ = has_accepted.send(());
        });
        Connection { accepted: Some(accepted) }
    }
}

impl World {
    /// Makes an empty image, whose machines the hosts take for Linux ones.
    pub async fn make_image(&self, name: &Name, shape: Shape) {
        let host = self.entrance().expect("the fleet has gathered");
        let (fence, name) = (Fence::new(host.env.clone(), host.bucket.clone()), name.clone());
        let made = host.process.run(async move {
            let writer = fence.begin_image(&name, shape).await.ok()??;
            let image = writer.last().image()?.clone();
            fence.finish_image(writer, image).await.ok()
        });
        made.await.flatten().expect("nothing is wrong yet");
    }
}
