//! Data, extended attributes and receipts in JSON, where bytes are base64.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use gridlog_metadata::api::{Receipt, Xattrs};
use serde::{Deserialize, Deserializer, de};
use serde_json::Value;

/// Bytes that are read from base64.
#[derive(Default)]
pub struct Base64(pub Vec<u8>);

impl<'a> Deserialize<'a> for Base64 {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Base64, D::Error> {
        let decoded = BASE64_STANDARD.decode(String::deserialize(from)?);
        decoded
            .map(Base64)
            .map_err(|error| de::Error::custom(format!("bytes must be base64: {error}")))
    }
}

#[derive(Clone, Copy)]
pub struct ReceiptText(pub Receipt);

impl<'a> Deserialize<'a> for ReceiptText {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<ReceiptText, D::Error> {
        String::deserialize(from)?.parse().map(ReceiptText).map_err(de::Error::custom)
    }
}

pub fn bytes(bytes: &[u8]) -> Value {
    BASE64_STANDARD.encode(bytes).into()
}

/// Reads an object from names to values, in which `null` removes a name.
pub fn read_xattrs<'a, D: Deserializer<'a>>(from: D) -> Result<Xattrs, D::Error> {
    let changes = Option::<BTreeMap<String, Option<Base64>>>::deserialize(from)?;
    Ok(changes.into_iter().flatten().map(|(name, value)| (name, value.map(|it| it.0))).collect())
}

pub fn xattrs(xattrs: &BTreeMap<String, Vec<u8>>) -> Value {
    xattrs.iter().map(|(name, value)| (name, bytes(value))).collect()
}
