//! Keeps the membership fresh.

use std::sync::Arc;

use gridlog_flow::{Backoff, jittered};
use gridlog_protocol::wire::frontend::{Request, Welcome};
use gridlog_protocol::{Epoch, Membership, Time};
use rand::rngs::SmallRng;

use super::alarm::Alarm;

use super::directory::{Directory, View};
use super::link::{Dialler, Link, LinkId, NO_TAG};

/// Enough to get past a few seeds that hang, and still to wait for a slow one.
const MAX_LINKS: usize = 4;

/// How likely it is that an old membership explains a session's trouble.
#[derive(Clone, Copy, PartialEq)]
pub enum Doubt {
    None,
    /// Its nodes answer, but cannot serve. Most often the whole cluster cannot, so ask seldom.
    Slight,
    /// No node that it knows answers.
    Strong,
}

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

    /// Whether a node is in an epoch that is known to have ended. It may only lag, but it may also serve a
    /// past grid that has come back on old disks, and that lacks acknowledged writes.
    pub fn is_outdated(&self, welcome: &Welcome) -> bool {
        let known = self.view.as_ref().map(|view| &view.membership);
        known
            .is_some_and(|it| it.log.is_some() && welcome.log == it.log && welcome.epoch < it.epoch)
    }

    /// Takes one answer to each question. A thief could send others without pause, so that one has
    /// just been read when its key is revoked, and passes for the first since.
    pub fn on_membership(&mut self, from: LinkId, membership: Arc<Membership>) {
        if let Some(asked) = self.links.iter().position(|link| link.id() == from) {
            self.directory.learn_from(self.links[asked].address(), membership);
            self.links.remove(asked);
        }
    }

    /// Takes up what the directory has learned, and says whether that is news.
    pub fn refresh(&mut self) -> bool {
        let before = self.epoch();
        self.view = self.directory.view();
        if self.epoch() < before {
            // Whoever forged the membership has spread the rumour too.
            self.rumoured = Epoch::default();
        }
        self.epoch() != before
    }

    fn epoch(&self) -> Option<Epoch> {
        self.view.as_ref().map(|view| view.membership.epoch)
    }

    /// Asks for the membership if ours is missing or old, or if there is `doubt` of it.
    /// Says whether there is a new one.
    pub fn poll(
        &mut self,
        doubt: Doubt,
        dialler: &mut Dialler,
        rng: &mut SmallRng,
        alarm: &mut Alarm,
    ) -> bool {
        let is_current = self.epoch() >= Some(self.rumoured);
        if doubt == Doubt::None && is_current {
            self.links.clear();
            self.tries = 0;
            return false;
        }
        self.links.retain(|link| !link.is_broken);
        let is_news = self.refresh();
        if !is_news && alarm.due(self.next_try) {
            self.ask(dialler, rng, alarm.now);
            if doubt == Doubt::Slight && is_current {
                self.next_try = alarm.now + jittered(self.directory.settings.patience * 20, rng);
            }
            alarm.due(self.next_try);
        }
        is_news
    }

    fn ask(&mut self, dialler: &mut Dialler, rng: &mut SmallRng, now: Time) {
        let patience = self.directory.settings.patience;
        let backoff = Backoff { first: patience, longest: patience * 10 };
        self.next_try = now + jittered(backoff.after(self.tries / 8), rng);
        self.tries += 1;
        if !self.directory.claim_fetch(now) {
            return;
        }
        let Some(address) = self.directory.next_address(rng) else { return };
        if self.links.len() == MAX_LINKS {
            self.links.remove(0);
        }
        let mut link = dialler.dial(address, None, now);
        link.send(&Request::Membership { tag: NO_TAG });
        self.links.push(link);
    }
}
