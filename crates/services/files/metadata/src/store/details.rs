//! A record's data and extended attributes, kept as the encoding of [`Details`](crate::api::Details).

use std::collections::BTreeMap;

use gridlog_machine::codec;
use serde_bytes::Bytes;
use triomphe::Arc;

use crate::api::{Error, Kind, MAX_DATA_BYTES, XattrChanges, is_link_target, xattrs_fit};

/// Invariant: empty details are `None`, and so take no room in a record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredDetails(Option<Arc<[u8]>>);

type Decoded<'a> = (&'a Bytes, BTreeMap<&'a str, &'a Bytes>);

impl StoredDetails {
    /// The encoding of no data and no extended attributes.
    pub const EMPTY: &[u8] = &[0, 0];

    /// The bytes are not checked. See [`are_sound`](Self::are_sound).
    pub fn from_encoded(encoded: &[u8]) -> StoredDetails {
        StoredDetails((encoded != Self::EMPTY).then(|| encoded.into()))
    }

    #[inline]
    pub fn encoded(&self) -> Option<&[u8]> {
        self.0.as_deref()
    }

    pub fn data(&self) -> &[u8] {
        self.encoded().and_then(|mut encoded| codec::take(&mut encoded).ok()).unwrap_or_default()
    }

    /// These with new data, if that is given, and with those changes. It is `Invalid` if the extended
    /// attributes would then be too many or too large.
    #[inline(always)]
    pub fn with(&self, data: Option<&[u8]>, changes: XattrChanges<'_>) -> Result<Self, Error> {
        if data.is_none() && changes.is_empty() {
            return Ok(self.clone());
        }
        self.changed(data, changes)
    }

    fn changed(&self, data: Option<&[u8]>, changes: XattrChanges<'_>) -> Result<Self, Error> {
        let (old_data, mut xattrs) = self.borrow().ok_or(Error::Invalid)?;
        for (name, value) in changes.iter() {
            match value {
                Some(value) => xattrs.insert(name, Bytes::new(value)),
                None => xattrs.remove(name),
            };
        }
        let new = (data.map_or(old_data, Bytes::new), xattrs);
        if !fit(&new) {
            return Err(Error::Invalid);
        }
        let mut encoded = Vec::with_capacity(codec::encoded_bytes(&new));
        codec::append(&new, &mut encoded);
        Ok(Self::from_encoded(&encoded))
    }

    /// Whether writes could have given them to an entry of this kind and size.
    #[inline]
    pub fn are_sound(&self, kind: Kind, size: u64) -> bool {
        let Some(encoded) = self.encoded() else { return kind != Kind::Symlink };
        self.borrow().is_some_and(|decoded| {
            let data = decoded.0;
            let suits_kind =
                kind != Kind::Symlink || is_link_target(data) && data.len() as u64 == size;
            suits_kind && fit(&decoded) && codec::encode(&decoded) == encoded
        })
    }

    fn borrow(&self) -> Option<Decoded<'_>> {
        codec::decode(self.encoded().unwrap_or(Self::EMPTY)).ok()
    }
}

fn fit((data, xattrs): &Decoded<'_>) -> bool {
    data.len() <= MAX_DATA_BYTES && xattrs_fit(xattrs.iter().map(|(&name, &it)| (name, &it[..])))
}
