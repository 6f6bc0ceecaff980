//! The first bytes of a connection and its frames, in either direction, cut into any pieces.

use gridlog_transport::frame::{self, Deframer, FrameError};
use gridlog_transport::handshake::{CallerReader, Greeting, MAGIC, WIRE_VERSION};

pub fn fuzz(input: &[u8]) {
    let Some((&piece, body)) = input.split_first() else { return };
    let mut well_framed = [&MAGIC[..], &WIRE_VERSION.to_le_bytes()].concat();
    body.split(|&byte| byte == 0xfe).for_each(|payload| frame::append(payload, &mut well_framed));
    for stream in [body, &well_framed] {
        let pieces = || stream.chunks(usize::from(piece) + 1);
        let mut reader = CallerReader::default();
        let _ = pieces().try_for_each(|bytes| reader.feed(bytes, |_| Ok(())));

        let mut rest = stream;
        let _ = Greeting::take(&mut rest);
        let frames = |piece| {
            let (mut deframer, mut frames) = (Deframer::new(64), Vec::new());
            let outcome: Result<(), FrameError> = rest.chunks(piece).try_for_each(|bytes| {
                deframer.feed(bytes, |payload| {
                    frames.push(payload.to_vec());
                    Ok(())
                })
            });
            (outcome, frames)
        };
        assert_eq!(frames(usize::from(piece) + 1), frames(usize::MAX));
    }
}
