//! The unbatcher turns a replica's batch of results into one answer for each client.

use crate::message::Replies;
use crate::{Context, Effect, Note};

pub(crate) fn on_replies(Replies { runs, mut bytes }: Replies, cx: &mut Context) {
    cx.note_many(Note::RepliesSent, runs.len() as u64);
    for (conn, length) in runs {
        if length as usize > bytes.len() {
            return;
        }
        cx.effects.push(Effect::Answer(conn, bytes.split_to(length as usize)));
    }
}
