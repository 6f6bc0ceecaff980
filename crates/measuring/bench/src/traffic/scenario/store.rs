//! What a storage provider adds to the mix: guarded transactions, and a collector of dead files.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::rc::Rc;

use gridlog_metadata::api::{
    Answer, Collection, DeadPage, Error, Fields, Guard, Kind, Op, StepAnswer, Txn, volume_of,
};

use super::client::{Client, Stop, require, unexpected, wrong};
use super::{Scenario, Script, ThreadInfo};
use crate::namespace::Model;
use crate::traffic::{MILLISECOND, Nanos};

/// All threads together collect in one volume about this often.
const COLLECTION_PERIOD: Nanos = 250 * MILLISECOND;

pub struct Store {
    layout: Vec<u8>,
    own_period: f64,
    /// Unknown until the first script, and never while a collection is under way.
    next_collection: Cell<Option<Nanos>>,
    /// The files that this thread's transactions have made, and have not begun to delete.
    alive: RefCell<HashSet<u64>>,
}

impl Scenario for Store {
    fn requests_per_script(&self) -> f64 {
        3.0
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        Box::pin(async move {
            let outcome = match self.next_collection.get() {
                Some(due) if client.now() < due => return self.commit_job(&client).await,
                Some(_) => {
                    self.next_collection.set(Some(Nanos::MAX));
                    client.timed("dead files collected", self.collect(&client)).await
                }
                None => Ok(()),
            };
            // A random wait keeps threads from listing the same files at once.
            let wait = 2.0 * self.own_period * client.choose().fraction();
            self.next_collection.set(Some(client.now() + wait as Nanos));
            outcome
        })
    }
}

async fn commit(client: &Client, steps: [Op<'_>; 2]) -> Result<Vec<StepAnswer>, Stop> {
    let txn = Txn::from_iter(steps);
    match client.call(txn.op()).await? {
        Ok(Answer::Txn(Ok(answers))) => Ok(answers),
        Ok(Answer::Txn(Err(step))) if step.error == Error::NoSpace => Err(Stop::GaveUp),
        outcome => Err(unexpected(txn.op(), &outcome)),
    }
}

impl Store {
    pub fn new(model: &Model, thread: ThreadInfo) -> Store {
        let (next_collection, alive) = Default::default();
        let own_period = COLLECTION_PERIOD as f64 / thread.fraction;
        Store { layout: model.layout(0).into(), own_period, next_collection, alive }
    }

    /// Makes a file and a lock, renames the file if the lock is unchanged, and deletes both.
    async fn commit_job(&self, client: &Client) -> Result<(), Stop> {
        let [lock, from, to] = &{
            let mut choose = client.choose();
            let folder = choose.popular_folder();
            let moves = choose.fraction() < choose.workload().renames.across_directories;
            let target = if moves { choose.other_folder(folder) } else { folder };
            [folder, folder, target].map(|it| choose.fresh_path_in(it))
        };
        let fields = Fields {
            size: Some(client.choose().size()),
            data: Some(&self.layout),
            ..Fields::default()
        };
        let made =
            commit(client, [lock, from].map(|path| Op::Make { path, kind: Kind::File, fields }))
                .await?;
        let [StepAnswer::Made { id: lock_id }, StepAnswer::Made { id }] = made[..] else {
            return Err(wrong(from, "two files were made", &made));
        };
        let [unchanged, guard] =
            [lock_id, id].map(|it| Guard { if_version: Some(it), ..Guard::default() });
        let check = Op::Check { path: lock, guard: unchanged, is_absent: false };
        let rename = Op::Move { from, to, replace: true, guard, to_guard: Guard::default() };
        self.alive.borrow_mut().insert(id);
        let renamed = commit(client, [check, rename]).await;
        self.alive.borrow_mut().remove(&id);
        renamed?;
        commit(
            client,
            [Op::Remove { path: lock, guard: unchanged }, Op::Remove { path: to, guard }],
        )
        .await
        .map(drop)
    }

    async fn collect(&self, client: &Client) -> Result<(), Stop> {
        let (path, mut after) =
            (&format!("/{}", volume_of(&client.choose().popular_file().0)), None);
        loop {
            let list = Op::CollectList { path, after, min_age_s: 0, limit: None };
            let (entries, receipt) = match client.call(list).await? {
                Ok(Answer::Dead(DeadPage { entries, receipt: Some(receipt) })) => {
                    (entries, receipt)
                }
                Ok(Answer::Dead(_)) => return Ok(()),
                Err(Error::Invalid) => {
                    return client
                        .write(Op::CollectSet { path, collection: Some(Collection::Files) })
                        .await;
                }
                outcome => return Err(unexpected(list, &outcome)),
            };
            let living = entries.iter().find(|it| self.alive.borrow().contains(&it.id));
            require(living.is_none(), path, "a file that lives is called dead", &living)?;
            client.write(Op::CollectForget { path, receipt }).await?;
            after = Some(receipt);
        }
    }
}
