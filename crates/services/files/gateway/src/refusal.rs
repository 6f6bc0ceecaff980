//! How a failure is told to a caller.
//!
//! A gRPC code cannot say whether a write happened: a library makes up `UNAVAILABLE` itself when a
//! connection breaks in mid-call. So the gateway's own verdict goes in a trailer.

use std::fmt::Display;

use gridlog_client::{Error, Failure};
use gridlog_metadata::api;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

pub const ERROR_TRAILER: &str = "gridlog-error";

pub fn status(error: impl Into<Error>) -> Status {
    let error = error.into();
    named(error.name(), nearest_code(error), error)
}

/// The same, with what `op` shows of the cause.
pub fn status_of(error: Error, op: api::Op<'_>) -> Status {
    named(error.name(), nearest_code(error), error.explain(op))
}

pub fn invalid(why: impl Display) -> Status {
    named("invalid", Code::InvalidArgument, why)
}

pub fn named(name: &'static str, code: Code, why: impl Display) -> Status {
    let mut status = Status::new(code, format!("{name}: {why}"));
    status.metadata_mut().insert(ERROR_TRAILER, MetadataValue::from_static(name));
    status
}

fn nearest_code(error: Error) -> Code {
    use api::Error::*;
    match error {
        Error::Rejected(NotFound) => Code::NotFound,
        Error::Rejected(Exists) => Code::AlreadyExists,
        Error::Rejected(
            NotADirectory | IsADirectory | NotEmpty | CrossVolume | LeaseHeld | LeaseLost,
        ) => Code::FailedPrecondition,
        Error::Rejected(VersionMismatch) => Code::Aborted,
        Error::Rejected(QuotaExceeded | NoSpace) => Code::ResourceExhausted,
        Error::Rejected(Invalid)
        | Error::Failed(Failure::Invalid)
        | Error::Layout(_)
        | Error::OtherMachine(_) => Code::InvalidArgument,
        Error::Failed(Failure::Denied) => Code::PermissionDenied,
        // Proxies retry `UNAVAILABLE` by themselves, so only what had no effect may have that code.
        Error::Failed(Failure::Overloaded | Failure::Unavailable) => Code::Unavailable,
        Error::Failed(Failure::OtherCluster | Failure::ImportTooWide) => Code::Unavailable,
        Error::Failed(Failure::TooManyResults | Failure::TooManySessions) => Code::Unavailable,
        Error::Failed(Failure::SessionExpired | Failure::Unknown) | Error::Unreadable => {
            Code::Unknown
        }
    }
}
