//! A command's input. A client that says where each piece belongs may repeat a call whose answer it
//! did not get, and is refused if the machine has gone back to before an earlier piece.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::spawn::Pipe;
use crate::messages::cannot_keep;
use crate::protocol::process::Place;
use crate::protocol::{Code, RpcError};
use crate::spool::Spool;
use crate::tuning::PIPE_WRITE_BYTES;

pub struct Inlet {
    /// Locked for a whole write, so that two clients' bytes are not mixed.
    pipe: tokio::sync::Mutex<Option<Pipe>>,
    /// How many of each client's bytes the kernel has taken.
    taken: Mutex<BTreeMap<u64, u64>>,
    /// Whether the pipe was closed though the client that started the command had not asked for that.
    is_cut_off: AtomicBool,
}

pub fn closed() -> RpcError {
    Code::FailedPrecondition.because("its stdin is closed, or was never open")
}

impl Inlet {
    pub fn new(pipe: Option<Pipe>) -> Self {
        Self { pipe: pipe.into(), taken: Mutex::default(), is_cut_off: false.into() }
    }

    /// Refuses a place that has a gap before it, and gives how many bytes after it were taken.
    pub fn check(&self, place: Option<Place>) -> Result<u64, RpcError> {
        let Some(Place { client, offset }) = place else { return Ok(0) };
        let taken = self.taken.lock().get(&client).copied().unwrap_or(0);
        taken.checked_sub(offset).ok_or_else(|| {
            Code::DataLoss.because(format!(
                "the machine has gone back to saved state, in which the command has only {taken} \
                 of the {offset} bytes of input that it was given"
            ))
        })
    }

    /// This is cancel-safe: what has been taken is counted.
    pub async fn write(&self, bytes: &Spool, place: Option<Place>) -> Result<(), RpcError> {
        let pipe = self.pipe.lock().await;
        let mut offset = self.check(place)?;
        let pipe = pipe.as_ref().ok_or_else(|| match place {
            Some(place) if place.offset > 0 || self.is_cut_off.load(Ordering::Relaxed) => {
                Code::DataLoss.because("another client has closed the command's input")
            }
            _ => closed(),
        })?;
        // A command may exit as soon as it has the last byte, so nothing is awaited after that.
        while offset < bytes.length() {
            // A piece is not held while the pipe is full, since many commands may not be reading.
            pipe.writable().await;
            let piece = bytes.read(offset, PIPE_WRITE_BYTES).await.map_err(cannot_keep)?;
            let length =
                pipe.try_write(&piece).map_err(|error| RpcError::of("its stdin", error))?;
            if let Some(place) = place {
                *self.taken.lock().entry(place.client).or_default() += length as u64;
            }
            offset += length as u64;
        }
        Ok(())
    }

    /// Returns whether it was open. If it `is_cut_off`, whoever has input left is told so.
    pub async fn close(&self, is_cut_off: bool) -> bool {
        let was_open = self.pipe.lock().await.take().is_some();
        self.is_cut_off.fetch_or(was_open && is_cut_off, Ordering::Relaxed);
        was_open
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::time::Duration;

    use super::*;

    fn at(client: u64, offset: usize) -> Option<Place> {
        Some(Place { client, offset: offset as u64 })
    }

    fn kept(bytes: &[u8]) -> Spool {
        let spool = crate::spool::Room::default().spool();
        spool.push(bytes);
        spool
    }

    #[tokio::test]
    async fn a_repeat_is_dropped_and_a_gap_is_refused() {
        let (mut its, ours) = std::io::pipe().unwrap();
        let inlet = Inlet::new(Some(Pipe::new(ours).unwrap()));
        let long: Vec<u8> = (0..2 << 20).map(|n| (n % 251) as u8).collect();
        // The pipe fills, and the call is cut off.
        let first = kept(&long);
        let cut = tokio::time::timeout(Duration::from_millis(100), inlet.write(&first, at(1, 0)));
        cut.await.unwrap_err();
        let command = std::thread::spawn(move || {
            let mut read = Vec::new();
            its.read_to_end(&mut read).map(|_| read)
        });
        for _ in 0..2 {
            inlet.write(&kept(&long), at(1, 0)).await.unwrap();
        }
        inlet.write(&kept(b"another's"), at(2, 0)).await.unwrap();
        let gap = at(1, long.len() + 1);
        assert_eq!(inlet.write(&kept(b"late"), gap).await.unwrap_err().code, Code::DataLoss);
        assert_eq!(inlet.check(gap).unwrap_err().code, Code::DataLoss);
        inlet.check(at(1, long.len())).unwrap();
        inlet.close(false).await;
        assert_eq!(inlet.write(&kept(b"more"), at(2, 9)).await.unwrap_err().code, Code::DataLoss);
        assert!(command.join().unwrap().unwrap() == [&long[..], b"another's"].concat());
    }
}
