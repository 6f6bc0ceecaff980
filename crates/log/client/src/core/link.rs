//! One connection to one node.

use std::sync::Arc;
use std::time::Duration;

use gridlog_machine::cache::fetch_span;
use gridlog_protocol::peers::{Distance, OUT_OF_REACH};
use gridlog_protocol::wire::frontend::{
    MAX_COMMAND_BYTES, MAX_REQUEST_FRAME_BYTES, Request, Welcome,
};
use gridlog_protocol::{NodeId, Principal, Tag, Time, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting};

use super::send_window::is_behind;
use super::{Directory, USUAL_REQUEST_BYTES};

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
    pub(super) is_local: bool,
    output: Vec<u8>,
    /// Where the frame that is still being filled begins.
    open_frame: Option<usize>,
    pub(super) reader: CallerReader,
    pub(super) is_broken: bool,
    /// The latest.
    pub(super) welcome: Option<Welcome>,
    pub(super) opened: Time,
    pub(super) heard: Time,
    /// When the first bytes came of the frame that is unfinished.
    pub(super) frame_began: Option<Time>,
    /// When the last ping was sent, and whether its answer is still to come.
    pub(super) pinged: Time,
    pub(super) awaits_pong: bool,
    /// When a ping was last answered.
    pub(super) answered: Time,
    /// How long the last ping took, and how many in a row have been slow.
    pub(super) round_trip: Duration,
    pub(super) slow_pongs: u32,
    /// How long the last ping waited for the node to read it, at most.
    pub(super) read_wait: Duration,
    /// The unbatcher that goes with this batcher.
    pub(super) unbatcher: Option<NodeId>,
    /// Since when the node has reported that the rest of the cluster is far from it.
    pub(super) distant_since: Option<Time>,
    /// When it last reported that some part is out of its reach.
    pub(super) last_cut_off: Time,
}

/// Makes links.
pub(super) struct Dialler {
    pub directory: Arc<Directory>,
    pub last: LinkId,
    pub acting_for: Option<Principal>,
}

impl Dialler {
    pub fn dial(&mut self, address: String, node: Option<NodeId>, now: Time) -> Link {
        self.last.0 += 1;
        let mut output = Vec::new();
        Greeting { callee: node, ..self.directory.greeting() }.append(&mut output);
        let mut link = Link {
            id: self.last,
            address,
            node,
            is_local: false,
            output,
            open_frame: None,
            reader: CallerReader::default(),
            is_broken: false,
            welcome: None,
            opened: now,
            heard: now,
            frame_began: None,
            pinged: now,
            awaits_pong: false,
            answered: now,
            round_trip: Duration::ZERO,
            slow_pongs: 0,
            read_wait: Duration::ZERO,
            unbatcher: None,
            distant_since: None,
            last_cut_off: Time(0),
        };
        if let Some(principal) = self.acting_for {
            link.send(&Request::ActFor { principal });
        }
        link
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

    /// Whether the node is a sidecar on this host, to be reached over its Unix socket.
    pub fn is_local(&self) -> bool {
        self.is_local
    }

    /// The bytes to send next.
    pub fn output(&mut self) -> &[u8] {
        self.close_frame();
        &self.output
    }

    /// That many bytes of the [`output`](Self::output) have been sent.
    pub fn advance(&mut self, bytes: usize) {
        assert!(self.open_frame.is_none(), "only what `output` gave can have been sent");
        self.output.drain(..bytes);
    }

    #[inline]
    pub(super) fn prefetch_output(&self) {
        fetch_span(self.output.as_ptr_range().end, USUAL_REQUEST_BYTES);
    }

    pub(super) fn has_room(&self) -> bool {
        self.output.len() < FULL_BYTES
    }

    #[inline]
    pub(super) fn send(&mut self, request: &Request<'_>) {
        let start = *self.open_frame.get_or_insert_with(|| frame::begin(&mut self.output));
        codec::append(request, &mut self.output);
        if self.output.len() - start >= frame::FULL_BYTES {
            self.close_frame();
        }
    }

    fn close_frame(&mut self) {
        if let Some(start) = self.open_frame.take() {
            frame::finish(&mut self.output, start);
        }
    }

    pub(super) fn ping(&mut self, now: Time) {
        self.send(&Request::Hello { tag: NO_TAG, unbatcher: self.unbatcher });
        (self.pinged, self.awaits_pong) = (now, true);
    }

    /// A node may also send a welcome unasked, to send its clients away.
    pub(super) fn on_welcome(&mut self, tag: Tag, welcome: Welcome, slow: Duration, now: Time) {
        let before = Distance::from(self.distance());
        self.welcome = Some(welcome);
        if tag == NO_TAG && std::mem::take(&mut self.awaits_pong) {
            (self.answered, self.round_trip) = (now, now.since(self.pinged));
            self.read_wait = welcome.read_wait;
            // A sidecar is slow when its host is short of CPU, and TCP would only take more of that.
            let is_slow = self.round_trip > slow && !self.is_local;
            self.slow_pongs = if is_slow { self.slow_pongs + 1 } else { 0 };
            let has_second_fault = before.lost_parts > 0
                && Distance::from(self.distance()).is_much_further_than(before, slow);
            let since = self.distant_since.filter(|_| !has_second_fault).unwrap_or(now);
            self.distant_since = (self.distance() > slow).then_some(since);
            if self.distance() >= OUT_OF_REACH {
                self.last_cut_off = now;
            }
        }
    }

    /// Since when a ping has been out with nothing at all coming back.
    pub(super) fn silent_since(&self) -> Option<Time> {
        self.awaits_pong.then(|| self.pinged.max(self.heard))
    }

    pub(super) fn distance(&self) -> Duration {
        self.welcome.map_or(Duration::ZERO, |welcome| welcome.distance_with_unbatcher)
    }

    /// Whether its node was behind with reading its clients at the last ping.
    pub(super) fn is_behind(&self) -> bool {
        is_behind(self.read_wait)
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.welcome.is_some_and(|welcome| welcome.leave)
    }
}
