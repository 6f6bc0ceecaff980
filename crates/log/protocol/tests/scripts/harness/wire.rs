//! Messages in flight, and the patterns by which a script names them.

use gridlog_protocol::wire::message::{Envelope, Found, Message, ToAcceptor};
use gridlog_protocol::wire::vote::Vote;

#[derive(Clone)]
pub struct Sent {
    pub from: String,
    pub to: String,
    /// The name of the message's variant, such as `Accept`.
    pub kind: String,
    pub envelope: Envelope,
}

impl Sent {
    pub fn new(from: &str, to: &str, envelope: Envelope) -> Sent {
        Sent { from: from.into(), to: to.into(), kind: kind(&envelope.message), envelope }
    }

    /// A pattern is `FROM > TO` or `FROM > TO KIND`. Each part is `*` or a list with commas, and a
    /// bare letter stands for every node of that role: `p > a1,a2 Accept`.
    pub fn matches(&self, pattern: &str) -> bool {
        let (from, to, kind) = match pattern.split_whitespace().collect::<Vec<_>>()[..] {
            [from, ">", to] => (from, to, "*"),
            [from, ">", to, kind] => (from, to, kind),
            _ => panic!("{pattern:?} is not a pattern"),
        };
        let names = |list: &str, name: &str| {
            list.split(',').any(|item| item == "*" || item == name || item == &name[..1])
        };
        names(from, &self.from) && names(to, &self.to) && names(kind, &self.kind)
    }

    pub fn message(&self) -> &Message {
        &self.envelope.message
    }

    /// What an `Accept` proposes.
    pub fn proposal(&self) -> Option<&Vote> {
        match self.message() {
            Message::Acceptor(ToAcceptor::Accept { vote, .. }) => Some(vote),
            _ => None,
        }
    }
}

fn kind(message: &Message) -> String {
    let described = match message {
        Message::FanOut(inner) => variant(inner),
        Message::Batcher(inner) | Message::BulkyPong(inner) => variant(inner),
        Message::Leader(inner) => variant(inner),
        Message::Proxy(inner) => variant(inner),
        Message::Acceptor(inner) => variant(inner),
        Message::Replica(inner) => variant(inner),
        Message::Found(_, Found::Listing(_)) => return "Listing".into(),
        Message::Found(_, inner) => variant(inner),
        Message::Unbatcher(inner) => variant(inner),
        other => variant(other),
    };
    described.chars().take_while(char::is_ascii_alphabetic).collect()
}

/// The start of the debug form. The rest may be megabytes, so it is cut short by a full buffer.
fn variant(value: &impl std::fmt::Debug) -> String {
    struct Start(String);
    impl std::fmt::Write for Start {
        fn write_str(&mut self, text: &str) -> std::fmt::Result {
            self.0.push_str(text);
            Err(std::fmt::Error)
        }
    }
    let mut start = Start(String::new());
    let _ = std::fmt::write(&mut start, format_args!("{value:?}"));
    start.0
}
