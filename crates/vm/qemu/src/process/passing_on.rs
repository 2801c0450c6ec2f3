//! A stopped QEMU, as it passes from one binary of the host's process to the next.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, IntoRawFd, OwnedFd, RawFd};

use roost_chunks::PageSet;
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};
use tokio::io::unix::AsyncFd;

use super::qmp::Qmp;
use super::{Lifecycle, Qemu, Share, VmConfig, register, serve, supervise};
use crate::jail::HostEnds;
use crate::memory::{FuseFiles, Mapping};
use crate::net::Network;
use crate::platform::Installed;

#[derive(Serialize, Deserialize)]
pub struct PassedProcess {
    pub pid: u32,
    config: VmConfig,
    /// Those of `Qemu::ends`, and then the console's.
    pub descriptors: Vec<RawFd>,
    processor: Option<i32>,
    cached: PageSet,
}

pub fn copy_ends(qmp: &impl AsFd, errors: &OwnedFd, ends: &HostEnds) -> io::Result<Vec<OwnedFd>> {
    let others = [errors, &ends.fuse, &ends.disk, &ends.volume, &ends.network].map(AsFd::as_fd);
    [qmp.as_fd()].iter().chain(&others).map(|end| end.try_clone_to_owned()).collect()
}

impl Qemu {
    /// Leaves its descriptors open for the next binary.
    pub fn pass_on(&self) -> io::Result<PassedProcess> {
        let ends = self.ends.iter().map(AsFd::as_fd).chain([self.keyboard.as_fd()]);
        let copies = ends.map(rustix::io::dup).collect::<Result<Vec<_>, _>>()?;
        Ok(PassedProcess {
            pid: self.pid,
            config: self.config,
            descriptors: copies.into_iter().map(IntoRawFd::into_raw_fd).collect(),
            processor: self.files.pinning.processor.get().map(|it| it.as_raw_pid()),
            cached: self.files.cached(),
        })
    }

    /// Serves a process that the last binary has passed on.
    pub fn adopt(
        installed: &Installed,
        passed: PassedProcess,
        open: &mut BTreeMap<RawFd, OwnedFd>,
    ) -> io::Result<Self> {
        let PassedProcess { pid, config, descriptors, processor, cached } = passed;
        let mut ends = Vec::from_iter(descriptors.iter().filter_map(|number| open.remove(number)));
        let keyboard = ends.pop().ok_or(io::ErrorKind::InvalidData)?;
        let [qmp, errors, fuse, disk, volume, frames] = &ends[..] else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let socket = |end: &OwnedFd| register(end.try_clone()?);

        let (lifecycle, (hand_over, served)) =
            (Lifecycle::default(), tokio::sync::oneshot::channel());
        let errors = tokio::process::ChildStderr::from_std(errors.try_clone()?.into())?;
        let share = Share::new(pid, config, installed.limits.groups.clone());
        tokio::spawn(supervise(
            Child::adopt(pid)?,
            share,
            socket(&keyboard)?,
            errors,
            served,
            lifecycle.clone(),
        ));
        let _stop_when_dropped = lifecycle.stop.clone().drop_guard();
        let files = FuseFiles::serve_again(
            fuse.try_clone()?,
            config.memory_pages,
            cached,
            lifecycle.stop.clone(),
        )?;
        if let Some(thread) = processor.and_then(Pid::from_raw) {
            files.pinning.processor.get_or_init(|| thread);
        }
        let (network, disks) = (Network::default(), Default::default());
        let sockets = [disk.try_clone()?, volume.try_clone()?, frames.try_clone()?];
        drop(hand_over.send(serve(
            sockets,
            &disks,
            &network,
            config,
            installed.limits.rates,
            false,
        )?));
        Ok(Self {
            qmp: std::sync::Arc::new(Qmp::reopen(socket(qmp)?).into()),
            mapping: Mapping::find(pid, config.memory_pages, None)?.into(),
            keyboard: keyboard.into(),
            files,
            network,
            lifecycle,
            config,
            pid,
            disks,
            ends,
            _stop_when_dropped,
        })
    }
}

/// A child of this process, which this binary or an earlier one has started.
pub enum Child {
    Started(tokio::process::Child),
    Adopted(AsyncFd<OwnedFd>),
}

impl Child {
    fn adopt(pid: u32) -> io::Result<Self> {
        let id = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self::Adopted(crate::sys::watch(process::pidfd_open(id, PidfdFlags::empty())?)?))
    }

    pub async fn wait(&mut self) -> io::Result<Option<i32>> {
        match self {
            Self::Started(child) => Ok(child.wait().await?.code()),
            Self::Adopted(pidfd) => {
                pidfd.readable().await?.retain_ready();
                let status = process::waitid(WaitId::PidFd(pidfd.as_fd()), WaitIdOptions::EXITED)?;
                Ok(status.and_then(|it| it.exit_status()))
            }
        }
    }

    /// Waits, and sends SIGCONT whenever it is `asked` to.
    pub async fn wait_continuing(
        &mut self,
        asked: &tokio::sync::Notify,
    ) -> io::Result<Option<i32>> {
        loop {
            tokio::select! {
                biased;
                status = self.wait() => return status,
                // An error means that it has gone already.
                () = asked.notified() => drop(self.signal(Signal::CONT)),
            }
        }
    }

    pub async fn kill(&mut self) -> io::Result<()> {
        self.signal(Signal::KILL)?;
        self.wait().await.map(drop)
    }

    fn signal(&self, signal: Signal) -> io::Result<()> {
        match self {
            // It has an id only until it is reaped, so that names no other process.
            Self::Started(child) => match child.id().and_then(|id| Pid::from_raw(id as i32)) {
                Some(id) => Ok(process::kill_process(id, signal)?),
                None => Ok(()),
            },
            Self::Adopted(pidfd) => Ok(process::pidfd_send_signal(pidfd, signal)?),
        }
    }
}
