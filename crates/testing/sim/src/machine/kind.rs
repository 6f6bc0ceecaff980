//! A state machine's type as a value, so that the rest of the simulator need not be generic.

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use gridlog_backup::{Error, Replay};
use gridlog_protocol::{MachineId, StateMachine};
use gridlog_replica::{Inline, Recipients, Setup};
use gridlog_storage::MemFs;

use crate::node::AnyInline;

#[derive(Clone, Copy)]
pub struct MachineKind {
    pub id: MachineId,
    pub executor: fn(MemFs, Setup) -> Box<dyn AnyInline>,
    pub restore: fn(Replay<'_>, Recipients<MemFs>) -> Restoring<'_>,
}

type Restoring<'a> = LocalBoxFuture<'a, Result<(), Error>>;

impl MachineKind {
    pub fn of<S: StateMachine>() -> MachineKind {
        MachineKind {
            id: MachineId::of::<S>(),
            executor: |folder, setup| Box::new(Inline::<S, _>::new(folder, setup)),
            restore: |replay, recipients| {
                async move { replay.onto::<S, _>(recipients, &MemFs::new()).await.map(drop) }
                    .boxed_local()
            },
        }
    }
}
