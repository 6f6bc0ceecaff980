//! Keeps the membership fresh.

use std::sync::Arc;

use gridlog_protocol::frontend::Request;
use gridlog_protocol::{Epoch, Membership, Time};
use rand::rngs::SmallRng;

use super::alarm::Alarm;
use super::backoff::{doubled, jittered};
use super::directory::{Directory, View};
use super::link::{Dialler, Link, LinkId, NO_TAG};

/// Enough to get past a few seeds that hang, and still to wait for a slow one.
const MAX_LINKS: usize = 4;

pub struct Scout {
    pub directory: Arc<Directory>,
    /// The directory's, when last looked at.
    pub view: Option<Arc<View>>,
    /// To nodes that have been asked for the membership and nothing else.
    pub links: Vec<Link>,
    /// The latest that any node has mentioned.
    rumoured: Epoch,
    tries: u32,
    next_try: Time,
}

impl Scout {
    pub fn new(directory: Arc<Directory>) -> Scout {
        let (view, links) = (directory.view(), Vec::new());
        Scout { directory, view, links, rumoured: Epoch::default(), tries: 0, next_try: Time(0) }
    }

    pub fn hear_of(&mut self, epoch: Epoch) {
        self.rumoured = self.rumoured.max(epoch);
    }

    pub fn on_membership(&mut self, from: LinkId, membership: Arc<Membership>) {
        self.directory.learn(membership);
        self.links.retain(|link| link.id() != from);
    }

    /// Takes up what the directory has learned, and says whether that is news.
    pub fn refresh(&mut self) -> bool {
        let before = self.epoch();
        self.view = self.directory.view();
        self.epoch() != before
    }

    fn epoch(&self) -> Option<Epoch> {
        self.view.as_ref().map(|view| view.membership.epoch)
    }

    /// Asks for the membership if ours is missing or old, or if the session `is_lost`, which an
    /// old one would explain. Says whether there is a new one.
    pub fn poll(
        &mut self,
        is_lost: bool,
        dialler: &mut Dialler,
        rng: &mut SmallRng,
        alarm: &mut Alarm,
    ) -> bool {
        if !is_lost && self.epoch() >= Some(self.rumoured) {
            self.links.clear();
            self.tries = 0;
            return false;
        }
        self.links.retain(|link| !link.is_broken);
        let is_news = self.refresh();
        if !is_news && alarm.due(self.next_try) {
            self.ask(dialler, rng, alarm.now);
            alarm.due(self.next_try);
        }
        is_news
    }

    fn ask(&mut self, dialler: &mut Dialler, rng: &mut SmallRng, now: Time) {
        let patience = self.directory.settings.patience;
        self.next_try = now + jittered(doubled(patience, self.tries / 8).min(patience * 10), rng);
        self.tries += 1;
        if !self.directory.claim_fetch(now) {
            return;
        }
        let Some(address) = self.directory.any_address(rng) else { return };
        if self.links.len() == MAX_LINKS {
            self.links.remove(0);
        }
        let mut link = dialler.dial(address, None, now);
        link.send(&Request::Membership { tag: NO_TAG });
        self.links.push(link);
    }
}
