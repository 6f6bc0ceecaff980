//! Many namespace operations in flight from one task.

use std::future::poll_fn;
use std::task::{Context, Poll};

use gridlog_metadata::api::Op;
use gridlog_protocol::Route;

use crate::routing::Router;
use crate::{Cluster, Failure, Full, Identity, Options, Pipeline, Token};

/// A [`Pipeline`] that routes each operation and follows its redirects, as a
/// [`Namespace`](crate::Namespace) does. Submit some, then [`drive`](Self::drive).
///
/// An operation that is not redirected costs no allocation. Its result is an encoded
/// [`Outcome`](crate::api::Outcome). Tokens must not exceed [`MAX_TOKEN`](crate::routing::MAX_TOKEN).
pub struct NamespacePipeline {
    pipeline: Pipeline,
    router: Router,
}

impl NamespacePipeline {
    /// It must be made inside a tokio runtime.
    pub fn new(cluster: &Cluster, options: Options) -> NamespacePipeline {
        let mut pipeline = cluster.pipeline(options);
        let mut router = Router::new(cluster.routes().clone(), &mut pipeline);
        router.cluster = Some(cluster.clone().into());
        NamespacePipeline { pipeline, router }
    }

    #[inline]
    pub fn submit(&mut self, op: Op<'_>, token: Token) -> Result<(), Full> {
        self.router.submit(&mut self.pipeline, op, token)
    }

    /// See [`Router::submit_encoded`].
    #[inline]
    pub fn submit_encoded(
        &mut self,
        route: Route,
        is_read: bool,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.router.submit_encoded(&mut self.pipeline, route, is_read, command, token)
    }

    /// See [`Router::submit_encoded_once_as`].
    #[inline]
    pub fn submit_encoded_once_as(
        &mut self,
        identity: Identity,
        route: Route,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.router.submit_encoded_once_as(&mut self.pipeline, identity, route, command, token)
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.router.has_room(&self.pipeline)
    }

    /// See [`Pipeline::prefetch`].
    #[inline]
    pub fn prefetch(&self) {
        self.pipeline.prefetch();
    }

    /// See [`Pipeline::prefetch_for_answers`].
    #[inline]
    pub fn prefetch_for_answers(&self) {
        self.pipeline.prefetch_for_answers();
    }

    pub fn in_flight(&self) -> usize {
        self.router.in_flight(&self.pipeline)
    }

    /// See [`Pipeline::drive`].
    pub async fn drive(&mut self, mut on_done: impl FnMut(Token, Result<&[u8], Failure>)) {
        poll_fn(|cx| self.poll_drive(cx, &mut on_done)).await;
    }

    /// See [`Pipeline::poll_drive`].
    pub fn poll_drive(
        &mut self,
        cx: &mut Context<'_>,
        on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) -> Poll<()> {
        self.pipeline.poll_drive_with(&mut self.router, cx, on_done)
    }

    /// See [`Pipeline::prepare`].
    pub async fn prepare(&mut self) {
        self.pipeline.prepare().await;
    }

    /// See [`Pipeline::settle`].
    pub async fn settle(&mut self) -> Result<(), Failure> {
        assert_eq!(self.in_flight(), 0, "outcomes would be lost");
        self.pipeline.settle().await
    }

    /// See [`Pipeline::close`].
    pub async fn close(self) {
        self.pipeline.close().await;
    }
}
