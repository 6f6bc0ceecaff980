//! The metadata service, in its own types.

use std::borrow::Borrow;
use std::time::Duration;

use gridlog_metadata::api::{
    self, Answer, Attributes, Collection, DeadPage, Details, EndedLeases, Entry, Fields, FullEntry,
    Guard, Kind, Op, Quota, Receipt, Redirect, Reply, Scan, ScanPage, StepAnswer, StepError,
    TrashPage, Txn,
};
use gridlog_protocol::wire::frontend::NO_FLOOR;
use gridlog_protocol::{MachineId, MachineMismatch, PartitionId, Route, Seq, Time, codec};

use crate::routing::{self, CallerNumber, Limits, Operation, RouteCache, Step};
use crate::{Call, Client, Failure, Identity};
use gridlog_log_client::{instant_of, now};

/// Room for most commands, and then for their results.
const USUAL_BYTES: usize = 192;

/// Volumes, directories, files, leases and quotas.
///
/// [`execute`](Self::execute) takes any operation. The other methods are its common cases.
/// Each finds the partitions that own its paths, and the client's timeout covers all its steps.
#[derive(Clone, Debug)]
pub struct Namespace {
    client: Client,
    routes: RouteCache,
    limits: Limits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Error {
    /// The operation ran, and changed nothing.
    #[error(transparent)]
    Rejected(#[from] api::Error),
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error(
        "the answer does not fit the operation; check that no other write had its identity, \
         and the cluster's `machine` and release"
    )]
    Unreadable,
    /// A split, a transfer or a survey does not fit the volume's layout, and changed nothing. No
    /// other operation fails in this way.
    #[error("the volume's layout does not allow that ({})", <&str>::from(.0))]
    Layout(Redirect),
    /// Nothing was sent.
    #[error("the cluster {0}")]
    OtherMachine(#[from] MachineMismatch),
}

/// What may differ from one operation to the next, for a caller that serves many others.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub timeout: Duration,
    /// See [`Client::impatient`].
    pub is_impatient: bool,
    pub number: Option<CallerNumber>,
}

/// Why a transaction failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum TxnError {
    /// It was refused at one of its steps, and changed nothing.
    #[error(transparent)]
    Step(#[from] StepError),
    #[error(transparent)]
    Whole(#[from] Error),
}

impl Error {
    /// What scripts and gateways call it, such as `not_found`.
    pub fn name(self) -> &'static str {
        match self {
            Error::Rejected(rejected) => rejected.into(),
            Error::Failed(failure) => failure.into(),
            Error::Unreadable => Failure::Unknown.into(),
            Error::Layout(_) | Error::OtherMachine(_) => Failure::Invalid.into(),
        }
    }

    /// Whether it is certain that the operation had no effect and never will.
    pub fn is_definite(self) -> bool {
        match self {
            Error::Rejected(_) | Error::Layout(_) | Error::OtherMachine(_) => true,
            Error::Failed(failure) => failure.is_definite(),
            Error::Unreadable => false,
        }
    }
}

impl From<Client> for Namespace {
    fn from(client: Client) -> Namespace {
        let routes = client.routes::<RouteCache>().cloned().unwrap_or_default();
        Namespace { client, routes, limits: Limits::default() }
    }
}

/// Executes an operation, and takes apart the one kind of answer that it can have.
macro_rules! expect {
    ($namespace:expr, $op:expr, $answer:pat => $value:expr) => {
        match $namespace.execute($op).await? {
            $answer => Ok($value),
            _ => Err(Error::Unreadable),
        }
    };
}

impl Namespace {
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// See [`Client::settle`].
    pub async fn settle(&self) -> Result<(), Error> {
        Ok(self.client.settle().await?)
    }

    /// The routes that it shares with the other clients of its [`Cluster`](crate::Cluster).
    pub fn routes(&self) -> &RouteCache {
        &self.routes
    }

    /// Lowers the limits that its commands carry, which is for tests.
    pub fn with_limits(self, limits: Limits) -> Namespace {
        Namespace { limits, ..self }
    }

