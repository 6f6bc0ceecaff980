//! A thread for the signatures and key exchanges of callers' TLS handshakes.
//!
//! Nobody can be charged for a handshake, since it is what tells who is calling. On the event loop, a flood
//! of them would take time from every tenant. The loop still reads and writes the sockets.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;
use std::{io, thread};

use super::connection::Key;
use super::hangup::Hangup;
use super::poller::Waker;
use super::stream::decrypt_with;

/// The thread has no more steps than this to do, so that callers' hosts still take turns.
const MOST_STEPS_AT_ONCE: usize = 8;

/// One read of a pending handshake's socket, with its session.
pub struct Step {
    /// The connection, and when it was accepted. It may be closed meanwhile, and its key reused.
    pub caller: (Instant, Key),
    pub session: Box<rustls::Connection>,
    pub wire: Vec<u8>,
}

/// A step that is done, and the plain text that followed the handshake in it.
pub type Done = (Step, Result<Vec<u8>, Hangup>);

pub struct Handshakes {
    steps: Sender<Step>,
    done: Receiver<Done>,
    unfinished: usize,
}

impl Handshakes {
    /// The thread ends when this is dropped.
    pub fn start(event_loop: Waker) -> io::Result<Handshakes> {
        let ((steps, queue), (finished, done)) = (mpsc::channel::<Step>(), mpsc::channel());
        thread::Builder::new().name("handshakes".into()).spawn(move || {
            for mut step in queue {
                let mut plain = Vec::new();
                let outcome = decrypt_with(&mut step.session, &step.wire, &mut plain);
                _ = finished.send((step, outcome.map(|()| plain)));
                event_loop.wake();
            }
        })?;
        Ok(Handshakes { steps, done, unfinished: 0 })
    }

    /// How many more steps it takes.
    pub fn room(&self) -> usize {
        MOST_STEPS_AT_ONCE - self.unfinished
    }

    pub fn begin(&mut self, step: Step) {
        assert!(self.room() > 0, "no handshake is read without room for its step");
        self.unfinished += 1;
        self.steps.send(step).expect("the thread of handshakes does not panic");
    }

    #[inline]
    pub fn take_done(&mut self) -> Option<Done> {
        let done = (self.unfinished > 0).then(|| self.done.try_recv().ok())??;
        self.unfinished -= 1;
        Some(done)
    }
}
