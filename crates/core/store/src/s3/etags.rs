//! The form in which a store takes an ETag in `If-Match`.
//!
//! Ceph's gateway gives an ETag in quotes, but refuses every write that sends the quotes back. Another
//! store might ignore a header without them, and so write with no condition. A bare ETag therefore goes
//! only to a store that has refused the very ETag which it shows for the object.

use object_store::{PutMode, UpdateVersion};

use super::{S3Backend, Upload};
use crate::{Backend, ETag, Part, StoreError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    AsGiven,
    Bare,
}

#[roost_types::boxed]
impl S3Backend {
    /// Writes `upload` if the object at `key` has this `etag`.
    pub(super) async fn replace(
        &self,
        key: &str,
        upload: Upload,
        etag: ETag,
    ) -> Result<ETag, StoreError> {
        // The ETag goes twice as given, since equal contents may have brought it back before the read.
        let forms = match self.etag_form.get() {
            Some(form) => std::slice::from_ref(form),
            None => &[Form::AsGiven, Form::AsGiven, Form::Bare],
        };
        for (nth, &form) in forms.iter().enumerate() {
            if nth > 0 && !self.shows(key, &etag).await? {
                break;
            }
            let tag = if form == Form::Bare { etag.0.trim_matches('"') } else { &etag.0 };
            let mode = PutMode::Update(UpdateVersion { e_tag: Some(tag.into()), version: None });
            match self.send(key, upload.clone(), mode).await {
                Err(StoreError::Refused) => {}
                outcome => return outcome.inspect(|_| _ = self.etag_form.set(form)),
            }
        }
        Err(StoreError::Refused)
    }

    /// Whether the object at `key` has this `etag`. No error leaves a write in doubt.
    async fn shows(&self, key: &str, etag: &ETag) -> Result<bool, StoreError> {
        match self.get(key, Part::Whole).await {
            Ok(found) => Ok(found.etag == *etag),
            Err(StoreError::NotFound) => Ok(false),
            Err(StoreError::Unknown(reason)) => Err(StoreError::Unreachable(reason)),
            Err(error) => Err(error),
        }
    }
}
