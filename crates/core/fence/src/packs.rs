//! Reading the objects of a log whole.

use bytes::Bytes;
use roost_chunks::PackId;
use roost_store::{Class, Object, Part, StoreError};

use crate::Fence;
use crate::entry::{self, Suffix};
use crate::tuning::FIRST_PACK_READ_BYTES;

#[roost_types::boxed]
impl Fence {
    /// The chunks of a pack, unless it is gone. If it is an entry, its record is left off.
    pub async fn read_pack(
        &self,
        pack: &PackId,
        class: Class,
    ) -> Result<Option<Bytes>, StoreError> {
        let object = self.read_whole(&pack.key(), FIRST_PACK_READ_BYTES, class).await?;
        Ok(object.map(|Object { mut bytes, .. }| {
            if pack.side.is_none()
                && let Ok(Suffix::Record(_, trailer_bytes)) =
                    entry::parse(&pack.log, &bytes, self.env.formats())
            {
                bytes.truncate(bytes.len() - trailer_bytes);
            }
            bytes
        }))
    }

    /// The time that a read is given depends on its size. So the first asks for `wanted` bytes, and
    /// finds out whether there are more.
    pub(crate) async fn read_whole(
        &self,
        key: &str,
        mut wanted: u64,
        class: Class,
    ) -> Result<Option<Object>, StoreError> {
        loop {
            match self.bucket.get(key, Part::Suffix(wanted), class).await {
                Ok(object) if object.size > wanted => wanted = object.size,
                Err(StoreError::NotFound) => return Ok(None),
                object => return object.map(Some),
            }
        }
    }
}
