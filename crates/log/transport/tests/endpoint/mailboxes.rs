//! A local connection with mailboxes must behave as one without, whatever its client does to them.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use gridlog_protocol::{ConnId, Cost, codec};
use gridlog_transport::handshake::{CallerReader, Greeting};
use gridlog_transport::mailbox::{self, Bypass, Offer};
use gridlog_transport::{Limits, local};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};

use crate::harness::*;

/// Enough that an endpoint polls once they are busy.
const CROWD: usize = 130;

fn sidecar(limits: Limits) -> Node {
    let mut node = Node::with(1, limits, None);
    node.endpoint.serve_locally(&node.address.to_string()).unwrap();
    node
}

struct LocalCaller {
    socket: UnixStream,
    conn: ConnId,
    bypass: Bypass,
    bell: Option<OwnedFd>,
    reader: CallerReader,
    received: Vec<u8>,
}

impl LocalCaller {
    /// Returns it with what came attached to its reply.
    fn offered(node: &mut Node, greeting: &[u8]) -> (LocalCaller, Vec<OwnedFd>) {
        let socket = local::connect(&node.address.to_string()).unwrap();
        let (mut bypass, before) = (Bypass::default(), node.heard.opened.len());
        bypass.write(greeting, |bytes| (&socket).write(bytes)).unwrap();
        node.until(|node| node.heard.opened.len() > before);
        let (mut reply, mut offered, mut reader) = ([0; 256], Vec::new(), CallerReader::default());
        let receive = |out: &mut [u8]| mailbox::receive_with_offer(&socket, out, &mut offered);
        let count = bypass.read(&mut reply, receive).unwrap();
        reader.feed(&reply[..count], |_| Ok(())).unwrap();
        let conn = node.heard.opened[before].0;
        (LocalCaller { socket, conn, bypass, bell: None, reader, received: Vec::new() }, offered)
    }

    fn new(node: &mut Node) -> LocalCaller {
        let (mut caller, offered) = LocalCaller::offered(node, &greeting());
        caller.accept(node, offered);
        caller
    }

    fn accept(&mut self, node: &mut Node, offered: Vec<OwnedFd>) {
        self.bell = offered.last().map(|bell| bell.try_clone().unwrap());
        if let Ok(accepted) = mailbox::accept(offered) {
            accepted.conclude(&mut self.bypass, true);
        }
        let before = node.heard.said.len();
        self.say("first");
        node.until(|node| node.heard.said.len() > before);
    }

    /// Says whether it was posted.
    fn say(&mut self, words: &str) -> bool {
        let (frame, mut is_posted) = (framed(&codec::encode(words)), true);
        let written = self.bypass.write(&frame, |bytes| {
            is_posted = false;
            (&self.socket).write(bytes)
        });
        assert_eq!(written.unwrap().bytes, frame.len());
        is_posted
    }

    fn listen(&mut self) -> &[u8] {
        let mut buffer = [0; 3000];
        while let Ok(count @ 1..) = self.bypass.read(&mut buffer, |out| (&self.socket).read(out)) {
            let on_frame = |frame: &[u8]| {
                self.received.extend_from_slice(frame);
                Ok(())
            };
            self.reader.feed(&buffer[..count], on_frame).unwrap();
        }
        &self.received
    }

    fn said<'a>(&self, node: &'a Node) -> Vec<&'a str> {
        let own = node.heard.said.iter().filter(|(conn, _)| *conn == self.conn);
        own.map(|(_, words)| &words[..]).skip(1).collect()
    }
}

fn greeting() -> Vec<u8> {
    let mut bytes = Vec::new();
    Greeting::client(None, None).append(&mut bytes);
    bytes
}

/// Has all of the crowd speak once, and waits until they have been heard.
fn chatter(node: &mut Node, crowd: &mut [LocalCaller]) {
    crowd.iter_mut().for_each(|caller| _ = caller.say("chatter"));
    let mut left = crowd.len();
    node.until(|node| {
        left -= node.heard.said.extract_if(.., |(_, words)| words == "chatter").count();
        left == 0
    });
}

/// A sidecar, and a crowd that can keep it busy.
fn crowded_sidecar() -> (Node, Vec<LocalCaller>) {
    let mut node = sidecar(limits());
    let crowd = (0..CROWD).map(|_| LocalCaller::new(&mut node)).collect();
    (node, crowd)
}

