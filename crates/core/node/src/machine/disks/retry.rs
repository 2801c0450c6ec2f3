//! Packing pages, for as long as the bucket is merely away.

use bytes::Bytes;
use roost_chunks::{Draft, Frozen, Manifest, Staged};
use roost_driver::DiskError;
use roost_fence::log::{Fenced, Writer};
use roost_store::Class;
use roost_types::tuning::RETRY_INTERVAL;

use crate::machine::services::Services;
use crate::uploads::Upload;

/// Why a commit will never succeed.
#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error(transparent)]
    Fenced(#[from] Fenced),
    #[error("its earlier state cannot be read: {0}")]
    Damaged(#[from] roost_chunks::DraftError),
    #[error(transparent)]
    Volume(#[from] DiskError),
    #[error("its machine is being deleted or rebooted")]
    Abandoned,
}

/// The pages of an entry that has yet to be written. Its side packs have landed.
#[derive(Default)]
pub struct Packed {
    /// One for each space.
    pub manifests: Vec<Manifest>,
    pub body: Vec<Bytes>,
    pub staged: Option<Staged>,
}

/// Packs `spaces` for `writer`'s next entry, trying for as long as the bucket is merely away.
pub async fn pack(
    services: &Services,
    writer: &Writer,
    spaces: &[&Frozen],
    class: Class,
    upload: &Upload,
) -> Result<Packed, CommitError> {
    if spaces.is_empty() {
        return Ok(Packed::default());
    }
    loop {
        let (chunks, log) = (&services.host.parts.chunks, writer.log().name().clone());
        let mut draft = Draft::new(chunks, log, writer.last().next(), class)
            .keep_trying()
            .observed_by(upload.observer());
        let adding = async {
            let mut manifests = Vec::new();
            for frozen in spaces {
                manifests.push(draft.add(frozen).await?.manifest);
            }
            draft.uploaded().await.map(|()| manifests)
        };
        let error = match adding.await {
            Ok(manifests) => {
                let (body, staged) = draft.finish().await?;
                return Ok(Packed { manifests, body, staged: Some(staged) });
            }
            Err(error) => error,
        };
        let side_packs = draft.abandon().await;
        if !side_packs.is_empty() {
            // A copy that got no answer may land after its pack has been deleted.
            writer.log().sweep_after(writer.last());
        }
        services.host.delete_queue.discard(side_packs);
        if !error.is_retryable() {
            return Err(error.into());
        }
        services.env.sleep(services.env.jitter(RETRY_INTERVAL)).await;
    }
}
