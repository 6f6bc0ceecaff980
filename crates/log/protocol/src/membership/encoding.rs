//! How a membership is encoded, on the wire and in every file.
//!
//! ```text
//! format 3:                          log | the other fields
//! formats 4 and 5:          format | log | the other fields | copies | healing
//! formats 6 and 7:  format | draft | log | the other fields | copies | healing | aliases | flags
//! ```
//!
//! Format 3 had no number, and state hashes cover its memberships' bytes, so those must stay as they
//! were. They begin with the 0 or 1 of an `Option`, which no later format has for its number.
//!
//! A membership of a later format than this release knows, or of another [`Draft`], does not decode. So no
//! node takes one up, votes for one, or runs the slots after one. Clients are the exception: see [`for_clients`].

mod format_5;

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Draft, LogFormat, Membership, codec};

/// What a membership that this build cannot read says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unserved {
    Format(LogFormat),
    Draft(Draft),
}

thread_local! {
    /// Why the last membership did not decode. The codec's errors carry no detail.
    static REFUSED: Cell<Option<Unserved>> = const { Cell::new(None) };
}

/// If `bytes` do not decode because they hold a membership of a later format or another draft, says which.
pub(crate) fn unserved_in<T: DeserializeOwned>(mut bytes: &[u8]) -> Option<Unserved> {
    REFUSED.set(None);
    codec::take::<T>(&mut bytes).err()?;
    REFUSED.get()
}

fn refuse<E: Error>(why: Unserved) -> E {
    REFUSED.set(Some(why));
    E::custom(format!("{why:?} is unknown"))
}

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => Membership::serialize(self, to),
            false => write(self, Draft::of(self.format), to),
        }
    }
}

