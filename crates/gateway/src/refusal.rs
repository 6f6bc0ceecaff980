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
    let (name, code) = classify(error);
    named(name, code, error)
}

pub fn named(name: &'static str, code: Code, why: impl Display) -> Status {
    let mut status = Status::new(code, format!("{name}: {why}"));
    status.metadata_mut().insert(ERROR_TRAILER, MetadataValue::from_static(name));
    status
}

pub fn classify(error: Error) -> (&'static str, Code) {
    match error {
        Error::Rejected(rejected) => match rejected {
            api::Error::NotFound => ("not_found", Code::NotFound),
            api::Error::Exists => ("exists", Code::AlreadyExists),
            api::Error::NotADirectory => ("not_a_directory", Code::FailedPrecondition),
            api::Error::IsADirectory => ("is_a_directory", Code::FailedPrecondition),
            api::Error::NotEmpty => ("not_empty", Code::FailedPrecondition),
            api::Error::Invalid => ("invalid", Code::InvalidArgument),
            api::Error::CrossVolume => ("cross_volume", Code::FailedPrecondition),
            api::Error::VersionMismatch => ("version_mismatch", Code::Aborted),
            api::Error::LeaseHeld => ("lease_held", Code::FailedPrecondition),
            api::Error::LeaseLost => ("lease_lost", Code::FailedPrecondition),
            api::Error::QuotaExceeded => ("quota_exceeded", Code::ResourceExhausted),
            api::Error::NoSpace => ("no_space", Code::ResourceExhausted),
        },
        Error::Failed(Failure::Invalid) => ("invalid", Code::InvalidArgument),
        Error::Failed(Failure::Denied) => ("denied", Code::PermissionDenied),
        // Proxies retry `UNAVAILABLE` by themselves, so only what had no effect may have that code.
        Error::Failed(Failure::Overloaded) => ("overloaded", Code::Unavailable),
        Error::Failed(Failure::Unavailable) => ("unavailable", Code::Unavailable),
        Error::Failed(Failure::SessionExpired) => ("session_expired", Code::Unknown),
        Error::Failed(Failure::Unknown) | Error::Unreadable => ("unknown", Code::Unknown),
    }
}