    pub fn execute(&self, op: Op<'_>) -> impl Future<Output = Result<Answer, Error>> {
        self.execute_as(None, op)
    }

    /// With an identity, a write runs at most once however many processes repeat it. A repeat gets
    /// the first answer.
    pub fn execute_as(
        &self,
        identity: Option<Identity>,
        op: Op<'_>,
    ) -> impl Future<Output = Result<Answer, Error>> {
        // Not `async`, which would keep a second copy of the operation in every caller's future.
        self.execute_above(NO_FLOOR, identity, op)
    }

    /// As [`execute_as`](Self::execute_as), and lets the session's writes below `floor` be forgotten.
    /// Without a floor, each volume keeps its own newest answers for as long as the session lives.
    pub fn execute_above(
        &self,
        floor: Seq,
        identity: Option<Identity>,
        op: Op<'_>,
    ) -> impl Future<Output = Result<Answer, Error>> {
        let number = identity.map(|identity| CallerNumber { identity, floor });
        self.execute_on(Terms { timeout: self.client.timeout(), is_impatient: false, number }, op)
    }

    /// The general form of [`execute`](Self::execute). It saves making a client for each operation.
    pub fn execute_on<'a>(
        &self,
        terms: Terms,
        op: impl Borrow<Op<'a>>,
    ) -> impl Future<Output = Result<Answer, Error>> {
        self.execute_locating(terms, op, None)
    }

