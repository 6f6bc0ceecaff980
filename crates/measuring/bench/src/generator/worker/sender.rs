//! The client library's pipeline for the state machine that a workload is for.

use std::task::Context;

use gridlog_client::{
    Call, Cluster, Failure, Full, Identity, NamespacePipeline, Options, Pipeline, Token,
};
use gridlog_protocol::Route;

use crate::workload::Workload;

#[derive(Clone, Copy)]
pub enum Service {
    Namespace,
    KeyValue,
}

pub enum Sender {
    Namespace(NamespacePipeline),
    KeyValue(Pipeline),
}

impl Service {
    pub fn of(workload: &Workload) -> Service {
        if workload.keys.is_some() { Service::KeyValue } else { Service::Namespace }
    }
}

impl Sender {
    pub fn new(service: Service, cluster: &Cluster, options: Options) -> Sender {
        match service {
            Service::Namespace => Sender::Namespace(NamespacePipeline::new(cluster, options)),
            Service::KeyValue => Sender::KeyValue(cluster.pipeline(options)),
        }
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        match self {
            Sender::Namespace(pipeline) => pipeline.has_room(),
            Sender::KeyValue(pipeline) => pipeline.has_room(),
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        match self {
            Sender::Namespace(pipeline) => pipeline.prefetch(),
            Sender::KeyValue(pipeline) => pipeline.prefetch(),
        }
    }

    #[inline]
    pub fn prefetch_for_answers(&self) {
        match self {
            Sender::Namespace(pipeline) => pipeline.prefetch_for_answers(),
            Sender::KeyValue(pipeline) => pipeline.prefetch_for_answers(),
        }
    }

    #[inline]
    pub fn submit(
        &mut self,
        route: Route,
        is_read: bool,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        match self {
            Sender::Namespace(pipeline) => pipeline.submit_encoded(route, is_read, command, token),
            Sender::KeyValue(pipeline) if is_read => {
                pipeline.submit_read(route.first(), command, token)
            }
            Sender::KeyValue(pipeline) => pipeline.submit_write(route, 1, command, token),
        }
    }

    /// Sends a write under a session other than its own, which has no other write outstanding.
    #[inline]
    pub fn submit_as(
        &mut self,
        identity: Identity,
        route: Route,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        match self {
            Sender::Namespace(pipeline) => {
                pipeline.submit_encoded_once_as(identity, route, command, token)
            }
            Sender::KeyValue(pipeline) => {
                let call =
                    Call::WriteAs { identity, floor: identity.seq, route, width: 1, command };
                pipeline.submit(call, token)
            }
        }
    }

    /// The task is woken when there is more to do.
    pub fn drive(
        &mut self,
        cx: &mut Context<'_>,
        on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) {
        let _ = match self {
            Sender::Namespace(pipeline) => pipeline.poll_drive(cx, on_done),
            Sender::KeyValue(pipeline) => pipeline.poll_drive(cx, on_done),
        };
    }

    pub async fn prepare(&mut self) {
        match self {
            Sender::Namespace(pipeline) => pipeline.prepare().await,
            Sender::KeyValue(pipeline) => pipeline.prepare().await,
        }
    }

    pub async fn close(self) {
        match self {
            Sender::Namespace(pipeline) => pipeline.close().await,
            Sender::KeyValue(pipeline) => pipeline.close().await,
        }
    }
}