#[test]
fn bytes_keep_their_order_between_two_threads_whichever_way_they_go() {
    let (near, far) = UnixStream::pair().unwrap();
    let (offer, mut offered) = (Offer::new(7).unwrap(), Vec::new());
    let [mut sidecar, mut client] = [Bypass::default(), Bypass::default()];
    sidecar.write(b"reply", |bytes| offer.send(&near, bytes)).unwrap();
    client.read(&mut [0; 8], |out| mailbox::receive_with_offer(&far, out, &mut offered)).unwrap();
    assert!(!offer.is_accepted());
    mailbox::accept(offered).unwrap().conclude(&mut client, true);
    assert!(offer.is_accepted());
    offer.conclude(&mut sidecar);
    far.set_nonblocking(true).unwrap();

    let sent: Vec<u8> = (0..8_000_000u32).map(|index| (index % 251) as u8).collect();
    let (mut received, mut by_socket) = (Vec::new(), 0);
    std::thread::scope(|scope| {
        let (mut left, near) = (&sent[..], &near);
        scope.spawn(move || {
            let mut rng = SmallRng::seed_from_u64(1);
            while !left.is_empty() {
                let most = if rng.random_ratio(1, 100) { 30_000 } else { 300 };
                let piece = &left[..rng.random_range(1..most).min(left.len())];
                left = &left[sidecar.write(piece, |it| { near }.write(it)).unwrap().bytes..];
                if rng.random_ratio(1, 20) {
                    std::thread::sleep(Duration::from_micros(1));
                }
            }
        });
        let (mut rng, mut buffer) = (SmallRng::seed_from_u64(2), [0; 9000]);
        while received.len() < sent.len() {
            let (room, has_news) = (rng.random_range(1..buffer.len()), rng.random());
            let read = client.read(&mut buffer[..room], |out| match has_news {
                true => (&far).read(out).inspect(|count| by_socket += count),
                false => Err(ErrorKind::WouldBlock.into()),
            });
            received.extend_from_slice(&buffer[..read.unwrap_or(0)]);
        }
    });
    assert!(received == sent);
    assert!((1..sent.len()).contains(&by_socket), "only one way was tried");
}