    /// The same. A write that has to search for its leased file puts that file's path in `found_at`.
    #[allow(clippy::manual_async_fn, reason = "its future would hold the operation twice")]
    pub fn execute_locating<'a>(
        &self,
        terms: Terms,
        op: impl Borrow<Op<'a>>,
        found_at: Option<&mut String>,
    ) -> impl Future<Output = Result<Answer, Error>> {
        async move {
            if let Some(machine) = self.client.machine() {
                machine.must_be(MachineId::of::<gridlog_metadata::Namespace>())?;
            }
            let (op, deadline) = (op.borrow(), now() + terms.timeout);
            let result = match self.sole_partition(*op, terms.number) {
                Some(partition) => match self.attempt(*op, &terms, partition, deadline).await {
                    Ok(result) if routing::is_outcome(&result) => result,
                    other => self.follow(other, *op, &terms, partition, deadline, found_at).await?,
                },
                None => {
                    self.run(self.operation(*op, terms.number, deadline), &terms, found_at).await?
                }
            };
            match api::decode_reply(&result) {
                Ok(Reply::Ok(answer)) => Ok(answer),
                Ok(Reply::Err(error)) => Err(error.into()),
                Ok(Reply::Redirect(why)) => Err(Error::Layout(why)),
                _ => Err(Error::Unreadable),
            }
        }
    }

    /// Where the first attempt goes, if that is all there is to sending it.
    fn sole_partition(&self, op: Op<'_>, number: Option<CallerNumber>) -> Option<PartitionId> {
        let owner = routing::first_route(self.routes(), op)?;
        let anchor =
            |it| routing::anchor_of(op, it).unwrap_or_else(|| api::partition_of(op.path()));
        (self.limits == Limits::default() && number.is_none_or(|it| anchor(it) == owner))
            .then_some(owner)
    }

    /// Most operations need only this, which costs far less than an [`Operation`].
    fn attempt(
        &self,
        op: Op<'_>,
        terms: &Terms,
        partition: PartitionId,
        deadline: Time,
    ) -> impl Future<Output = Result<Vec<u8>, Failure>> {
        let (mut command, route) = (Vec::with_capacity(USUAL_BYTES), Route::One(partition));
        codec::append(&op, &mut command);
        let is_anchored = terms.number.is_some() && !op.is_read();
        api::Options { is_anchored, ..Default::default() }.for_op(&op).append_to(&mut command);
        let call = match terms.number {
            _ if op.is_read() => Call::Read { partition, query: &[] },
            None => Call::Write { route, width: 1, command: &[] },
            Some(CallerNumber { identity, floor }) => {
                Call::WriteAs { identity, floor, route, width: 1, command: &[] }
            }
        };
        let is_tentative = self.client.retries_refusals() && op.route().first() != partition;
        self.client.send(call, command, instant_of(deadline), is_tentative, terms.is_impatient)
    }

    fn operation(&self, op: Op<'_>, number: Option<CallerNumber>, deadline: Time) -> Operation {
        Operation::new(op, number, self.limits, deadline)
            .within(self.client.granted())
            .rerouting(self.client.retries_refusals())
    }

    /// Goes on with an operation whose first attempt, at `partition`, was redirected or failed.
    fn follow(
        &self,
        outcome: Result<Vec<u8>, Failure>,
        op: Op<'_>,
        terms: &Terms,
        partition: PartitionId,
        deadline: Time,
        found_at: Option<&mut String>,
    ) -> impl Future<Output = Result<Vec<u8>, Failure>> {
        let mut operation =
            self.operation(op, terms.number, deadline).sent_on(Route::One(partition));
        operation.on_outcome(self.routes(), outcome);
        self.run(operation, terms, found_at)
    }

    /// It is boxed, so that it does not make every operation's future large.
    fn run(
        &self,
        operation: Operation,
        terms: &Terms,
        found_at: Option<&mut String>,
    ) -> impl Future<Output = Result<Vec<u8>, Failure>> {
        Box::pin(self.take_steps(operation, terms.is_impatient, found_at))
    }

    async fn take_steps(
        &self,
        mut operation: Operation,
        is_impatient: bool,
        found_at: Option<&mut String>,
    ) -> Result<Vec<u8>, Failure> {
        let client = if is_impatient { &self.client.clone().impatient() } else { &self.client };
        let deadline = operation.deadline();
        loop {
            let now = now();
            let step = operation.next(self.routes(), now);
            let is_tentative = matches!(step, Step::Try(_));
            match step {
                Step::Send(call) | Step::Try(call) => {
                    let outcome = client.call_within(call, deadline.since(now), is_tentative).await;
                    operation.on_outcome(self.routes(), outcome);
                }
                Step::Pause(until) => tokio::time::sleep(until.since(now)).await,
                Step::Done(outcome) => {
                    if let Some((found_at, path)) = found_at.zip(operation.found_at()) {
                        *found_at = path;
                    }
                    return outcome;
                }
            }
        }
    }

    /// Makes a directory, or at the top level a volume. Returns its ID.
    pub async fn mkdir(&self, path: &str) -> Result<u64, Error> {
        expect!(self, Op::Mkdir { path, mode: None, owner: None }, Answer::Created { id } => id)
    }

    /// Makes a file. Returns its ID.
    pub async fn create(&self, path: &str, size: u64) -> Result<u64, Error> {
        let op = Op::Create { path, size: Some(size), mode: None, owner: None };
        expect!(self, op, Answer::Created { id } => id)
    }

    /// Makes an entry with any attributes, data and extended attributes. Returns its ID, which is
    /// also its first version.
    pub async fn make(&self, path: &str, kind: Kind, fields: Fields<'_>) -> Result<u64, Error> {
        expect!(self, Op::Make { path, kind, fields }, Answer::Made { id } => id)
    }

    /// Makes a symbolic link. Returns its ID.
    pub async fn symlink(&self, path: &str, target: &str) -> Result<u64, Error> {
        let fields = Fields { data: Some(target.as_bytes()), ..Fields::default() };
        self.make(path, Kind::Symlink, fields).await
    }

    /// Sets the fields that are given. Returns the new version.
    pub async fn update(&self, path: &str, fields: Fields<'_>, guard: Guard) -> Result<u64, Error> {
        expect!(self, Op::Update { path, fields, guard }, Answer::Changed { version } => version)
    }

    /// As [`stat`](Self::stat), with the data and the extended attributes.
    pub async fn stat_full(&self, path: &str) -> Result<(Attributes, Details), Error> {
        expect!(self, Op::StatFull { path }, Answer::FullStat(attributes, details) => (attributes, *details))
    }

    /// As [`list`](Self::list), with each entry's data and extended attributes.
    pub async fn list_full(
        &self,
        path: &str,
        after: Option<&str>,
    ) -> Result<(Vec<FullEntry>, bool), Error> {
        let op = Op::ListFull { path, after, limit: None };
        expect!(self, op, Answer::FullPage { entries, more } => (entries, more))
    }

    pub async fn stat(&self, path: &str) -> Result<Attributes, Error> {
        expect!(self, Op::Stat { path }, Answer::Stat(attributes) => attributes)
    }

    /// One page of a directory, in byte order, and whether there is more.
    pub async fn list(&self, path: &str, after: Option<&str>) -> Result<(Vec<Entry>, bool), Error> {
        let op = Op::List { path, after, limit: Some(api::MAX_PAGE_ENTRIES) };
        expect!(self, op, Answer::Page { entries, more } => (entries, more))
    }

    /// One page of all that is below a directory, at any depth. Each page is of its own moment, so
    /// a scan can miss a file that is renamed meanwhile. Never erase anything because it is not listed.
    ///
    /// ```no_run
    /// # use gridlog_client::{Error, Namespace, api::Scan};
    /// # async fn example(files: Namespace) -> Result<(), Error> {
    /// let mut next = Some(String::new());
    /// while let Some(start) = &next {
    ///     let page = files.scan(Scan { path: "/acme", start, prefix: "logs/", limit: None }).await?;
    ///     page.entries.iter().for_each(|entry| println!("/acme/{}", entry.name));
    ///     next = page.next;
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn scan(&self, scan: Scan<'_>) -> Result<ScanPage<Entry>, Error> {
        expect!(self, Op::Scan { scan, is_full: false }, Answer::Scanned(page) => page)
    }

    /// As [`scan`](Self::scan), with each entry's data and extended attributes.
    pub async fn scan_full(&self, scan: Scan<'_>) -> Result<ScanPage<FullEntry>, Error> {
        expect!(self, Op::Scan { scan, is_full: true }, Answer::FullScanned(page) => page)
    }

    /// Fails if `to` exists.
    pub async fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        let op = Op::Rename { from, to, replace: false, token: None, to_token: None };
        self.execute(op).await.map(drop)
    }

    /// Deletes a file or an empty directory.
    pub async fn delete(&self, path: &str) -> Result<(), Error> {
        self.execute(Op::Delete { path, if_version: None, token: None }).await.map(drop)
    }

    /// As `mkdir -p`, at one position. It may make the volume. Returns the directory's ID.
    pub async fn mkdir_all(&self, path: &str) -> Result<u64, Error> {
        expect!(self, Op::MakeAll { path, fields: Fields::default() }, Answer::MadeAll { id, .. } => id)
    }

    /// Deletes an entry with all that is below it, at a cost that does not grow with that.
    pub async fn delete_all(&self, path: &str) -> Result<(), Error> {
        self.execute(Op::RemoveAll { path, guard: Guard::default(), is_permanent: false })
            .await
            .map(drop)
    }

    /// The same, and ends these leases below it. [`delete_all`](Self::delete_all) is refused while any lives.
    pub async fn delete_all_ending(
        &self,
        path: &str,
        leases: EndedLeases<'_>,
    ) -> Result<(), Error> {
        let delete = Op::RemoveAll { path, guard: Guard::default(), is_permanent: false };
        self.execute(delete.ending_leases(leases)).await.map(drop)
    }

    /// Swaps two entries, which may be directories.
    pub async fn exchange(&self, from: &str, to: &str) -> Result<(), Error> {
        let (guard, to_guard) = Default::default();
        self.execute(Op::Exchange { from, to, guard, to_guard }).await.map(drop)
    }

    /// Carries out all the steps at one position, or none. Returns the answer to each.
    pub async fn txn(&self, txn: &Txn) -> Result<Vec<StepAnswer>, TxnError> {
        Ok(expect!(self, txn.op(), Answer::Txn(outcome) => outcome)??)
    }

    /// Makes a volume keep what is deleted or replaced for so many seconds. 0 empties its trash.
    pub async fn trash_set(&self, volume: &str, keep_s: u64) -> Result<(), Error> {
        self.execute(Op::TrashSet { path: volume, keep_s }).await.map(drop)
    }

    /// One page of a volume's trash, from the ID after `after`.
    pub async fn trash_list(&self, volume: &str, after: Option<u64>) -> Result<TrashPage, Error> {
        expect!(self, Op::TrashList { path: volume, after, limit: None }, Answer::Trash(page) => page)
    }

    /// Brings an entry back from the trash to a free path in its volume, with all that was below it.
    pub async fn undelete(&self, id: u64, to: &str) -> Result<(), Error> {
        self.execute(Op::Undelete { to, id }).await.map(drop)
    }

    /// Makes a volume report its dead files. `None` stops that, once all have been collected.
    /// [`Op::CollectAbandon`] stops it at once.
    pub async fn collect_set(
        &self,
        volume: &str,
        collection: Option<Collection>,
    ) -> Result<(), Error> {
        self.execute(Op::CollectSet { path: volume, collection }).await.map(drop)
    }

    /// One page of the files that have been dead for `min_age_s`. An empty page ends the listing.
    ///
    /// ```no_run
    /// # async fn example(files: gridlog_client::Namespace) -> Result<(), gridlog_client::Error> {
    /// let mut page = files.collect_list("/acme", None, 3600).await?;
    /// while let Some(receipt) = page.receipt {
    ///     page.entries.iter().for_each(|dead| println!("erase the contents of {}", dead.id));
    ///     files.collect_forget("/acme", receipt).await?;
    ///     page = files.collect_list("/acme", Some(receipt), 3600).await?;
    /// }
    /// # Ok(()) }
    /// ```
    pub async fn collect_list(
        &self,
        volume: &str,
        after: Option<Receipt>,
        min_age_s: u64,
    ) -> Result<DeadPage, Error> {
        let op = Op::CollectList { path: volume, after, min_age_s, limit: None };
        expect!(self, op, Answer::Dead(page) => page)
    }

    /// Forgets the dead files of one page, whose contents have been erased. Returns whether it did:
    /// if a part of the page has gone, the rest is listed again. Log format 5 does not say, and gives `None`.
    pub async fn collect_forget(
        &self,
        volume: &str,
        receipt: Receipt,
    ) -> Result<Option<bool>, Error> {
        match self.execute(Op::CollectForget { path: volume, receipt }).await? {
            Answer::Forgotten(is_forgotten) => Ok(Some(is_forgotten)),
            Answer::Done => Ok(None),
            _ => Err(Error::Unreadable),
        }
    }

    /// Returns the fencing token. Count `ttl` from before this call.
    pub async fn lease_acquire(&self, path: &str, ttl: Duration) -> Result<u64, Error> {
        // Rounded up, so that the lease is never shorter than its holder counts on.
        let ttl_ms = ttl.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX);
        expect!(self, Op::LeaseAcquire { path, ttl_ms }, Answer::Leased { token } => token)
    }

    /// Renews a lease for as long as last time. A lease moves with its file, so after a rename give
    /// the new path, here and to release it. It ends if its file is deleted or replaced.
    pub async fn lease_renew(&self, path: &str, token: u64) -> Result<(), Error> {
        self.execute(Op::LeaseRenew { path, token, ttl_ms: None }).await.map(drop)
    }

    pub async fn lease_release(&self, path: &str, token: u64) -> Result<(), Error> {
        self.execute(Op::LeaseRelease { path, token }).await.map(drop)
    }

    /// With no limits, removes the quota.
    pub async fn quota_set(
        &self,
        path: &str,
        names: Option<u64>,
        bytes: Option<u64>,
    ) -> Result<(), Error> {
        self.execute(Op::QuotaSet { path, names, bytes }).await.map(drop)
    }

    pub async fn quota_get(&self, path: &str) -> Result<Quota, Error> {
        expect!(self, Op::QuotaGet { path }, Answer::Quota(quota) => quota)
    }
}
