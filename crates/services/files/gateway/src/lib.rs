//! A gRPC gateway to the file-metadata service, or to streams.
//!
//! It keeps nothing that an answer depends on. Sessions live in the replicas, so a caller may
//! repeat a write through any gateway, and a gateway may be killed at any moment.

mod anchors;
mod budget;
mod callers;
mod cluster_id;
mod convert;
mod door;
mod feed;
mod followers;
mod http2;
mod in_process;
mod inbox;
mod memory;
mod metrics;
mod refusal;
mod request;
mod server;
mod service;
mod shared;
mod streams;
mod writes;

pub use self::anchors::ANCHOR_HEADER;
pub use self::cluster_id::{CLUSTER_HEADER, LOG_HEADER};
pub use self::in_process::{Handlers, handlers};
pub use self::refusal::ERROR_TRAILER;
pub use self::server::{Gateway, GatewayError, Options};

/// The messages, clients and servers of the files in `proto/gridlog/v1`.
pub mod pb {
    tonic::include_proto!("gridlog.v1");

    pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}
