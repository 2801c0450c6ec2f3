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
    #[error("it has given way to its root disk")]
    GaveWay,
}

/// Packs `spaces` for `writer`'s next entry, trying for as long as the bucket is merely away, unless
/// `give_way` completes first.
pub async fn draft(
    machines: &Machines,
    writer: &Writer,
    spaces: &[&Frozen],
    class: Class,
    progress: &SaveProgress,
    give_way: impl Future<Output = ()>,
) -> Result<(Vec<roost_chunks::Added>, Vec<Bytes>, roost_chunks::Staged), CommitError> {
    let mut give_way = std::pin::pin!(give_way);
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
            draft.uploaded().await.map(|()| added)
        };
        let added = tokio::select! {
            biased;
            added = adding => Some(added),
            () = &mut give_way => None,
        };
        let Some(added) = added else {
            // Its last packs are still on their way, and the next entry must not wait for them.
            let delete_queue = machines.host.delete_queue.clone();
            machines.env.spawn(async move { delete_queue.discard(draft.abandon().await) });
            return Err(CommitError::GaveWay);
        };
        let error = match added {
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
