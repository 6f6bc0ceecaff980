//! How a state machine says that memory which it has just used has gone bad.
//!
//! An [audit](crate::StateMachine::audit) finds such memory only later. A machine that checks its
//! contents as it uses them calls [`report`], and carries on. The replica then sends nothing that came
//! from that call or from a later one, and loads its disk.
//!
//! The report belongs to the calling thread. So any method can make one, from any depth, though
//! none can return an error and several threads may be reading the same partition.

use std::cell::Cell;

thread_local! {
    static FAULT: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Call it only for what no command can cause, or else every replica reloads for ever.
#[cold]
pub fn report(fault: &'static str) {
    FAULT.set(Some(fault));
}

/// What this thread has reported since it last asked. It is for whoever runs the state machine.
pub fn take() -> Option<&'static str> {
    FAULT.take()
}