#[test]
fn a_quiet_sidecar_is_written_to_by_socket_and_rings_for_each_first_answer() {
    for io_threads in [0, 1] {
        let mut node = sidecar(Limits { io_threads, busy_reads_per_second: 0, ..limits() });
        let mut caller = LocalCaller::new(&mut node);
        assert!(!caller.say("a lone request"));
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let bell = caller.bell.take().unwrap();
        let source = &mut SourceFd(&bell.as_raw_fd());
        poll.registry().register(source, Token(0), Interest::WRITABLE).unwrap();
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for round in 1..=3 {
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            assert!(events.is_empty());
            node.endpoint.answer(caller.conn, b"x");
            node.until(|_| {
                poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
                !events.is_empty()
            });
            assert_eq!((&caller.socket).read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
            assert_eq!(caller.listen().len(), round);
        }
    }
}

#[test]
fn requests_and_answers_of_every_size_arrive_in_order_at_a_busy_sidecar() {
    let (mut node, mut crowd) = crowded_sidecar();
    let mut caller = LocalCaller::new(&mut node);
    let (mut words, mut answers, mut posted) = (Vec::new(), Vec::new(), 0);
    eventually(|| {
        chatter(&mut node, &mut crowd);
        for _ in 0..3 {
            let word = words.len().to_string().repeat([1, 40, 9, 12_000, 2][words.len() % 5]);
            posted += usize::from(caller.say(&word));
            node.endpoint.answer(caller.conn, word.as_bytes());
            answers.extend_from_slice(word.as_bytes());
            words.push(word);
        }
        caller.listen();
        posted > 50
    });
    node.until(|node| {
        caller.listen().len() == answers.len() && caller.said(node).len() == words.len()
    });
    assert!(caller.said(&node) == words && caller.received == answers);
}

#[test]
fn a_request_is_served_though_its_sidecar_goes_quiet_or_its_client_leaves() {
    let (mut node, mut crowd) = crowded_sidecar();
    let [mut staying, mut leaving] = [(); 2].map(|()| LocalCaller::new(&mut node));
    let say = |caller: &mut LocalCaller, node: &mut Node, crowd: &mut [LocalCaller]| {
        let mut count = 0;
        eventually(|| {
            chatter(node, crowd);
            count += 1;
            caller.say("last")
        });
        count
    };
    let (count, conn) = (say(&mut leaving, &mut node, &mut crowd), leaving.conn);
    drop(leaving);
    node.until(|node| node.heard.closed == [conn]);
    assert_eq!(node.heard.said.iter().filter(|(it, _)| *it == conn).count(), 1 + count);

    // The crowd falls silent, and nothing but the mailbox can wake the sidecar. Every request is served
    // until it stops polling, and so is the one that it finds as it stops.
    let mut count = say(&mut staying, &mut node, &mut crowd);
    eventually(|| {
        eventually(|| {
            node.endpoint.wait(Some(Instant::now() + Duration::from_secs(40))).unwrap();
            node.endpoint.receive(&mut node.heard);
            node.endpoint.flush();
            staying.said(&node).len() == count
        });
        count += 1;
        !staying.say("by socket in the end")
    });
}

#[test]
fn a_stall_of_a_busy_sidecar_closes_no_mailbox_and_a_window_of_requests_fits_in_one() {
    let (mut node, mut crowd) = crowded_sidecar();
    let mut caller = LocalCaller::new(&mut node);
    let request = "r".repeat(100);
    // On a slow machine the crowd may not have kept it busy, and then this begins again.
    eventually(|| {
        chatter(&mut node, &mut crowd);
        if !caller.say(&request) {
            return false;
        }
        std::thread::sleep(Duration::from_millis(150));
        (0..3).for_each(|_| node.turn());
        (0..64).all(|_| caller.say(&request))
    });
    caller.say("last");
    node.until(|node| caller.said(node).last() == Some(&"last"));
}

#[test]
fn a_client_whose_page_is_all_noise_is_cut_off_and_harms_nobody_else() {
    let (mut node, mut crowd) = crowded_sidecar();
    for seed in 0..20 {
        let (mut vandal, offered) = LocalCaller::offered(&mut node, &greeting());
        let (file, mut noise) = (File::from(offered[0].try_clone().unwrap()), [0xff; 32 << 10]);
        if seed > 0 {
            SmallRng::seed_from_u64(seed).fill(&mut noise[..]);
        }
        file.write_all_at(&noise, 0).unwrap();
        drop(mailbox::accept(offered).unwrap());
        vandal.say("never heard");
        node.endpoint.answer(vandal.conn, b"x");
        node.until(|node| node.heard.closed.contains(&vandal.conn));
        assert!(node.heard.said.iter().all(|(conn, _)| *conn != vandal.conn));
        chatter(&mut node, &mut crowd);
    }
    assert_eq!(node.heard.closed.len(), 20);
}

/// A sidecar reads all its clients into one buffer, so the rest of that holds other clients' requests.
#[test]
fn a_false_length_yields_nothing_that_was_in_the_readers_buffer() {
    let (near, far) = UnixStream::pair().unwrap();
    let (offer, mut offered, mut sidecar) = (Offer::new(0).unwrap(), Vec::new(), Bypass::default());
    offer.send(&near, b"reply").unwrap();
    mailbox::receive_with_offer(&far, &mut [0; 8], &mut offered).unwrap();
    File::from(offered.remove(0)).write_all_at(&[0xff; 32 << 10], 0).unwrap();
    offer.conclude(&mut sidecar);
    let mut buffer = vec![0; 64 << 10];
    let count = sidecar.read(&mut buffer, |_| Err(ErrorKind::WouldBlock.into())).unwrap();
    assert!(count > 0 && buffer[..count].iter().all(|&byte| byte == 0xff));
}

#[test]
fn a_client_can_take_no_memory_from_under_its_sidecar_and_cannot_make_its_bell_block() {
    let mut node = sidecar(limits());
    let (mut caller, offered) = LocalCaller::offered(&mut node, &greeting());
    let file = File::from(offered[0].try_clone().unwrap());
    assert!(file.set_len(0).is_err() && file.set_len(1 << 20).is_err());
    caller.accept(&mut node, offered);
    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    assert!(fallocate(&file, punch, 0, 4096).is_err());

    // With its counter nearly full and its flag cleared, a write to it would wait for ever.
    let bell = caller.bell.take().unwrap();
    rustix::io::write(&bell, &(u64::MAX - (1 << 62)).to_ne_bytes()).unwrap();
    fcntl_setfl(&bell, OFlags::empty()).unwrap();
    for round in 1..=3 {
        node.endpoint.answer(caller.conn, b"x");
        node.until(|_| caller.listen().len() == round);
    }
}

#[test]
fn a_client_that_gets_no_turn_cannot_post_without_bound() {
    let mut node = sidecar(Limits { client_round: Cost::ZERO, ..limits() });
    let (mut caller, offered) = LocalCaller::offered(&mut node, &greeting());
    mailbox::accept(offered).unwrap().conclude(&mut caller.bypass, true);
    let flood = framed(&codec::encode("x"));
    node.until(|_| caller.bypass.write(&flood, |it| (&caller.socket).write(it)).is_err());
    assert!(node.heard.said.is_empty());
}

#[test]
fn a_client_that_ignores_its_offer_is_served_by_socket() {
    let mut node = sidecar(limits());
    let (mut caller, offered) = LocalCaller::offered(&mut node, &greeting());
    assert_eq!(offered.len(), 2);
    for round in 1..=20 {
        caller.accept(&mut node, Vec::new());
        node.endpoint.answer(caller.conn, b"x");
        node.until(|_| caller.listen().len() == round);
    }
}

#[test]
fn bells_give_way_to_connections_and_their_clients_are_still_answered() {
    let mut node = sidecar(Limits { connections: 12, ..limits() });
    let mut callers: Vec<_> = (0..12).map(|_| LocalCaller::new(&mut node)).collect();
    assert!(callers[0].bell.is_some() && node.heard.closed.is_empty());
    for caller in &mut callers {
        node.endpoint.answer(caller.conn, b"x");
        node.endpoint.flush();
        assert!((&caller.socket).read(&mut [0; 64]).is_ok(), "a bell is still held");
    }
}
