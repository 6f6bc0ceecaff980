//! A connection to one node, for one question at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::frontend::{Admin, Refusal, Request, Response};
use gridlog_protocol::{Draft, Membership, NodeId, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting, WireError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Error, PATIENCE};
use crate::core::Directory;
use crate::stream::Stream;
use crate::{ClusterWith, Routes};

const READ_BYTES: usize = 64 << 10;

/// After an error, or a question that was given up, it must be dropped.
pub(super) struct Line {
    stream: Box<dyn Stream>,
    reader: CallerReader,
    directory: Arc<Directory>,
    /// At first the greeting, which leaves with the first question.
    buffer: Vec<u8>,
}

impl Line {
    pub async fn open(
        cluster: &ClusterWith<impl Routes>,
        address: &str,
        node: Option<NodeId>,
    ) -> io::Result<Line> {
        let mut buffer = Vec::with_capacity(READ_BYTES);
        Greeting { callee: node, ..cluster.directory().greeting() }.append(&mut buffer);
        Ok(Line {
            stream: cluster.connect(address).await?,
            reader: CallerReader::default(),
            directory: cluster.directory().clone(),
            buffer,
        })
    }

    pub async fn ask(&mut self, request: &Request<'_>) -> Result<Response<'static>, Error> {
        self.send(request).await?;
        loop {
            if let Some(answer) = self.read().await? {
                return Ok(answer);
            }
        }
    }

    /// That of the node's build, once it has answered.
    pub fn draft(&self) -> Option<Draft> {
        self.reader.draft()
    }

    async fn send(&mut self, request: &Request<'_>) -> io::Result<()> {
        frame::append(&codec::encode(request), &mut self.buffer);
        self.stream.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.stream.flush().await
    }

    /// Waits for some bytes, and returns the answer if they complete it.
    async fn read(&mut self) -> Result<Option<Response<'static>>, Error> {
        if self.stream.read_buf(&mut self.buffer).await? == 0 {
            return Err(io::Error::other("the node closed the connection").into());
        }
        let mut answer = None;
        let check = |listener| self.directory.check_listener(listener);
        self.reader.feed_checked(&self.buffer, check, |frame| {
            for response in codec::decode_each(frame) {
                answer = answer.take().or(owned(response?));
            }
            Ok(())
        })?;
        self.buffer.clear();
        // The format may have risen since the handshake.
        if let (Some(Ok(Response::Membership { membership, .. })), Some(draft)) =
            (&answer, self.draft())
        {
            draft.check(membership.format).map_err(WireError::from)?;
        }
        answer.transpose()
    }
}

/// Reads a replica's checkpoint and journal, as a peer would. Drop it after an error.
pub struct ReplicaReader(Line);

impl ReplicaReader {
    /// The least that a replica should be given, since it answers from its disk.
    pub const PATIENCE: Duration = Duration::from_secs(10);

    pub async fn call(
        cluster: &ClusterWith<impl Routes>,
        membership: &Membership,
        replica: NodeId,
    ) -> Result<ReplicaReader, Error> {
        let address = &membership.nodes[&replica].address;
        cluster.resolve(address).await?;
        let opening = Line::open(cluster, address, Some(replica));
        let opened = tokio::time::timeout(PATIENCE, opening).await;
        Ok(ReplicaReader(opened.map_err(|_| Error::TimedOut)??))
    }

    /// `patience` limits a wait in which no byte comes, so a large answer may take as long as a thin
    /// link needs.
    pub async fn ask(&mut self, question: Question, patience: Duration) -> Result<Answer, Error> {
        let request = Request::Admin { tag: Tag(0), order: Admin::AskReplica(question) };
        let sent = tokio::time::timeout(patience, self.0.send(&request)).await;
        sent.map_err(|_| Error::TimedOut)??;
        loop {
            let read = tokio::time::timeout(patience, self.0.read()).await;
            match read.map_err(|_| Error::TimedOut)?? {
                Some(Response::ReplicaAnswer { answer, .. }) => return Ok(answer),
                Some(_) => return Err(Error::Unexpected),
                None => {}
            }
        }
    }
}

/// `None` for what a node may send unasked.
fn owned(response: Response<'_>) -> Option<Result<Response<'static>, Error>> {
    Some(match response {
        Response::Welcome { .. } => return None,
        Response::Membership { tag, membership } => Ok(Response::Membership { tag, membership }),
        Response::Status { tag, status } => Ok(Response::Status { tag, status }),
        Response::Audited { tag, audit } => Ok(Response::Audited { tag, audit }),
        Response::ReplicaAnswer { tag, answer } => Ok(Response::ReplicaAnswer { tag, answer }),
        Response::AuditTrail { tag, records } => Ok(Response::AuditTrail { tag, records }),
        Response::Samples { tag, samples } => Ok(Response::Samples { tag, samples }),
        Response::BackupPlaces { tag, places } => Ok(Response::BackupPlaces { tag, places }),
        Response::Done { tag, outcome } => Ok(Response::Done { tag, outcome }),
        Response::InDoubt { .. } => Err(Error::LeaderChanged),
        Response::Refused { why: Refusal::Denied, .. } => Err(Error::denied()),
        Response::Refused { why, .. } => Err(Error::Refused(format!("refused: {why:?}"))),
        Response::Result { .. } | Response::Part { .. } | Response::SessionOpened { .. } => {
            Err(Error::Unexpected)
        }
    })
}
