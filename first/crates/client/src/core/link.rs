//! One connection to one node.

use std::time::Duration;

use gridlog_protocol::frontend::{MAX_COMMAND_BYTES, MAX_REQUEST_FRAME_BYTES, Request, Welcome};
use gridlog_protocol::{ClusterId, NodeId, Tag, Time, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting};

/// Requests wait in the window, where they can still fail definitely, while this much is unsent.
const FULL_BYTES: usize = 256 << 10;
const _: () = assert!(FULL_BYTES + MAX_COMMAND_BYTES + 1024 <= MAX_REQUEST_FRAME_BYTES);

/// For requests whose responses need no matching. No window ever reaches it.
pub(super) const NO_TAG: Tag = Tag(Tag::UNASKED.0 - 1);

/// Never reused within a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A connection that a session wants. Its driver opens one when a link appears, sends it the
/// link's [`output`](Link::output), and closes it when the link is gone.
#[derive(Debug)]
pub struct Link {
    id: LinkId,
    address: String,
    node: Option<NodeId>,
    output: Vec<u8>,
    /// Where the frame that is still being filled begins.
    open_frame: Option<usize>,
    pub(super) reader: CallerReader,
    pub(super) is_broken: bool,
    /// The latest.
    pub(super) welcome: Option<Welcome>,
    pub(super) opened: Time,
    pub(super) heard: Time,
    /// When the last ping was sent, and whether its answer is still to come.
    pub(super) pinged: Time,
    pub(super) awaits_pong: bool,
    /// How long the last ping took, and how many in a row have been slow.
    pub(super) round_trip: Duration,
    pub(super) slow_pongs: u32,
}

/// Makes links.
pub(super) struct Dialler {
    pub cluster: Option<ClusterId>,
    pub last: LinkId,
}

impl Dialler {
    pub fn dial(&mut self, address: String, node: Option<NodeId>, now: Time) -> Link {
        self.last.0 += 1;
        let mut output = Vec::new();
        Greeting::client(self.cluster, node).append(&mut output);
        Link {
            id: self.last,
            address,
            node,
            output,
            open_frame: None,
            reader: CallerReader::default(),
            is_broken: false,
            welcome: None,
            opened: now,
            heard: now,
            pinged: now,
            awaits_pong: false,
            round_trip: Duration::ZERO,
            slow_pongs: 0,
        }
    }
}

impl Link {
    pub fn id(&self) -> LinkId {
        self.id
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Who should be there. `None` for a seed.
    pub fn node(&self) -> Option<NodeId> {
        self.node
    }

    /// The bytes to send next.
    pub fn output(&mut self) -> &[u8] {
        if let Some(start) = self.open_frame.take() {
            frame::finish(&mut self.output, start);
        }
        &self.output
    }

    /// That many bytes of the [`output`](Self::output) have been sent.
    pub fn advance(&mut self, bytes: usize) {
        assert!(self.open_frame.is_none(), "only what `output` gave can have been sent");
        self.output.drain(..bytes);
    }

    pub(super) fn has_room(&self) -> bool {
        self.output.len() < FULL_BYTES
    }

    #[inline]
    pub(super) fn send(&mut self, request: &Request<'_>) {
        self.open_frame.get_or_insert_with(|| frame::begin(&mut self.output));
        codec::append(request, &mut self.output);
    }

    pub(super) fn ping(&mut self, now: Time) {
        self.send(&Request::Hello { tag: NO_TAG });
        (self.pinged, self.awaits_pong) = (now, true);
    }

    /// A node may also send a welcome unasked, to send its clients away.
    pub(super) fn on_welcome(&mut self, tag: Tag, welcome: Welcome, slow: Duration, now: Time) {
        self.welcome = Some(welcome);
        if tag == NO_TAG && std::mem::take(&mut self.awaits_pong) {
            self.round_trip = now.since(self.pinged);
            self.slow_pongs = if self.round_trip > slow { self.slow_pongs + 1 } else { 0 };
        }
    }

    /// Since when a ping has been out with nothing at all coming back.
    pub(super) fn silent_since(&self) -> Option<Time> {
        self.awaits_pong.then(|| self.pinged.max(self.heard))
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.welcome.is_some_and(|welcome| welcome.leave)
    }
}
