//! Mutates a protobuf message without breaking its framing.
//!
//! Inserting or deleting a byte would falsify the length of every field around it, and the message
//! would not decode. So this picks one field, at any depth, and then writes the lengths afresh.

use prost::encoding::{decode_varint, encode_varint};
use rand::Rng;
use rand::seq::IndexedRandom;

const VARINT: u64 = 0;
const LENGTH_DELIMITED: u64 = 2;
/// Numbers at the limits of the service and of its types.
const NUMBERS: [u64; 9] = [0, 1, 2, 1001, 1 << 32, 1 << 52, (1 << 53) - 1, 1 << 53, u64::MAX];

#[derive(Clone)]
enum Field {
    Number {
        key: u64,
        value: u64,
    },
    /// A string or a message. Which it is cannot be known without the schema.
    Bytes {
        key: u64,
        value: Vec<u8>,
    },
}

/// `mutate_bytes` is applied to the chosen field if that is not itself a message.
pub fn mutate(
    message: &[u8],
    rng: &mut impl Rng,
    mutate_bytes: &impl Fn(&[u8]) -> Vec<u8>,
) -> Vec<u8> {
    let Some(mut fields) = parse(message).filter(|fields| !fields.is_empty()) else {
        return mutate_bytes(message);
    };
    let (index, other) = (rng.random_range(0..fields.len()), rng.random_range(0..fields.len()));
    match (rng.random_range(0..12), &mut fields[index]) {
        (0, _) => drop(fields.remove(index)),
        (1, _) => fields.insert(index, fields[other].clone()),
        (2, _) => {
            fields.push(Field::Number { key: rng.random_range(1..8) << 3, value: number(rng) })
        }
        (3, Field::Bytes { key, .. }) => *key = rng.random_range(1..16) << 3 | LENGTH_DELIMITED,
        (_, Field::Bytes { value, .. }) => *value = mutate(value, rng, mutate_bytes),
        (_, Field::Number { value, .. }) => *value = number(rng),
    }
    fields.iter().flat_map(encode).collect()
}

/// Small numbers are likely to be the ID of a session, a lease's token or a version.
fn number(rng: &mut impl Rng) -> u64 {
    if rng.random() { rng.random_range(0..40) } else { *NUMBERS.choose(rng).unwrap() }
}

fn parse(mut bytes: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let (key, value) = (decode_varint(&mut bytes).ok()?, decode_varint(&mut bytes).ok()?);
        fields.push(match key & 7 {
            VARINT => Field::Number { key, value },
            LENGTH_DELIMITED => {
                Field::Bytes { key, value: bytes.split_off(..value as usize)?.into() }
            }
            _ => return None,
        });
    }
    Some(fields)
}

fn encode(field: &Field) -> Vec<u8> {
    let (key, number, contents) = match field {
        Field::Number { key, value } => (*key, *value, &[][..]),
        Field::Bytes { key, value } => (*key, value.len() as u64, &value[..]),
    };
    let mut bytes = Vec::new();
    encode_varint(key, &mut bytes);
    encode_varint(number, &mut bytes);
    [&bytes, contents].concat()
}
