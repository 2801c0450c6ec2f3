//! The backend that sends each call the way that [`Routes`] has chosen.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use async_trait::async_trait;
use bytes::Bytes;

use super::{Outcome, Request, Response, Routes};
use crate::{Backend, Condition, ETag, Object, Page, Part, PartialBody, Progress, StoreError};

/// The kinds of call that take to a peer at different times.
#[derive(Clone, Copy)]
pub(crate) enum Traffic {
    OwnLease,
    /// Calls on others' leases, and the creation of this host's next one.
    Leases,
    Data,
}

#[derive(Clone)]
pub(crate) struct Routed {
    routes: Arc<Routes>,
    direct: Arc<dyn Backend>,
    traffic: Traffic,
}

impl Routed {
    pub fn wrap(
        routes: &Arc<Routes>,
        direct: Arc<dyn Backend>,
        traffic: Traffic,
    ) -> Arc<dyn Backend> {
        Arc::new(Self { routes: routes.clone(), direct, traffic })
    }

    fn goes_only_directly(&self) -> bool {
        match self.traffic {
            Traffic::OwnLease => false,
            Traffic::Leases => self.routes.relayed_for().is_none(),
            Traffic::Data => !self.routes.is_diverted(),
        }
    }

    async fn call(&self, request: Request) -> Outcome {
        match (self.traffic, self.routes.relay.get()) {
            (Traffic::Leases | Traffic::Data, Some(relay)) => {
                match relay.call(request.clone()).await.outcome {
                    // It had no effect. A store that throttles all hosts makes each of them decline in turn.
                    Err(StoreError::Unreachable(_)) => request.send_to(&*self.direct).await,
                    outcome => outcome,
                }
            }
            _ => self.routes.call_both_ways(self.direct.clone(), request).await,
        }
    }
}

fn mismatch<T>() -> Result<T, StoreError> {
    Err(StoreError::Unknown("a peer answered another kind of call".into()))
}

#[async_trait]
impl Backend for Routed {
    async fn get(&self, key: &str, part: Part) -> Result<Object, StoreError> {
        if self.goes_only_directly() {
            return self.direct.get(key, part).await;
        }
        match self.call(Request::Get { key: key.into(), part }).await? {
            Response::Get(object) => Ok(object),
            _ => mismatch(),
        }
    }

    async fn stream(
        &self,
        key: &str,
        range: Range<u64>,
        to: &PartialBody,
    ) -> Result<(), StoreError> {
        if self.goes_only_directly() {
            return self.direct.stream(key, range, to).await;
        }
        // The caller sees progress, and can resume, only between two pieces.
        for start in range.clone().step_by(crate::tuning::RELAYED_PIECE_BYTES as usize) {
            let end = range.end.min(start + crate::tuning::RELAYED_PIECE_BYTES);
            let Object { bytes, size, .. } = self.get(key, Part::Range(start..end)).await?;
            to.push(bytes);
            if end >= size {
                break;
            }
        }
        Ok(())
    }

    async fn put(
        &self,
        key: &str,
        body: Vec<Bytes>,
        condition: Condition,
    ) -> Result<ETag, StoreError> {
        if self.goes_only_directly() {
            return self.direct.put(key, body, condition).await;
        }
        match self.call(Request::Put { key: key.into(), body, condition }).await? {
            Response::Put(etag) => Ok(etag),
            _ => mismatch(),
        }
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, StoreError> {
        if self.goes_only_directly() {
            return self.direct.list(prefix, after).await;
        }
        let request = Request::List { prefix: prefix.into(), after: after.map(Into::into) };
        match self.call(request).await? {
            Response::List(page) => Ok(page),
            _ => mismatch(),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        if self.goes_only_directly() {
            return self.direct.delete(keys).await;
        }
        match self.call(Request::Delete { keys: keys.to_vec() }).await? {
            Response::Delete => Ok(()),
            _ => mismatch(),
        }
    }

    /// A peer would make a checksum of its own, so only this host's own way is tested.
    async fn put_spoilt(&self, key: &str) -> Option<Result<ETag, StoreError>> {
        self.direct.put_spoilt(key).await
    }

    fn counting_in(&self, progress: &Progress) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self { direct: self.direct.counting_in(progress)?, ..self.clone() }))
    }

    /// No peer makes calls outside the fleet's prefix.
    fn parent(&self) -> Option<(Arc<dyn Backend>, String)> {
        self.direct.parent()
    }

    fn wants_bare_etags(&self) -> bool {
        self.direct.wants_bare_etags()
    }

    fn last_date_unix_ms(&self) -> Option<u64> {
        let relayed = Some(self.routes.relayed_date_unix_ms.load(SeqCst)).filter(|&it| it > 0);
        self.direct.last_date_unix_ms().max(relayed)
    }
}
