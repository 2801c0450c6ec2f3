//! The present owner's part: reading a superseded guest's changed pages from its host, and committing them.
//!
//! The owner sets the pace, since it has to hold those pages until the bucket takes them. They go into
//! spaces of their own, so the machine's present guest notices nothing.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use roost_chunks::Space;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Epoch, Error, Incarnation, IncarnationId, Name, PAGE_BYTES, Task};
use tokio::sync::oneshot;

use crate::calls::{Answer, Call, PagesWanted, RouteError, Superseded};
use crate::machine::Machines;
use crate::machine::log_writer::{Arrived, Contents, Submitter};
use crate::tuning::machine::{MEMORY_STEP_PAGES, SUPERSEDED_PIECE_PAGES};

/// A guest that is being read, until this is dropped.
pub(in crate::machine) struct Arrival {
    pub epoch: Epoch,
    pub from: IncarnationId,
    pub outcome: Shared<oneshot::Receiver<Result<(), Error>>>,
    _task: Task,
}

struct Transfer {
    machines: Arc<Machines>,
    name: Name,
    from: Incarnation,
    guest: Arc<Superseded>,
    spaces: [Space; 3],
    log: Submitter,
}

impl Arrival {
    pub fn begin(
        machines: &Arc<Machines>,
        name: &Name,
        from: Incarnation,
        guest: Superseded,
        log: Submitter,
    ) -> Self {
        let (chunks, base) = (machines.host.homes.chunks_for(name), &guest.base);
        let open = |manifest, at: usize| {
            Space::open(&chunks, Clone::clone(manifest), guest.pages[at]).frugal()
        };
        let spaces =
            [open(&base.memory, 0).with_patches(), open(&base.devices, 1), open(&base.disk, 2)];
        let (epoch, sender, (ended, outcome)) = (guest.epoch, from.id, oneshot::channel());
        let (machines, name, env) = (machines.clone(), name.clone(), &machines.env);
        let transfer = Transfer { machines, name, from, guest: guest.into(), spaces, log };
        let task = env.spawn_owned(async move { drop(ended.send(transfer.run().await)) });
        Self { epoch, from: sender, outcome: outcome.shared(), _task: task }
    }

    pub fn is_over(&self) -> bool {
        self.outcome.clone().now_or_never().is_some()
    }
}

impl Transfer {
    async fn run(self) -> Result<(), Error> {
        let changed = self.guest.changed_pages;
        let most = changed.into_iter().fold(0, usize::saturating_add);
        let most = most.min(MEMORY_STEP_PAGES + SUPERSEDED_PIECE_PAGES);
        let _room = self.machines.shelf.room.acquire_many(most as u32).await;
        for (at, space) in self.spaces.iter().enumerate() {
            let mut read = 0;
            while read < changed[at] {
                for (page, bytes) in self.read(at, read).await? {
                    space.write(page, if bytes.is_empty() { &[0; PAGE_BYTES] } else { &bytes });
                    read += 1;
                }
                while self.unsaved_pages() >= MEMORY_STEP_PAGES {
                    self.commit(false).await?;
                }
            }
        }
        self.spaces[0].set_working_set(self.guest.working_set.clone());
        loop {
            self.commit(true).await?;
            if self.unsaved_pages() == 0 {
                return Ok(());
            }
        }
    }

    fn unsaved_pages(&self) -> usize {
        self.spaces.iter().map(Space::unsaved_pages).sum()
    }

    /// Some of the changed pages of one `space`, after the first `skip`.
    async fn read(&self, space: usize, skip: usize) -> Result<Vec<(u64, Bytes)>, Error> {
        let Self { machines, from, .. } = self;
        let wanted = PagesWanted { name: self.name.clone(), epoch: self.guest.epoch, space, skip };
        let answer = match from.id == machines.lease().incarnation().id {
            true => machines.shelf.read(&wanted),
            false => {
                let deadline = machines.env.now() + REQUEST_DEADLINE;
                machines.detector().call(from, Call::ReadSuperseded(wanted), deadline).await
            }
        };
        let fits = |(page, bytes): &(u64, Bytes)| {
            *page < self.spaces[space].pages() && [0, PAGE_BYTES].contains(&bytes.len())
        };
        match answer {
            Ok(Answer::Pages(pages)) if !pages.is_empty() && pages.iter().all(fits) => Ok(pages),
            _ => {
                Err(Code::Unavailable.because(format!("host {} has not sent its pages", from.host)))
            }
        }
    }

    /// Commits as many of the pages as one entry takes.
    async fn commit(&self, is_all: bool) -> Result<(), Error> {
        let spaces = self.spaces.each_ref().map(|it| (it.clone(), it.freeze()));
        let arrived = Arrived { guest: self.guest.clone(), spaces, is_all };
        match self.log.commit(Contents::Superseded(arrived.into())).await {
            Ok(_) => Ok(()),
            Err(RouteError::Failed(error)) => Err(error),
            Err(_) => Err(Code::Unavailable.because("its machine has moved on meanwhile")),
        }
    }
}

impl Arrived {
    pub fn unsaved_weight(&self) -> usize {
        self.spaces.iter().map(|(_, it)| it.unsaved_weight()).sum()
    }
}
