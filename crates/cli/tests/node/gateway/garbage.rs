//! Random and damaged requests to every handler, with a real cluster behind it.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tonic::client::Grpc;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::{Code, Request};

use super::*;

/// Each method's fields in order: `i`dentity, `p`ath, `s`hort name, `n`umber, import `e`ntries.
const METHODS: [(&str, &str); 16] = [
    ("OpenSession", ""),
    ("CloseSession", "n"),
    ("Mkdir", "ipnn"),
    ("Create", "ipnnn"),
    ("SetAttr", "ipnnnnn"),
    ("Delete", "ipnn"),
    ("Rename", "ippnnn"),
    ("Import", "ipe"),
    ("Stat", "p"),
    ("List", "psn"),
    ("LeaseAcquire", "ipn"),
    ("LeaseRenew", "ipnn"),
    ("LeaseRelease", "ipn"),
    ("QuotaSet", "ipnn"),
    ("QuotaGet", "p"),
    ("Watch", "pn"),
];
const ENTRY: &str = "psnnnnn";
const NUMBERS: [u64; 10] = [0, 1, 1, 2, 1001, 1 << 31, 1 << 32, (1 << 53) - 1, 1 << 53, u64::MAX];
const ODD_NAMES: [&str; 6] = ["", ".", "..", "a\0", "é\n", "//"];
const TIMEOUTS: [&str; 6] = ["99999999H", "4294967295H", "99999999999S", "S", "-1m", "60S"];

struct Mangler {
    rng: StdRng,
    /// The second is for the highest numbers, which shut out all others.
    clients: [u64; 2],
    /// No identity is used twice: a repeat gets the first answer, which may be of another kind.
    writes: u64,
}

impl Mangler {
    fn request(&mut self, fields: &str) -> Request<Vec<u8>> {
        let mut bytes = self.message(fields);
        let own = identity_in(&bytes);
        while !bytes.is_empty() && self.rng.random_bool(0.15) {
            let (at, mut damaged) = (self.rng.random_range(0..bytes.len()), bytes.clone());
            match self.rng.random() {
                true => damaged[at] = self.rng.random(),
                false => damaged.truncate(at),
            }
            // Any damage will do, unless it turns one identity into another.
            if !fields.starts_with('i') || identity_in(&damaged).is_none_or(|it| Some(it) == own) {
                bytes = damaged;
            }
        }
        let mut request = Request::new(bytes);
        let timeout = TIMEOUTS.choose(&mut self.rng).unwrap();
        request.metadata_mut().insert("grpc-timeout", timeout.parse().unwrap());
        request
    }

    fn message(&mut self, fields: &str) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (field, kind) in (1..).zip(fields.chars()) {
            let count = match kind {
                'e' => self.rng.random_range(0..4),
                'p' | 's' => usize::from(self.rng.random_bool(0.95)),
                _ => usize::from(self.rng.random_bool(0.4)),
            };
            (0..count).for_each(|_| self.put_field(field, kind, &mut bytes));
        }
        bytes
    }

    fn put_field(&mut self, field: u64, kind: char, to: &mut Vec<u8>) {
        let number = *NUMBERS.choose(&mut self.rng).unwrap();
        let contents = match kind {
            'n' => return to.extend(varints([field << 3, number])),
            'i' => self.identity(),
            'p' => (0..self.rng.random_range(0..4)).flat_map(|_| self.name("/")).collect(),
            's' => self.name(""),
            _ => self.message(ENTRY),
        };
        to.extend(varints([field << 3 | 2, contents.len() as u64]));
        to.extend(contents);
    }

    fn identity(&mut self) -> Vec<u8> {
        self.writes += 1;
        let (client, seq) = match self.rng.random_range(0..10) {
            0 => (self.clients[1], u64::MAX - (self.writes - 1)),
            1 => (*[0, 1 << 53, u64::MAX].choose(&mut self.rng).unwrap(), self.writes % 2),
            _ => (self.clients[0], self.writes),
        };
        varints([1 << 3, client, 2 << 3, seq])
    }

    fn name(&mut self, prefix: &str) -> Vec<u8> {
        let name = match self.rng.random_range(0..100) {
            0..3 => "x".repeat(*[255, 256, 4096, 300_000].choose(&mut self.rng).unwrap()),
            3..10 => ODD_NAMES.choose(&mut self.rng).unwrap().to_string(),
            _ => self.rng.random_range('a'..='d').to_string(),
        };
        [prefix, &name].concat().into_bytes()
    }
}

