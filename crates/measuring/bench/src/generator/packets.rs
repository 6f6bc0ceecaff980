//! What a thread remembers of its outstanding requests, kept packet by packet.
//!
//! One pool of single entries is soon shuffled, and then each costs two cache misses. The entries
//! of a packet are written in order, and come back at nearly the same time.

use gridlog_client::Token;
use gridlog_machine::cache::fetch;

pub struct Packets<T> {
    packets: Vec<Packet<T>>,
    /// The most recently emptied is used first, as it is the likeliest to be in the cache.
    empty: Vec<u32>,
    /// The one being filled.
    open: Option<u32>,
}

struct Packet<T> {
    entries: Vec<Option<T>>,
    outstanding: usize,
}

impl<T> Packets<T> {
    pub fn new() -> Packets<T> {
        Packets { packets: Vec::new(), empty: Vec::new(), open: None }
    }

    pub fn is_empty(&self) -> bool {
        self.empty.len() == self.packets.len()
    }

    /// The next entry will begin another packet.
    pub fn close(&mut self) {
        self.open = None;
    }

    #[inline]
    pub fn insert(&mut self, entry: T) -> Token {
        let number = *self.open.get_or_insert_with(|| {
            self.empty.pop().unwrap_or_else(|| {
                self.packets.push(Packet { entries: Vec::new(), outstanding: 0 });
                self.packets.len() as u32 - 1
            })
        });
        let packet = &mut self.packets[number as usize];
        packet.entries.push(Some(entry));
        packet.outstanding += 1;
        Token::from(number) << u32::BITS | (packet.entries.len() - 1) as Token
    }

    #[inline]
    pub fn prefetch(&self, token: Token) {
        let (number, index) = split(token);
        fetch(&self.packets[number as usize].entries[index]);
    }

    #[inline]
    pub fn remove(&mut self, token: Token) -> T {
        let (number, index) = split(token);
        let packet = &mut self.packets[number as usize];
        let entry = packet.entries[index].take().expect("a request has one outcome");
        packet.outstanding -= 1;
        if packet.outstanding == 0 {
            packet.entries.clear();
            self.empty.push(number);
            self.open.take_if(|open| *open == number);
        }
        entry
    }
}

#[inline]
fn split(token: Token) -> (u32, usize) {
    ((token >> u32::BITS) as u32, token as u32 as usize)
}
