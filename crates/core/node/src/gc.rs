//! Garbage collection of a machine, volume, image or token that has been deleted.
//!
//! The host that deletes something starts to collect it at once. If that host fails, another finds
//! the intent record, which goes last, and finishes the work in `reconcile/garbage.rs`.

use roost_fence::index::Intent;
use roost_fence::log::Tail;
use roost_fence::{Fence, FenceError};
use roost_types::{Env, LogName, Position};

use crate::tuning::reconcile::AWAITED_ANCESTORS;

/// Begins to collect what was just deleted. If that is cut short, an index scan finishes it.
pub(crate) fn collect_deleted(env: &Env, fence: &Fence, log: LogName, birth: Position) {
    let (fence, intent) = (fence.clone(), Intent { log, position: birth });
    // A write that was abandoned or repeated may land after that.
    fence.sweep_later(intent.clone());
    let own_env = env.clone();
    env.spawn(async move {
        if let Some(_turn) = fence.turn_to_collect(intent.clone()).await {
            Box::pin(collect_if_deleted(&own_env, &fence, &intent)).await;
        }
    });
}

async fn collect_if_deleted(env: &Env, fence: &Fence, intent: &Intent) {
    if let Ok(Some(tail)) = fence.tail_after_delete(intent).await {
        let _ = collect_with_ancestors(env, fence, intent, &tail).await;
    }
}

/// Clears a tombstone, and then those of the ancestors that only it had pinned. Returns false if
/// forks still pin the first one.
pub(crate) async fn collect_with_ancestors(
    env: &Env,
    fence: &Fence,
    intent: &Intent,
    tail: &Tail,
) -> Result<bool, FenceError> {
    let mut cleared = fence.collect_life(intent, tail).await?;
    for _ in 0..AWAITED_ANCESTORS {
        let Some(parent) = &cleared.parent else { break };
        cleared.parent = fence.collect_parent(parent).await;
    }
    // The caller may be a scan of the index, which a longer chain must not hold up.
    if let Some(parent) = cleared.parent {
        collect_ancestors(env, fence, parent);
    }
    Ok(cleared.done)
}

/// Begins to collect a `parent` that a fork needs less of, if it has been deleted, and then those
/// that it needs less of in turn.
pub(crate) fn collect_ancestors(env: &Env, fence: &Fence, parent: Intent) {
    let fence = fence.clone();
    env.spawn(async move { fence.collect_ancestors(parent).await });
}
