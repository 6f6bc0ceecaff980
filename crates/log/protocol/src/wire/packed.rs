//! From format 6 on, a proxy leader compresses the batches of a slot before it sends them anywhere.
//!
//! The result is one *packed* [`Batch`], whose widths are the sums of theirs. Its only broadcast record
//! holds what they have for all shards, and each of its slices holds all that they have for one shard.
//! So it is narrowed, voted on and stored like any other, and only those who read records unpack it.
//!
//! The unit is a slot's records for one shard, because one batch seldom has two paths in a directory.
//! `journal/fewer-bytes-in-the-log.md` has the figures.
//!
//! Invariants:
//!
//! - No two principals' bytes are compressed together. See [`frames`].
//! - Unpacking gives a shard the same batches, and so the same positions, as narrowing them would have.
//! - [`Batch::size_bytes`] counts what a packed batch unpacks to. So a limit on values in memory still
//!   bounds the work and the memory that they lead to.
//! - Nothing unpacks to more than [`MOST_GAIN`] times its size. So does a limit on the bytes of a file.

mod frames;

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::Decompressor;

use self::frames::{Run, frames_of};
use super::value::{Batch, Broadcast, ShardRecords};
use crate::{LogFormat, NodeId, ShardId, codec};

/// What compresses better than this is padded.
pub const MOST_GAIN: usize = 4;
/// Zstandard takes several microseconds to begin, and gains little on fewer bytes.
const LEAST_COMPRESSED_BYTES: usize = 512;
/// Bytes that lose less than this fraction are not worth the time, which on some loads would set the rate.
const LEAST_SAVED_DIVISOR: usize = 8;

thread_local! {
    // It only keeps its buffers. What it makes depends on nothing but its input.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Some bytes, which are Zstandard frames unless `stored` has their length. Padding may follow its encoding.
#[derive(Serialize, Deserialize)]
struct Piece<'a> {
    unpacked_bytes: usize,
    #[serde(with = "serde_bytes")]
    stored: &'a [u8],
}

/// What one batch has for all shards. The broadcast record's piece has one of these for each batch.
#[derive(Serialize, Deserialize)]
struct Common<'a> {
    width: u32,
    broadcast_width: u32,
    #[serde(with = "serde_bytes")]
    broadcast: &'a [u8],
}

/// A slice of the batch with this index. A shard's piece has a sequence of these.
#[derive(Serialize, Deserialize)]
struct Slice<'a> {
    batch: usize,
    responder: NodeId,
    #[serde(with = "serde_bytes")]
    commands: &'a [u8],
}

/// What a slot of this format is to hold in place of `batches`: one packed batch, if that saves enough.
pub fn pack(batches: Vec<Batch>, format: LogFormat) -> Vec<Batch> {
    let bytes: usize = batches.iter().map(Batch::size_bytes).sum();
    let is_worth_trying = format >= LogFormat::V6 && bytes >= LEAST_COMPRESSED_BYTES;
    match is_worth_trying.then(|| packed(&batches)).flatten() {
        Some(packed) if saves_enough(bytes, packed.wire_bytes()) => vec![packed],
        _ => batches,
    }
}

/// `None` if the sum of the widths is too great for one batch.
fn packed(batches: &[Batch]) -> Option<Batch> {
    let (mut common, mut widths) = (Vec::new(), (0u32, 0u32));
    let mut by_shard = BTreeMap::<ShardId, Vec<Slice<'_>>>::new();
    for (batch, &Batch { width, broadcast_width, ref broadcast, by_shard: ref slices }) in
        batches.iter().enumerate()
    {
        widths = (widths.0.checked_add(width)?, widths.1.checked_add(broadcast_width)?);
        codec::append(&Common { width, broadcast_width, broadcast }, &mut common);
        for &ShardRecords { shard, responder, ref commands } in slices {
            by_shard.entry(shard).or_default().push(Slice { batch, responder, commands });
        }
    }
    let by_shard = by_shard.into_iter().map(|(shard, slices)| ShardRecords {
        shard,
        responder: slices[0].responder,
        commands: compress(&slices).into(),
    });
    // The common records are of all tenants.
    let broadcast = codec::encode(&Broadcast::Packed(&piece_of(&common, None))).into();
    let (width, broadcast_width) = widths;
    Some(Batch { width, broadcast_width, broadcast, by_shard: by_shard.collect() })
}

