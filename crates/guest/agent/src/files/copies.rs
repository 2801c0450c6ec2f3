//! How far each `roost cp` has come. This is in the guest's memory, so it goes back whenever the
//! root disk does, and moves with the machine otherwise. An epoch would not tell the two apart.

use std::collections::VecDeque;

use parking_lot::Mutex;

use crate::protocol::process::Place;
use crate::protocol::{Code, RpcError};
use crate::tuning::MAX_COPIES;

/// The one that made a call last comes last.
#[derive(Default)]
pub struct Copies(Mutex<VecDeque<Place>>);

impl Copies {
    /// Makes `call`, unless the machine has forgotten one that came before it.
    pub async fn in_turn<T>(
        &self,
        place: Option<Place>,
        call: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let Some(Place { client, offset }) = place else { return call.await };
        let done =
            || self.0.lock().iter().rfind(|it| it.client == client).map_or(0, |it| it.offset);
        if done() < offset {
            let why = "the machine has gone back to saved state during the copy; copy again";
            return Err(Code::DataLoss.because(why));
        }
        let answer = call.await?;
        // A call that was given up may end after its repeat.
        let offset = done().max(offset.saturating_add(1));
        let mut copies = self.0.lock();
        copies.retain(|it| it.client != client);
        copies.push_back(Place { client, offset });
        if copies.len() > MAX_COPIES {
            copies.pop_front();
        }
        Ok(answer)
    }
}
