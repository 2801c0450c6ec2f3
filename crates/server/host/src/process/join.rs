//! A starting host's first calls to the bucket: it tests the store, and joins the fleet there.

use roost_fence::fleet::{FleetError, FleetMember};
use roost_fence::{Fence, FenceError};
use roost_peer::Keys;
use roost_store::{Bucket, ConditionsError};
use roost_types::Env;
use roost_types::tuning::RETRY_INTERVAL;

use super::cluster_key::ClusterKey;
use super::drivers::HostDrivers;
use crate::tuning::BUCKET_STARTUP_TIMEOUT;

/// Joins the fleet, waiting for a bucket that is only just starting, and takes its processor for
/// the guests. Also gives the keys that it joined with.
pub async fn join<'a>(
    env: &Env,
    bucket: &Bucket,
    url: &str,
    key: &'a ClusterKey,
    drivers: &HostDrivers,
    is_store_tested: bool,
) -> anyhow::Result<(FleetMember, &'a Keys)> {
    let give_up = env.now() + BUCKET_STARTUP_TIMEOUT;
    let mut has_warned = false;
    loop {
        let error = match try_join(env, bucket, url, key, is_store_tested).await {
            Ok(joined) => {
                return Ok(drivers.take_processor_from(&joined.0).await.map(|()| joined)?);
            }
            Err(error) => error,
        };
        let is_away = matches!(error.downcast_ref(), Some(ConditionsError::Unavailable(_)));
        if !is_away || env.now() >= give_up {
            return Err(error);
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%error, "waiting for the bucket");
        }
        env.sleep(env.jitter(RETRY_INTERVAL)).await;
    }
}

/// Writes nothing to another fleet's prefix, and leaves nothing in a store that fails its test.
async fn try_join<'a>(
    env: &Env,
    bucket: &Bucket,
    url: &str,
    key: &'a ClusterKey,
    is_store_tested: bool,
) -> anyhow::Result<(FleetMember, &'a Keys)> {
    let fence = Fence::new(env.clone(), bucket.clone());
    fence.check_prefix(url).await.map_err(with_advice)?;
    let keys = key.for_joining(&fence).await.map_err(|error| with_advice(error.into()))?;
    fence.check_fleet(|id| keys.fingerprints(id)).await.map_err(with_advice)?;
    if !is_store_tested {
        bucket.test_conditions().await?;
    }
    if !test_checksums(bucket).await {
        let (clock, bucket) = (env.clone(), bucket.clone());
        env.spawn(async move {
            while !test_checksums(&bucket).await {
                clock.sleep(BUCKET_STARTUP_TIMEOUT).await;
            }
        });
    }
    Ok((fence.join_fleet(|id| keys.fingerprints(id)).await.map_err(with_advice)?, keys))
}

/// Has uploads read back unless the store is found to check them. Returns whether the test had a result.
async fn test_checksums(bucket: &Bucket) -> bool {
    let outcome = bucket.accepts_spoilt_uploads().await;
    match &outcome {
        Ok(false) => {}
        Ok(true) => tracing::warn!(
            "the bucket ignores checksums, so every write is read back; a store that verifies them is faster"
        ),
        Err(error) => tracing::warn!(%error, "the bucket's checksums could not be tested"),
    }
    outcome.is_ok()
}

/// Gives a failed call to the bucket the message that says which settings to check.
fn with_advice(error: FleetError) -> anyhow::Error {
    match error {
        FleetError::Fence(FenceError::Store(error)) => ConditionsError::Unavailable(error).into(),
        error => error.into(),
    }
}