/// Returns an encoded [`Piece`]. The batches that have only one owner's records are put side by side,
/// so that they make one run. Within a batch the order stays.
fn compress(slices: &[Slice<'_>]) -> Vec<u8> {
    let divided = Vec::from_iter(slices.iter().map(|it| (it, Run::all_in(it.commands))));
    let mut by_batch = Vec::from_iter(divided.chunk_by(|one, next| one.0.batch == next.0.batch));
    by_batch.sort_by_key(|slices| match slices {
        [(_, runs)] if runs.len() == 1 => runs[0].owner,
        _ => None,
    });
    let (mut bytes, mut runs) = (Vec::with_capacity(codec::encoded_bytes(&slices)), Vec::new());
    for (slice, own_runs) in by_batch.into_iter().flatten() {
        let start = bytes.len();
        codec::append(slice, &mut bytes);
        let header = Run { bytes: bytes.len() - start - slice.commands.len(), ..own_runs[0] };
        [header].iter().chain(own_runs).for_each(|run| run.add_to(&mut runs));
    }
    piece_of(&bytes, frames_of(&bytes, &runs).as_deref())
}

fn piece_of(bytes: &[u8], frames: Option<&[u8]>) -> Vec<u8> {
    let stored = frames.unwrap_or(bytes);
    let mut piece = codec::encode(&Piece { unpacked_bytes: bytes.len(), stored });
    piece.resize(piece.len().max(bytes.len().div_ceil(MOST_GAIN)), 0);
    piece
}

fn saves_enough(before: usize, after: usize) -> bool {
    after < before - before / LEAST_SAVED_DIVISOR
}

impl<'a> Piece<'a> {
    fn parse(encoded: &'a [u8]) -> Option<Piece<'a>> {
        let piece: Piece = codec::take(&mut { encoded }).ok()?;
        (piece.unpacked_bytes <= encoded.len() * MOST_GAIN).then_some(piece)
    }

    fn unpack(self) -> Option<Bytes> {
        let Piece { unpacked_bytes, stored } = self;
        if stored.len() == unpacked_bytes {
            return Some(Bytes::copy_from_slice(stored));
        }
        let decompress = |with: &mut Decompressor<'_>| {
            with.decompress(stored, unpacked_bytes).ok().filter(|it| it.len() == unpacked_bytes)
        };
        // Only the bytes may make a piece count as garbled, and not a fault in this thread's tables.
        let afresh = || decompress(&mut Decompressor::default());
        DECOMPRESSOR.with_borrow_mut(decompress).or_else(afresh).map(Bytes::from)
    }
}

impl Batch {
    /// The piece with what is for all shards, if the batch is packed.
    #[inline]
    fn common_piece(&self) -> Option<&[u8]> {
        match codec::decode(&self.broadcast) {
            Ok(Broadcast::Packed(piece)) => Some(piece),
            _ => None,
        }
    }

    /// Roughly how many bytes it unpacks to, if it is packed.
    pub(super) fn unpacked_bytes(&self) -> Option<usize> {
        let pieces = [self.common_piece()?].into_iter();
        let pieces = pieces.chain(self.by_shard.iter().map(|it| &it.commands[..]));
        Some(pieces.filter_map(Piece::parse).map(|it| it.unpacked_bytes).sum())
    }

    /// The batches that were packed into this one, without the other shards' records. `None` if it is
    /// not packed.
    ///
    /// A garbled piece has no records, as a garbled slice has none after the damage. If the common
    /// piece is garbled, the batch only takes its positions.
    pub(super) fn unpack(&self, shard: ShardId) -> Option<Vec<Batch>> {
        let unpack = |piece: &[u8]| Piece::parse(piece).and_then(Piece::unpack);
        let Some(common) = unpack(self.common_piece()?) else {
            return Some(vec![Batch { width: self.width, ..Batch::default() }]);
        };
        let each = codec::decode_each(&common).map_while(Result::ok);
        let mut batches =
            Vec::from_iter(each.map(|Common { width, broadcast_width, broadcast }| {
                let broadcast = common.slice_ref(broadcast);
                Batch { width, broadcast_width, broadcast, by_shard: Vec::new() }
            }));
        for slices in self.records_for(shard).filter_map(|it| unpack(&it.commands)) {
            for slice in codec::decode_each::<Slice>(&slices).map_while(Result::ok) {
                let (responder, commands) = (slice.responder, slices.slice_ref(slice.commands));
                if let Some(batch) = batches.get_mut(slice.batch) {
                    batch.by_shard.push(ShardRecords { shard, responder, commands });
                }
            }
        }
        Some(batches)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::wire::addressed::Addressed;
    use crate::wire::builder::BatchBuilder;
    use crate::wire::value::{Command, ReplyTo};
    use crate::{ClientId, ConnId, PartitionId, Position, Principal, Seq, Tag, testing};

    const SHARDS: u16 = 4;
    const SHOP: Principal = Principal(4);
    const BANK: Principal = Principal(6);

    /// The ways in which a tenant's bytes get into a slot.
    #[derive(Clone, Copy, Debug)]
    enum Way {
        Command,
        Transaction,
        Read,
        Moving,
        Vote,
    }

    fn batch_of(records: &[(Principal, Way, &[u8])]) -> Batch {
        let (mut builder, membership) =
            (BatchBuilder::default(), testing::two_proxies().membership);
        let (partition, responder, client) = (PartitionId(1), NodeId(1), ClientId(5));
        let reply_to = ReplyTo { unbatcher: responder, conn: ConnId(2), tag: Tag(3) };
        let both = crate::Participants::distinct([1, 2].map(PartitionId));
        for &(principal, way, bytes) in records {
            let (seq, transaction) = (Seq(1), Position(9));
            let command = Command { reply_to, principal, client, seq, floor: seq, width: 1, bytes };
            let addressed = match way {
                Way::Command => {
                    builder.push_command(ShardId(0), partition, command);
                    continue;
                }
                Way::Moving => {
                    builder.push_broadcast(&Broadcast::Moving { partition, responder, command });
                    continue;
                }
                Way::Transaction => Addressed::Transaction { participants: both.clone(), command },
                Way::Read => {
                    Addressed::Read { partitions: both.clone(), principal, reply_to, query: bytes }
                }
                Way::Vote => {
                    Addressed::Vote { transaction, client, voter: 0, turn: 0, vote: bytes }
                }
            };
            builder.push_addressed(&both, &addressed, &membership.placement, membership.epoch);
        }
        builder.seal(|_| responder)
    }

    #[test]
    fn no_length_shows_whether_one_tenant_has_guessed_the_path_of_another() {
        let rng = &mut SmallRng::seed_from_u64(4);
        let mut noise = |length| Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
        let (secret, other, filler) = (noise(64), noise(64), noise(3000));
        let guess = [&secret[..], &filler, &[0; 5000]].concat();
        let ways = [Way::Command, Way::Transaction, Way::Read, Way::Moving, Way::Vote];
        for (own_way, way) in ways.into_iter().flat_map(|own| ways.map(|way| (own, way))) {
            let lengths = |path: &[u8]| {
                let records = [(SHOP, own_way, &guess[..]), (BANK, way, path)];
                let apart = Vec::from_iter(records.chunks(1).map(batch_of));
                [vec![batch_of(&records)], apart].map(|it| packed(&it).unwrap().wire_bytes())
            };
            assert_eq!(lengths(&secret), lengths(&other), "{own_way:?} beside {way:?}");
        }
    }

    #[test]
    fn a_tenants_batches_are_compressed_together_though_others_lie_between() {
        let rng = &mut SmallRng::seed_from_u64(5);
        let paths = [SHOP, BANK].map(|it| (it, Vec::from_iter((0..200).map(|_| rng.random()))));
        let each = paths.iter().map(|(tenant, path)| batch_of(&[(*tenant, Way::Command, path)]));
        let batches = Vec::from_iter(each.cycle().take(100));
        let packed = packed(&batches).unwrap();
        assert!(packed.wire_bytes() * 3 < packed.size_bytes());
        assert_eq!(packed.unpack(ShardId(0)).unwrap(), batches);
    }

    /// The lengths pass the limit of a raw block.
    #[test]
    fn any_mixture_of_raw_and_compressed_frames_is_unpacked_whole() {
        let rng = &mut SmallRng::seed_from_u64(6);
        let noise = Vec::from_iter((0..300_000).map(|_| rng.random::<u8>()));
        let near_a_block = (128 << 10) - 60..(128 << 10) + 10;
        for length in (0..40).chain(near_a_block).chain([noise.len()]) {
            let (vote, own) =
                ((BANK, Way::Vote, &noise[..length]), (SHOP, Way::Command, &[7; 5000][..]));
            for records in [&[vote, own][..], &[own, vote], &[vote, own, vote, own]] {
                let batches = [batch_of(records).for_shard(ShardId(0))];
                let packed = packed(&batches).unwrap();
                assert!(packed.wire_bytes() + 3000 < packed.size_bytes());
                assert_eq!(packed.unpack(ShardId(0)).unwrap(), batches);
            }
        }
    }

    /// Its bytes are drawn from so many `symbols`, which decides how well they compress.
    fn random_batches(rng: &mut SmallRng, symbols: u16) -> Vec<Batch> {
        let bytes = |rng: &mut SmallRng| {
            let length = [0, 3, 300, 3000][rng.random_range(0..4)];
            Bytes::from_iter((0..length).map(|_| rng.random_range(0..symbols) as u8))
        };
        let batch = |rng: &mut SmallRng| {
            let by_shard = Vec::from_iter((0..rng.random_range(0..6)).map(|_| ShardRecords {
                shard: ShardId(rng.random_range(0..SHARDS)),
                responder: NodeId(rng.random_range(0..9)),
                commands: bytes(rng),
            }));
            let (width, broadcast_width) = (rng.random_range(0..999), rng.random_range(0..9));
            Batch { width, broadcast_width, broadcast: bytes(rng), by_shard }
        };
        (0..rng.random_range(1..6)).map(|_| batch(rng)).collect()
    }

    #[test]
    fn each_shard_unpacks_what_narrowing_would_have_given_it() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for symbols in [1, 2, 32, 256].repeat(100) {
            let batches = random_batches(rng, symbols);
            let packed = packed(&batches).unwrap();
            assert_eq!(packed.width, batches.iter().map(|it| it.width).sum());
            for shard in (0..=SHARDS).map(ShardId) {
                let narrowed = Vec::from_iter(batches.iter().map(|it| it.for_shard(shard)));
                assert_eq!(packed.unpack(shard).unwrap(), narrowed);
                let packed = packed.for_shard(shard);
                assert_eq!(packed.unpack(shard).unwrap(), narrowed);
                let bytes: usize = narrowed.iter().map(Batch::size_bytes).sum();
                assert!(packed.size_bytes().abs_diff(bytes) < 200);
                assert!(packed.size_bytes() <= MOST_GAIN * packed.wire_bytes());
            }
        }
    }

    #[test]
    fn only_a_slot_of_format_6_that_gains_is_packed() {
        let of = |commands: Vec<u8>, width| {
            let (shard, responder, commands) = (ShardId(0), NodeId(1), commands.into());
            let by_shard = vec![ShardRecords { shard, responder, commands }];
            vec![Batch { width, by_shard, ..Batch::default() }; 2]
        };
        let is_packed = |batches: Vec<Batch>, format| pack(batches.clone(), format) != batches;
        assert!(is_packed(of(vec![7; 1000], 1), LogFormat::V6));
        assert!(!is_packed(of(vec![7; 1000], 1), LogFormat::V5));
        assert!(!is_packed(of(vec![7; 100], 1), LogFormat::V6));
        assert!(!is_packed(of(vec![7; 1000], u32::MAX), LogFormat::V6));
        let noise = SmallRng::seed_from_u64(1).random_iter().take(1000).collect();
        assert!(!is_packed(of(noise, 1)[..1].to_vec(), LogFormat::V6));
    }

    #[test]
    fn long_bytes_are_compressed_only_if_a_sample_gains() {
        let rng = &mut SmallRng::seed_from_u64(3);
        for (symbols, gains) in [(32, true), (64, true), (200, false), (256, false)] {
            let bytes = Vec::from_iter((0..50_000).map(|_| rng.random_range(0..symbols) as u8));
            assert_eq!(frames::sample_gains(&bytes), gains, "{symbols}");
            let whole = Run { owner: Some(Principal(2)), bytes: bytes.len() };
            assert_eq!(frames_of(&bytes, &[whole]).is_some(), gains, "{symbols}");
        }
    }

    #[test]
    fn a_garbled_piece_unpacks_to_no_more_than_its_bound() {
        let rng = &mut SmallRng::seed_from_u64(2);
        for _ in 0..2000 {
            let mut packed = packed(&random_batches(rng, 8)).unwrap();
            let piece = match packed.by_shard.first_mut() {
                Some(slice) if rng.random() => &mut slice.commands,
                _ => &mut packed.broadcast,
            };
            let mut bytes = piece.to_vec();
            bytes[rng.random_range(0..piece.len().min(40))] = rng.random();
            *piece = bytes.into();
            let batches = (0..SHARDS).filter_map(|it| packed.unpack(ShardId(it))).flatten();
            let bytes: usize = batches.flat_map(|it| it.by_shard).map(|it| it.commands.len()).sum();
            assert!(bytes <= MOST_GAIN * packed.wire_bytes());
        }
    }
}
