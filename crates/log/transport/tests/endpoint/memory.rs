//! What links keep on the heap.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::Read;

use gridlog_protocol::{Member, NodeId, Role, codec};
use gridlog_transport::handshake::{Class, Greeting, Speaker};

use crate::harness::*;

thread_local! {
    /// What this thread has allocated and not freed.
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes every call on unchanged, and its counter allocates nothing.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn a_sidecars_link_keeps_no_room_for_what_it_has_written() {
    const MESSAGE_BYTES: usize = 200_000;
    let (mut host, id) = (Node::new(2), NodeId(10));
    let mut membership = membership_of(NodeId(1), "");
    let server = membership.nodes[&NodeId(1)].clone();
    membership.nodes.insert(id, Member { roles: Role::OF_SIDECAR.into(), ..server });
    host.heard.host = Some((host.id, membership));
    let speaker = Speaker::Node { id, class: Class::Bulky };
    let (cluster, machine, genesis) = (Some(CLUSTER), Some(MACHINE), Some(Default::default()));
    let greeting = Greeting { cluster, machine, genesis, speaker, callee: Some(host.id) };
    let mut sidecar = Caller::greet(host.address, greeting);
    sidecar.write(&framed(&codec::encode(&urgent(0))));
    host.until(|host| !host.heard.messages.is_empty());
    sidecar.socket.set_nonblocking(true).unwrap();

    let before = LIVE_BYTES.get();
    host.endpoint.send(id, &bulky(0, MESSAGE_BYTES));
    let (mut buffer, mut read_bytes) = ([0; 64 << 10], 0);
    host.until(|_| {
        read_bytes += sidecar.socket.read(&mut buffer).unwrap_or(0);
        read_bytes >= MESSAGE_BYTES
    });
    let kept_bytes = LIVE_BYTES.get() - before;
    assert!(kept_bytes < MESSAGE_BYTES as isize / 10, "the link keeps {kept_bytes} bytes");
}