fn identity_in(write: &[u8]) -> Option<pb::Identity> {
    #[derive(prost::Message)]
    struct AnyWrite {
        #[prost(message, optional, tag = 1)]
        identity: Option<pb::Identity>,
    }
    <AnyWrite as prost::Message>::decode(write).ok()?.identity
}

fn varints<const N: usize>(numbers: [u64; N]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for mut number in numbers {
        while number >= 0x80 {
            bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        bytes.push(number as u8);
    }
    bytes
}

/// Sends bytes as they are, and drops the answers.
struct Raw;

impl Codec for Raw {
    type Encode = Vec<u8>;
    type Decode = ();
    type Encoder = Raw;
    type Decoder = Raw;

    fn encoder(&mut self) -> Raw {
        Raw
    }

    fn decoder(&mut self) -> Raw {
        Raw
    }
}

impl Encoder for Raw {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, bytes: Vec<u8>, to: &mut EncodeBuf<'_>) -> Result<(), Status> {
        to.put_slice(&bytes);
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = ();
    type Error = Status;

    fn decode(&mut self, from: &mut DecodeBuf<'_>) -> Result<Option<()>, Status> {
        from.advance(from.remaining());
        Ok(Some(()))
    }
}

/// Returns the methods that have succeeded, and the errors that were named.
async fn pester(gateway: &Gateway, seed: u64, calls: u32) -> BTreeSet<String> {
    let files = &mut gateway.files();
    let clients = [first_identity(files).await.client, first_identity(files).await.client];
    let mut mangler = Mangler { rng: StdRng::seed_from_u64(seed), clients, writes: 0 };
    let (mut grpc, mut seen) = (Grpc::new(gateway.channel()), BTreeSet::new());
    for _ in 0..calls {
        let &(method, fields) = METHODS.choose(&mut mangler.rng).unwrap();
        let path = format!("/gridlog.v1.Namespace/{method}").parse().unwrap();
        grpc.ready().await.unwrap();
        let Err(status) = grpc.server_streaming(mangler.request(fields), path, Raw).await else {
            seen.insert(method.into());
            continue;
        };
        let is_garbled = status.message().contains("failed to decode Protobuf");
        match status.metadata().get(ERROR_TRAILER) {
            Some(name) => _ = seen.insert(name.to_str().unwrap().into()),
            None => assert!(is_garbled || status.code() == Code::OutOfRange, "{method}: {status}"),
        }
    }
    seen
}

/// `GRIDLOG_GARBAGE_CALLS` makes it run for longer.
#[tokio::test]
async fn every_request_however_odd_gets_an_answer_or_a_named_error_and_harms_nothing() {
    let site = Site::serving(&small()).await;
    let gateway = Gateway::start(&site);
    let calls = std::env::var("GRIDLOG_GARBAGE_CALLS").map_or(8000, |it| it.parse().unwrap());
    let seen = join_all((0..16).map(|seed| pester(&gateway, seed, calls / 16))).await;
    let seen: BTreeSet<_> = seen.iter().flatten().map(String::as_str).collect();
    let reached = ["Mkdir", "Create", "Import", "List", "Watch", "invalid", "session_expired"];
    assert!(reached.iter().all(|it| seen.contains(it)) && !seen.contains("unknown"), "{seen:?}");
    site.run("verify");
}

#[tokio::test]
async fn a_write_under_the_identity_of_another_kind_does_not_run_and_is_not_told_that_it_did() {
    let site = Site::serving(&small()).await;
    let gateway = Gateway::start(&site);
    let files = &mut gateway.files();
    let identity = first_identity(files).await;
    files.mkdir(request!(MkdirRequest, "/v")).await.unwrap();
    files.create(request!(CreateRequest, "/v/f", identity: identity)).await.unwrap();
    assert_eq!(
        error(files.delete(request!(DeleteRequest, "/v/f", identity: identity)).await),
        "unknown"
    );
    files.stat(request!(StatRequest, "/v/f")).await.unwrap();
}
