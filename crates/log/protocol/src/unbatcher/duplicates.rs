//! Drops a result that another replica has already given.
//!
//! Two replicas may answer one write, or one hedged read. Clients ignore a second result, but it
//! would cost a packet on the connection where packets are scarcest. So this is only a saving, and
//! a small table that forgets is enough. It never drops a first result, since a client does not use
//! a tag twice on one connection.

use bytes::Bytes;

use crate::wire::frontend::Response;
use crate::{ConnId, Context, Effect, Note, Tag, codec};

const TABLE_BITS: u32 = 13;
/// 2^64 over the golden ratio, for Fibonacci hashing.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The results that were passed on lately. Each has one place, and evicts what was there.
pub(crate) struct Duplicates {
    table: Vec<Option<(ConnId, Tag)>>,
}

impl Duplicates {
    /// `None` if no two replicas would answer the same request.
    pub fn new(cx: &Context) -> Option<Duplicates> {
        let mut shards = cx.membership.replicas_by_shard().into_values();
        let is_needed = shards.any(|replicas| cx.membership.spans_hosts(replicas));
        is_needed.then(|| Duplicates { table: Vec::new() })
    }

    /// Passes on one client's encoded responses, but for the results that it has had.
    pub fn pass_on(&mut self, conn: ConnId, mut responses: Bytes, cx: &mut Context) {
        while let Some((start, end)) = self.first_duplicate(conn, &responses) {
            cx.note(Note::DuplicateResultsDropped);
            if start > 0 {
                cx.effects.push(Effect::Answer(conn, responses.slice(..start)));
            }
            responses = responses.split_off(end);
        }
        if !responses.is_empty() {
            cx.effects.push(Effect::Answer(conn, responses));
        }
    }

    /// Remembers each result up to the first that is not new, and returns where that one lies.
    fn first_duplicate(&mut self, conn: ConnId, responses: &[u8]) -> Option<(usize, usize)> {
        let mut each = codec::decode_each::<Response>(responses);
        loop {
            let start = responses.len() - each.rest().len();
            if let Response::Result { tag, .. } = each.next()?.ok()?
                && !self.insert(conn, tag)
            {
                return Some((start, responses.len() - each.rest().len()));
            }
        }
    }

    /// Says whether it is new.
    fn insert(&mut self, conn: ConnId, tag: Tag) -> bool {
        self.table.resize(1 << TABLE_BITS, None);
        let hash = (conn.0.wrapping_mul(SCATTER) ^ tag.0).wrapping_mul(SCATTER);
        let place = &mut self.table[(hash >> (u64::BITS - TABLE_BITS)) as usize];
        place.replace((conn, tag)) != Some((conn, tag))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::two_proxies;
    use crate::wire::frontend::Refusal;

    #[test]
    fn only_a_second_result_for_the_same_connection_and_tag_is_dropped() {
        let result = |tag| codec::encode(&Response::Result { tag: Tag(tag), result: b"done" });
        let refusal =
            |tag| codec::encode(&Response::Refused { tag: Tag(tag), why: Refusal::Again });
        let (mut duplicates, mut cx) = (Duplicates { table: Vec::new() }, two_proxies());
        let mut pass = |conn, responses: &[Vec<u8>]| {
            duplicates.pass_on(ConnId(conn), responses.concat().into(), &mut cx);
            let frames = cx.effects.drain(..).map(|effect| match effect {
                Effect::Answer(_, frame) => frame.to_vec(),
                other => panic!("{other:?}"),
            });
            frames.collect::<Vec<_>>().concat()
        };
        let first = [result(1), refusal(2), result(3)];
        assert_eq!(pass(7, &first), first.concat());
        let second = [result(1), result(2), result(3), result(4)];
        assert_eq!(pass(7, &second), [result(2), result(4)].concat());
        assert_eq!(pass(8, &second), second.concat());
    }
}
