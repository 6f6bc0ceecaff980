//! Judges each outcome by the reference model, which shares no logic with the service.

use std::collections::HashMap;

use gridlog_check::model::{Circumstances, Namespace};
use gridlog_gateway::pb;
use gridlog_metadata::api::{Answer, Attributes, Error, Fields, Op};

use super::calls::{Call, Response, kind, xattrs};

/// A response, or the name of the error in the gateway's trailer.
pub type Outcome = Result<Response, String>;

#[derive(Default)]
pub struct Oracle {
    model: Namespace,
    /// The IDs at the paths of the latest import, which its response does not give.
    pub imported_ids: HashMap<String, u64>,
}

impl Oracle {
    /// Takes a call that its caller was entitled to make, the first time that it is made.
    pub fn check(&mut self, call: &Call, outcome: &Outcome) {
        match (call, call.op(), outcome.as_ref().map_err(String::as_str)) {
            (_, Some(op), _) => self.check_op(op.get(), outcome),
            (Call::Import(request), _, Ok(Response::Imported(found))) => {
                assert_eq!(*found, self.import(request), "{call:?}");
            }
            (Call::Import(request), _, Err("not_found")) => {
                assert_eq!(self.model.stat(&request.path, 0), Err(Error::NotFound));
            }
            (Call::Import(_), _, Err("invalid"))
            | (Call::Watch(_), _, Err("invalid" | "trimmed" | "future"))
            | (Call::CloseSession(_), _, Ok(Response::Closed))
            | (Call::Watch(_) | Call::OpenSession(_), _, Ok(Response::Opened)) => {}
            _ => panic!("{call:?} got {outcome:?}"),
        }
    }

    fn check_op(&mut self, op: Op<'_>, outcome: &Outcome) {
        let number = match outcome {
            Ok(Response::Answer(
                Answer::Made { id: it }
                | Answer::Leased { token: it }
                | Answer::Changed { version: it },
            )) => *it,
            _ => 0,
        };
        let mut expected = self.execute(op, number);
        if let (Ok(expected), Ok(Response::Answer(found))) = (&mut expected, outcome) {
            copy_unknowns(expected, found);
        }
        let expected = expected.map(Response::Answer).map_err(|error| <&str>::from(error).into());
        assert_eq!(*outcome, expected, "{op:?}");
    }

    /// An import is its entries made one at a time, up to the first error but a taken name.
    fn import(&mut self, request: &pb::ImportRequest) -> pb::ImportResponse {
        let mut response = pb::ImportResponse::default();
        for entry @ &pb::NewEntry { size, mode, owner, group, mtime_ms, .. } in &request.entries {
            let path = &format!("{}/{}", entry.directory, entry.name);
            assert!(path.starts_with(&format!("{}/", request.path)), "{path} is in another volume");
            let (data, xattrs) = (Some(&entry.data[..]), xattrs(&entry.xattrs, &[]));
            let fields = Fields {
                size: Some(size),
                mode,
                owner,
                group: Some(group),
                mtime_ms,
                data,
                xattrs: xattrs.changes(),
            };
            let op = Op::Make { path, kind: kind(entry.kind()), fields };
            match self.execute(op, self.imported_ids.get(path).copied().unwrap_or(0)) {
                Ok(_) => response.created += 1,
                Err(Error::Exists) => response.skipped += 1,
                Err(error) => {
                    return pb::ImportResponse { stopped: <&str>::from(error).into(), ..response };
                }
            }
        }
        response
    }

    /// The model's time stands still, which is sound because no lease is short enough to end.
    fn execute(&mut self, op: Op<'_>, number: u64) -> Result<Answer, Error> {
        self.model
            .execute(op, Circumstances { number, log_ms: 0, wall_ms: 0, has_free_memory: true })
    }
}

/// Gives the expected answer what the model cannot know, which is the time.
fn copy_unknowns(expected: &mut Answer, found: &Answer) {
    let copy = |expected: &mut Attributes, found: &Attributes| {
        if expected.mtime_ms == 0 {
            expected.mtime_ms = found.mtime_ms;
        }
        expected.ctime_ms = found.ctime_ms;
        if let (Some(expected), Some(found)) = (&mut expected.lease, found.lease) {
            expected.remaining_ms = found.remaining_ms;
        }
    };
    match (expected, found) {
        (Answer::Stat(expected), Answer::Stat(found))
        | (Answer::FullStat(expected, _), Answer::FullStat(found, _)) => copy(expected, found),
        (Answer::Page { entries: expected, .. }, Answer::Page { entries: found, .. }) => {
            let pairs = expected.iter_mut().zip(found);
            pairs.for_each(|(expected, found)| copy(&mut expected.attributes, &found.attributes));
        }
        (Answer::FullPage { entries: expected, .. }, Answer::FullPage { entries: found, .. }) => {
            let pairs = expected.iter_mut().zip(found);
            pairs.for_each(|(expected, found)| copy(&mut expected.attributes, &found.attributes));
        }
        _ => {}
    }
}
