//! Finding out what the link to the bucket carries, before anything relies on it.
//!
//! An idle link says nothing of its width. So the gauge uploads *samples*, which are deleted at once.
//! As in TCP's slow start, the first is small and each that is quick allows a larger one. It stops as
//! soon as the link has been shown to carry enough, or has been found full.

use std::time::Duration;

use bytes::Bytes;
use roost_types::Instant;
use tokio::sync::{Mutex, oneshot};

use crate::tuning::{
    FULL_LINK_LASTS, MAX_SAMPLE_BYTES, MAX_SLOW_SAMPLES, MIN_SAMPLE_BYTES, SAMPLE_GROWTH,
    SAMPLE_PIECE_BYTES, SAMPLE_TIMEOUT,
};
use crate::{Bucket, Class, Condition};

/// Measures one host's link to the bucket, when that is needed.
pub struct LinkGauge {
    bucket: Bucket,
    /// The lock is held while a sample is on its way, so that callers share it.
    findings: Mutex<Findings>,
}

/// What the samples have shown. They are forgotten after [`FULL_LINK_LASTS`].
#[derive(Default)]
struct Findings {
    expires: Instant,
    /// The link carries at least this. It is infinite if the bucket did not take a sample.
    bytes_per_s: f64,
    next_sample_bytes: u64,
    slow_samples: u32,
}

impl LinkGauge {
    /// A gauge that knows nothing yet, and has sent nothing.
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, findings: Mutex::default() }
    }

    /// Waits until the link has been shown to carry `bytes` in `time`, or else until the limiter
    /// knows it to be full. It gives up if the bucket is away, which says nothing of the link.
    pub async fn measure(&self, bytes: u64, time: Duration) {
        let (env, limiter) = (&self.bucket.env, self.bucket.limiter());
        let needed_per_s = bytes as f64 / time.as_secs_f64();
        let mut findings = self.findings.lock().await;
        if env.now() >= findings.expires {
            *findings = Findings { expires: env.now() + FULL_LINK_LASTS, ..Findings::default() };
        }
        while findings.bytes_per_s < needed_per_s
            && limiter.lately_full_link_carries(time).is_none()
            && !limiter.is_bucket_away()
        {
            let sample_bytes = findings.next_sample_bytes.clamp(MIN_SAMPLE_BYTES, MAX_SAMPLE_BYTES);
            let Some(latency) = self.time_sample(sample_bytes).await else {
                findings.bytes_per_s = f64::INFINITY;
                return;
            };
            let tolerable = limiter.tolerable_upload_latency();
            let mut rate = findings.bytes_per_s.max(sample_bytes as f64 / latency.as_secs_f64());
            if latency > tolerable {
                findings.slow_samples += 1;
                if findings.slow_samples >= MAX_SLOW_SAMPLES {
                    findings.bytes_per_s = rate;
                    return limiter.record_full_link(rate);
                }
            } else if sample_bytes == MAX_SAMPLE_BYTES {
                // No sample can fill this link. If the uploads that follow do, the next will be slow.
                rate = rate.max(2.0 * needed_per_s);
            }
            // The next must be able to be slow, but not so slow that it endangers the lease.
            let fills_link = (rate * tolerable.as_secs_f64() * 1.5) as u64;
            findings.next_sample_bytes = fills_link.min(SAMPLE_GROWTH * sample_bytes);
            findings.bytes_per_s = rate;
        }
    }

    /// How long an upload of this size takes, if the bucket takes it in time.
    async fn time_sample(&self, bytes: u64) -> Option<Duration> {
        let (bucket, env) = (self.bucket.clone(), &self.bucket.env);
        let (began, (sender, landed)) = (env.now(), oneshot::channel());
        // The sample is deleted even if nobody waits for it any more.
        env.spawn(async move {
            let key = format!("selftest/{:016x}", bucket.env.random());
            let put = bucket.put(&key, noise(bytes), Condition::None, Class::Waiting).await;
            let _ = sender.send(put.ok().map(|_| bucket.env.now() - began));
            let _ = bucket.delete(&[key], Class::Background).await;
        });
        env.timeout(SAMPLE_TIMEOUT, landed).await.ok()?.ok()?
    }
}

/// A body that takes little memory, and that a tunnel cannot compress.
fn noise(bytes: u64) -> Vec<Bytes> {
    let mut state = 1_u64;
    let piece = Bytes::from_iter((0..SAMPLE_PIECE_BYTES).map(|_| {
        state = state.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
        (state >> 56) as u8
    }));
    let starts = (0..bytes).step_by(piece.len());
    starts.map(|start| piece.slice(..piece.len().min((bytes - start) as usize))).collect()
}
