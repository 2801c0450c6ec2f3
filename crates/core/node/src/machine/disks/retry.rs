//! Packing pages, for as long as the bucket is merely away.

use bytes::Bytes;
use roost_chunks::{Draft, Frozen};
use roost_driver::DiskError;
use roost_fence::log::{Fenced, Writer};
use roost_store::Class;
use roost_types::tuning::RETRY_INTERVAL;

use crate::machine::long_calls::SaveProgress;
use crate::machine::table::Machines;

/// Why a commit will never succeed.
#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error(transparent)]
    Fenced(#[from] Fenced),
    #[error("its earlier state cannot be read: {0}")]
    Damaged(#[from] roost_chunks::DraftError),
    #[error(transparent)]
    Volume(#[from] DiskError),
    #[error("its machine is being deleted")]
    Abandoned,
}

/// Packs `spaces` for `writer`'s next entry, trying for as long as the bucket is merely away.
pub async fn draft(
    machines: &Machines,
    writer: &Writer,
    spaces: &[&Frozen],
    class: Class,
    progress: &SaveProgress,
) -> Result<(Vec<roost_chunks::Added>, Vec<Bytes>, roost_chunks::Staged), CommitError> {
    loop {
        let (chunks, log) = (&machines.host.parts.chunks, writer.log().name().clone());
        let (env, progress) = (machines.env.clone(), progress.clone());
        let mut draft = Draft::new(chunks, log, writer.last().next(), class)
            .keep_trying()
            .observed_by(move |has_landed| progress.note_pack(has_landed, env.now()));
        let adding = async {
            let mut added = Vec::new();
            for frozen in spaces {
                added.push(draft.add(frozen).await?);
            }
            Ok::<_, roost_chunks::DraftError>(added)
        };
        let error = match adding.await {
            Ok(added) => {
                let (pack, staged) = draft.finish().await?;
                return Ok((added, pack, staged));
            }
            Err(error) => error,
        };
        machines.host.delete_queue.discard(draft.abandon().await);
        if !error.is_retryable() {
            return Err(error.into());
        }
        machines.env.sleep(machines.env.jitter(RETRY_INTERVAL)).await;
    }
}
