//! How a sidecar and a client come to share a page and a bell.
//!
//! The sidecar makes both and passes their descriptors, so it never handles a file of the client's
//! choosing. Nothing that the client then does to either can make the sidecar wait.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{
    MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, ftruncate, memfd_create,
};
use rustix::io::{ReadWriteFlags, preadv2};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::process::{Resource, getrlimit};

use super::Bypass;
use super::page::{COLOURS, PAGE_BYTES, Page};

/// More than a bell can ever be rung.
const RINGS: u64 = 1 << 62;
/// The highest limit on open files that Linux gives unasked, and how many bells a process under it keeps.
const USUAL_FILE_LIMIT: u64 = 4096;
const FEW_BELLS: usize = 8;

/// Wakes a client. It is an eventfd, and the client waits for the edge of its being *writable*.
///
/// The usual ring is a write. But the client shares the descriptor's flags and its counter, so it
/// could make a write block. A read wakes the writers just as well, and can be told never to wait.
pub struct Bell(OwnedFd);

impl Bell {
    fn new() -> io::Result<Bell> {
        let flags = EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK | EventfdFlags::SEMAPHORE;
        let bell = Bell(eventfd(0, flags)?);
        rustix::io::write(&bell.0, &RINGS.to_ne_bytes())?;
        // An old kernel refuses such a read.
        bell.try_ring().map(|()| bell)
    }

    /// It fails only for a client that has emptied its own bell.
    #[inline]
    pub fn ring(&self) {
        _ = self.try_ring();
    }

    #[inline]
    fn try_ring(&self) -> io::Result<()> {
        let mut one = [0; size_of::<u64>()];
        preadv2(&self.0, &mut [IoSliceMut::new(&mut one)], u64::MAX, ReadWriteFlags::NOWAIT)?;
        Ok(())
    }
}

/// The sidecar's side of a page that its client has yet to accept. It holds two descriptors.
pub struct Offer {
    file: OwnedFd,
    page: Arc<Page>,
    colour: u8,
    bell: Bell,
}

impl Offer {
    /// Connections should have different `number`s.
    pub fn new(number: usize) -> io::Result<Offer> {
        let file =
            memfd_create("gridlog-mailboxes", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, PAGE_BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        let (page, colour) = (Page::map(file.as_fd())?, (number % usize::from(COLOURS)) as u8);
        page.colour().store(colour, Ordering::Relaxed);
        Ok(Offer { file, page, colour, bell: Bell::new()? })
    }

    /// Writes `bytes`, with the offer attached. That ends the client's read after them, so a client
    /// that knows of no offers would take a socket with more bytes for empty.
    pub fn send(&self, socket: impl AsFd, bytes: &[u8]) -> io::Result<usize> {
        let descriptors = [self.file.as_fd(), self.bell.0.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut attached = SendAncillaryBuffer::new(&mut space);
        assert!(attached.push(SendAncillaryMessage::ScmRights(&descriptors)), "there is room");
        Ok(sendmsg(socket, &[IoSlice::new(bytes)], &mut attached, SendFlags::NOSIGNAL)?)
    }

    /// A client accepts by sealing the file once it has mapped it. Until then it could punch holes in
    /// it, and a thread that touches such a hole waits for the punch to end.
    pub fn is_accepted(&self) -> bool {
        fcntl_get_seals(&self.file).is_ok_and(|seals| seals.contains(SealFlags::FUTURE_WRITE))
    }

    /// Puts an offer that [has been accepted](Self::is_accepted) to use.
    pub fn conclude(self, bypass: &mut Bypass) -> Bell {
        [bypass.incoming, bypass.outgoing] = self.page.mailboxes(self.colour).map(Some);
        self.bell
    }
}

/// Reads a client's socket once, and adds the descriptors that come with the bytes to `offered`.
pub fn receive_with_offer(
    socket: impl AsFd,
    out: &mut [u8],
    offered: &mut Vec<OwnedFd>,
) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut attached = RecvAncillaryBuffer::new(&mut space);
    let read =
        recvmsg(socket, &mut [IoSliceMut::new(out)], &mut attached, RecvFlags::CMSG_CLOEXEC)?;
    for message in attached.drain() {
        if let RecvAncillaryMessage::ScmRights(descriptors) = message {
            offered.extend(descriptors);
        }
    }
    Ok(read.bytes)
}

/// The client's side of an offer that it has accepted.
pub struct Accepted {
    page: Arc<Page>,
    /// `None` if the process is short of descriptors. Its answers then come by socket.
    pub bell: Option<OwnedFd>,
}

/// Maps the page of an offer, and lets the sidecar know.
pub fn accept(offered: Vec<OwnedFd>) -> io::Result<Accepted> {
    let [file, bell] = offered.try_into().map_err(|_| io::ErrorKind::InvalidInput)?;
    let page = Page::map(file.as_fd())?;
    fcntl_add_seals(&file, SealFlags::FUTURE_WRITE)?;
    Ok(Accepted { page, bell: Some(bell).filter(can_spare) })
}

/// Whether this process can keep a bell. One that has not raised its limit may need nearly all of it.
fn can_spare(bell: &OwnedFd) -> bool {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // The kernel gives out the lowest number that is free.
    (bell.as_raw_fd() as u64) < limit / 2
        && (limit > USUAL_FILE_LIMIT || Page::count() <= FEW_BELLS)
}

impl Accepted {
    /// Puts it to use. Answers are posted only if the caller `heeds_bell`.
    pub fn conclude(self, bypass: &mut Bypass, heeds_bell: bool) {
        let colour = self.page.colour().load(Ordering::Relaxed);
        let [requests, answers] = self.page.mailboxes(colour);
        answers.reset(bypass.received, heeds_bell);
        (bypass.outgoing, bypass.is_open) = (Some(requests), heeds_bell);
        bypass.incoming = heeds_bell.then_some(answers);
    }
}
