//! A command's input. A client that says where each piece belongs may repeat a call whose answer it
//! did not get, and is refused if the machine has gone back to before an earlier piece.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::backlog::Kept;
use super::spawn::Pipe;
use crate::protocol::process::Place;
use crate::protocol::{Code, RpcError};

pub struct Inlet {
    /// Locked for a whole write, so that two clients' bytes are not mixed.
    pipe: tokio::sync::Mutex<Option<Pipe>>,
    /// How many of each client's bytes the kernel has taken.
    taken: Mutex<BTreeMap<u64, u64>>,
    /// Whether the pipe was closed by a client that had not started the command.
    is_cut_off: Arc<AtomicBool>,
}

pub fn closed() -> RpcError {
    Code::FailedPrecondition.because("its stdin is closed, or was never open")
}

impl Inlet {
    pub fn new(pipe: Option<Pipe>) -> Self {
        Self { pipe: pipe.into(), taken: Mutex::default(), is_cut_off: Arc::default() }
    }

    /// Refuses a place that has a gap before it, and gives how many bytes after it were taken.
    pub fn check(&self, place: Option<Place>) -> Result<usize, RpcError> {
        let Some(Place { client, offset }) = place else { return Ok(0) };
        let taken = self.taken.lock().get(&client).copied().unwrap_or(0);
        taken.checked_sub(offset).map(|beyond| beyond as usize).ok_or_else(|| {
            Code::DataLoss.because(format!(
                "the machine has gone back to saved state, in which the command has only {taken} \
                 of the {offset} bytes of input that it was given"
            ))
        })
    }

    /// This is cancel-safe: what has been taken is counted.
    pub async fn write(&self, bytes: &Kept, place: Option<Place>) -> Result<(), RpcError> {
        let pipe = self.pipe.lock().await;
        let mut offset = self.check(place)?;
        let pipe = pipe.as_ref().ok_or_else(|| match place {
            Some(place) if place.offset > 0 || self.is_cut_off.load(Ordering::Relaxed) => {
                Code::DataLoss.because("another client has closed the command's input")
            }
            _ => closed(),
        })?;
        let mut rest = bytes.piece(offset).await?;
        while !rest.is_empty() {
            let length =
                pipe.write(&rest).await.map_err(|error| RpcError::of("its stdin", error))?;
            if let Some(place) = place {
                *self.taken.lock().entry(place.client).or_default() += length as u64;
            }
            offset += length;
            rest = match length < rest.len() {
                true => rest.slice(length..),
                false => bytes.piece(offset).await?,
            };
        }
        Ok(())
    }

    pub async fn close(&self, place: Option<Place>) -> Result<(), RpcError> {
        let mut pipe = self.pipe.lock().await;
        self.check(place)?;
        *pipe = None;
        Ok(())
    }

    /// Gives a way to ask later whether it has been cut off.
    pub fn watch_cut_off(&self) -> impl Fn() -> bool + use<> {
        let is_cut_off = self.is_cut_off.clone();
        move || is_cut_off.load(Ordering::Relaxed)
    }

    /// Closes it for a client that did not start the command. Whoever has input left is told so.
    pub async fn cut_off(&self) {
        let was_open = self.pipe.lock().await.take().is_some();
        self.is_cut_off.fetch_or(was_open, Ordering::Relaxed);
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

    fn kept(bytes: &[u8]) -> Kept {
        Kept::Memory(bytes.to_vec().into(), None)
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
        assert_eq!(inlet.close(gap).await.unwrap_err().code, Code::DataLoss);
        inlet.close(at(1, long.len())).await.unwrap();
        assert_eq!(inlet.write(&kept(b"more"), at(2, 9)).await.unwrap_err().code, Code::DataLoss);
        assert!(command.join().unwrap().unwrap() == [&long[..], b"another's"].concat());
    }
}