fn write<S: Serializer>(it: &Membership, draft: Option<Draft>, to: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct OtherFields<'a>(#[serde(with = "Membership")] &'a Membership);

    let (format, log, last) = (it.format, it.log, (it.copies, &it.healing));
    match draft {
        None if format == LogFormat::V3 => (log, OtherFields(it)).serialize(to),
        None => {
            (format, log, OtherFields(&format_5::with_additions_as_names(it)), last).serialize(to)
        }
        Some(draft) => {
            (format, draft, log, OtherFields(it), last, (&it.aliases, &it.flags)).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Membership {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match from.is_human_readable() {
            true => Membership::deserialize(from),
            false => from.deserialize_tuple(MOST_FIELDS, Fields::OfNodes),
        }
    }
}

/// The membership that a node gives a client, which must go on working after an upgrade. Every release
/// lays it out as format 5 does, whatever the log's format. A client learns the draft in the handshake.
pub(crate) mod for_clients {
    use super::*;

    pub fn serialize<S: Serializer>(
        membership: &Arc<Membership>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        write(membership, None, to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<Membership>, D::Error> {
        from.deserialize_tuple(MOST_FIELDS, Fields::OfClients).map(Arc::new)
    }
}

/// Reads a field from JSON, where fields have names. In bytes, [`Fields`] reads it.
pub(super) fn in_text_only<'de, T, D>(from: D) -> Result<T, D::Error>
where
    T: Deserialize<'de> + Default,
    D: Deserializer<'de>,
{
    if from.is_human_readable() { T::deserialize(from) } else { Ok(T::default()) }
}

/// Writes a field to JSON. In bytes, it follows the others if the format has it.
pub(super) fn to_text_only<S: Serializer>(
    field: &impl Serialize,
    to: S,
) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() { field.serialize(to) } else { to.serialize_unit() }
}

#[derive(Deserialize)]
struct OtherFields(#[serde(with = "Membership")] Membership);

const MOST_FIELDS: usize = 6;

/// Whose layout is read.
#[derive(Clone, Copy, PartialEq)]
enum Fields {
    OfNodes,
    OfClients,
}

impl<'de> Visitor<'de> for Fields {
    type Value = Membership;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a membership")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Membership, A::Error> {
        let (format, log) = match next(&mut fields)? {
            LogFormat(0) => (LogFormat::V3, None),
            LogFormat(1) => (LogFormat::V3, Some(next(&mut fields)?)),
            LogFormat::V2 | LogFormat::V3 => return Err(A::Error::custom("no format begins so")),
            format if self == Fields::OfClients => (format, next(&mut fields)?),
            format if format > LogFormat::LATEST => return Err(refuse(Unserved::Format(format))),
            format => {
                if let Some(ours) = Draft::of(format)
                    && let draft = next(&mut fields)?
                    && ours != draft
                {
                    return Err(refuse(Unserved::Draft(draft)));
                }
                (format, next(&mut fields)?)
            }
        };
        let OtherFields(mut others) = next(&mut fields)?;
        let (copies, healing) =
            if format == LogFormat::V3 { Default::default() } else { next(&mut fields)? };
        if format >= LogFormat::V6 && self == Fields::OfNodes {
            (others.aliases, others.flags) = next(&mut fields)?;
        } else if format >= LogFormat::V5 {
            format_5::take_additions_from_names(&mut others);
        }
        Ok(Membership { format, log, copies, healing, ..others })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a membership ends too soon"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::frontend::Response;
    use crate::wire::message::{Envelope, Found, Listing, Message, ToAcceptor, ToProxy};
    use crate::wire::trust::Trust;
    use crate::wire::value::Value;
    use crate::wire::vote::Vote;
    use crate::{GenesisHash, LogId, NodeId, Role, Slot, Tag, testing};

    fn membership(format: LogFormat, log: Option<LogId>) -> Membership {
        Membership { format, log, ..Membership::clone(&testing::two_proxies().membership) }
    }

    fn logs() -> [Option<LogId>; 2] {
        [None, Some(LogId(77))]
    }

    #[test]
    fn format_3_has_no_number_and_later_formats_begin_with_theirs() {
        for log in logs() {
            let it = membership(LogFormat::V3, log);
            let first = (it.log, it.epoch, it.since, &it.nodes, it.next_id, it.next_shard);
            let rest =
                (&it.grid, &it.placement, it.plain, it.settings, &it.former_names, &it.moved);
            let old = codec::encode(&(first, rest));
            assert_eq!(codec::encode(&it), old);
            assert_eq!(
                codec::encode(&membership(LogFormat::V4, log)),
                [&[4], &old[..], &[0; 4]].concat()
            );
        }
    }

    #[test]
    fn each_format_is_read_back() {
        for (format, log) in [3, 4, 5, 6, 7].into_iter().flat_map(|it| logs().map(|log| (it, log)))
        {
            let it = membership(LogFormat(format), log);
            assert_eq!(codec::decode(&codec::encode(&it)), Ok(it));
        }
    }

    #[test]
    fn a_later_format_does_not_decode() {
        let later = membership(LogFormat(LogFormat::LATEST.0 + 1), None);
        assert!(codec::decode::<Membership>(&codec::encode(&later)).is_err());
    }

    #[test]
    fn a_client_reads_a_later_format_and_a_node_learns_only_its_number() {
        let format = LogFormat(LogFormat::LATEST.0 + 1);
        let later = Arc::new(membership(format, Some(LogId(77))));
        let answer = Response::Membership { tag: Tag(0), membership: later.clone() };
        assert_eq!(codec::decode(&codec::encode(&answer)), Ok(answer.clone()));

        let sent =
            Envelope { log: later.log, epoch: later.epoch, message: Message::Membership(later) };
        let heard = |from: Trust| Some(from.take(&mut &codec::encode(&sent)[..]).ok()??.message);
        assert_eq!(heard(Trust::Server), Some(Message::Unserved(Unserved::Format(format))));
        assert_eq!(heard(Trust::Sidecar), None);
        assert_eq!(heard(Trust::Outsider), Some(Message::Hello));
    }

    #[test]
    fn a_node_learns_only_the_number_of_another_draft() {
        let ours = Arc::new(membership(LogFormat::LATEST, Some(LogId(77))));
        let (log, epoch, length) = (ours.log, ours.epoch, codec::encoded_bytes(&ours));
        let mut frame = codec::encode(&Envelope { log, epoch, message: Message::Membership(ours) });
        let (other, start) = (Draft(Draft::OURS.0 + 1), frame.len() - length);
        frame[start + 1] = other.0;
        assert!(codec::decode::<Membership>(&frame[start..]).is_err());
        let heard = Trust::Server.take(&mut &frame[..]).unwrap().unwrap();
        assert_eq!(heard.message, Message::Unserved(Unserved::Draft(other)));
    }

    #[test]
    fn clients_get_format_6_in_the_layout_of_format_5() {
        let mut it = membership(LogFormat::V5, Some(LogId(77)));
        it.aliases.insert("db1.example.com".into(), "db1".into());
        it.flags.insert((crate::membership::Flag::Diverged, NodeId(7)));
        let mut expected = codec::encode(&it);
        (it.format, expected[0]) = (LogFormat::V6, 6);
        let answer = Response::Membership { tag: Tag(0), membership: it.into() };
        assert_eq!(codec::encode(&answer)[2..], expected);
        assert_eq!(codec::decode(&codec::encode(&answer)), Ok(answer));
    }

    #[test]
    fn a_node_learns_of_a_later_format_from_a_vote_for_it() {
        let format = LogFormat(LogFormat::LATEST.0 + 1);
        let value = Value::reconfigure(Arc::new(membership(format, None)));
        let (slot, ticket, progress) = Default::default();
        let vote = Vote { slot, ballot: Default::default(), value };
        let listing = Listing {
            ticket,
            incarnation: Default::default(),
            ballot: None,
            trimmed: slot,
            from: slot,
            through: slot,
            votes: vec![vote.header()],
        };
        for message in [
            Message::Found(Role::Leader, Found::Listing(listing)),
            Message::Proxy(ToProxy::Propose { vote: vote.clone(), progress }),
            Message::Acceptor(ToAcceptor::Accept { vote, progress, age: Default::default() }),
        ] {
            let frame = codec::encode(&Envelope { log: None, epoch: Default::default(), message });
            let heard = Trust::Server.take(&mut &frame[..]).unwrap().unwrap();
            assert_eq!(heard.message, Message::Unserved(Unserved::Format(format)));
            assert_eq!(Trust::Sidecar.take(&mut &frame[..]), Ok(None));
            assert!(Trust::Server.take(&mut &frame[..3]).is_err());
        }
    }

    #[test]
    fn logs_that_begin_in_different_formats_have_different_genesis_hashes() {
        let hash = |format| GenesisHash::of(&membership(format, None), Slot(0));
        assert_ne!(hash(LogFormat::V3), hash(LogFormat::V4));
    }

    #[test]
    fn format_5_keeps_the_aliases_and_flags_in_the_layout_of_format_4() {
        let mut it = membership(LogFormat::V5, None);
        it.former_names.insert("proxy-9".into());
        let mut as_format_4 = Membership { format: LogFormat::V4, ..it.clone() };
        it.aliases.insert("db1.example.com".into(), "db1".into());
        it.flags.insert((crate::membership::Flag::Diverged, NodeId(7)));
        as_format_4.former_names.insert("diverged@7".into());
        as_format_4.former_names.insert("db1.example.com=db1".into());
        assert_eq!(codec::encode(&it)[1..], codec::encode(&as_format_4)[1..]);
        assert_eq!(codec::decode(&codec::encode(&it)), Ok(it));
    }

    #[test]
    fn format_6_has_fields_for_the_aliases_and_flags() {
        let mut it = membership(LogFormat::V6, None);
        let without = codec::encode(&it);
        it.aliases.insert("db1.example.com".into(), "db1".into());
        it.flags.insert((crate::membership::Flag::Diverged, NodeId(7)));
        let fields = codec::encode(&(&it.aliases, &it.flags));
        assert_eq!(codec::encode(&it), [&without[..without.len() - 2], &fields].concat());
        assert_eq!(codec::decode(&codec::encode(&it)), Ok(it));
    }

    #[test]
    fn format_4_keeps_the_copies_and_the_healing() {
        let mut it = Membership { copies: Some(2), ..membership(LogFormat::V4, None) };
        it.healing.delays = Some(crate::membership::HealingDelays::DEFAULT);
        assert_eq!(codec::decode(&codec::encode(&(&it, 7u8))), Ok((it, 7u8)));
    }
}
