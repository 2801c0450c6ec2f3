//! Notices, which tell the hosts that the bucket may hold something that gossip will not bring.
//!
//! Hosts list a large index, or all the logs, only when they have a reason. A notice is one small object
//! with random contents, so anyone may overwrite it, and each change of its ETag is such a reason. Nothing
//! rests on one but how soon things are found.

use parking_lot::Mutex;
use roost_store::{Class, Condition, ETag, Part, StoreError};
use roost_types::LogName;

use crate::Fence;
use crate::tuning::{MAX_INTENTS_REMEMBERED, NOTICE_INTERVAL};

/// Who has something to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// A program that takes no part in gossip, such as an import, has written to the bucket.
    Tool,
    /// A host has written an intent record, and no row has come of it.
    Host,
}

impl Notice {
    fn key(self) -> &'static str {
        match self {
            Self::Tool => "notices/tool",
            Self::Host => "notices/host",
        }
    }
}

/// The logs for which this process has lately sent an intent record.
#[derive(Default)]
pub(crate) struct RecentIntents(Mutex<Vec<LogName>>);

impl RecentIntents {
    pub fn note(&self, log: &LogName) {
        let mut logs = self.0.lock();
        if logs.len() < MAX_INTENTS_REMEMBERED {
            logs.push(log.clone());
        }
    }
}

#[roost_types::boxed]
impl Fence {
    /// Changes `notice`.
    pub async fn post(&self, notice: Notice) -> Result<(), StoreError> {
        let body = vec![format!("{:016x}", self.env.random()).into()];
        self.bucket.put(notice.key(), body, Condition::None, Class::Suspend).await?;
        Ok(())
    }

    /// The present version of `notice`, if it was ever posted.
    pub async fn read_notice(&self, notice: Notice) -> Result<Option<ETag>, StoreError> {
        match self.bucket.get(notice.key(), Part::Whole, Class::Background).await {
            Err(StoreError::NotFound) => Ok(None),
            found => Ok(Some(found?.etag)),
        }
    }

    /// Does a tool's `work`, and posts its notice afterwards. It also does so meanwhile, in case the
    /// tool is killed.
    pub async fn with_notice<T>(&self, work: impl Future<Output = T>) -> T {
        let keep_posting = async {
            loop {
                let _ = self.post(Notice::Tool).await;
                self.env.sleep(NOTICE_INTERVAL).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            never = keep_posting => never,
            outcome = work => outcome,
        };
        self.give_notice().await;
        outcome
    }

    /// Posts the notice of a tool whose work is over.
    pub async fn give_notice(&self) {
        if let Err(error) = self.post(Notice::Tool).await {
            tracing::warn!(%error, "cannot tell the hosts, so a large fleet's lists may be slow to show this");
        }
    }

    /// The logs for which this process has sent an intent record since this was last asked.
    pub fn take_recent_intents(&self) -> Vec<LogName> {
        std::mem::take(&mut self.recent_intents.0.lock())
    }
}
