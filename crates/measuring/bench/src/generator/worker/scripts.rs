//! Carries out what a workload's scripts ask for: requests, and clients that come and go.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use gridlog_client::{Cluster, Options};
use tokio::task::{JoinHandle, JoinSet};

use super::sender::{Sender, Service};
use super::{Connection, ThreadState, Worker};
use crate::traffic::{Action, Nanos, Traffic, Via};

/// A thread has at most this many short-lived clients open or closing, so that a stalled cluster
/// cannot use up the limit on open files. The requests of any more count as refused.
const MAX_SHORT_LIVED_CLIENTS: usize = 128;

/// The connections and sessions that scripts have opened for themselves.
pub struct ShortLivedClients {
    service: Service,
    cluster: Cluster,
    options: Options,
    /// Each with the task that drives it.
    open: HashMap<u64, (Rc<Connection>, JoinHandle<()>)>,
    closing: JoinSet<()>,
}

impl ShortLivedClients {
    pub fn new(service: Service, cluster: Cluster, options: Options) -> ShortLivedClients {
        ShortLivedClients {
            service,
            cluster,
            options,
            open: HashMap::new(),
            closing: JoinSet::new(),
        }
    }

    /// The library connects, and opens the session, when the first request needs it.
    fn get_or_open<T: Traffic + 'static>(
        &mut self,
        id: u64,
        state: &Rc<RefCell<ThreadState<T>>>,
    ) -> Option<Rc<Connection>> {
        while self.closing.try_join_next().is_some() {}
        if !self.open.contains_key(&id) {
            if self.open.len() + self.closing.len() >= MAX_SHORT_LIVED_CLIENTS {
                return None;
            }
            let pipeline = Sender::new(self.service, &self.cluster, self.options.clone());
            let connection = Connection::new(pipeline);
            let task = tokio::task::spawn_local(connection.clone().drive(state.clone()));
            self.open.insert(id, (connection, task));
        }
        Some(self.open[&id].0.clone())
    }

    /// The client must have no request outstanding.
    fn close(&mut self, id: u64) {
        let Some((connection, task)) = self.open.remove(&id) else { return };
        self.closing.spawn_local(async move {
            task.abort();
            let _ = task.await;
            let connection = Rc::into_inner(connection).expect("its task has ended");
            connection.pipeline.into_inner().close().await;
        });
    }

    pub async fn finish_closing(&mut self) {
        while self.closing.join_next().await.is_some() {}
    }
}

impl<T: Traffic + 'static> Worker<T> {
    /// Carries out the scripts' actions, until there are none or every connection is full.
    ///
    /// This comes before new arrivals in a turn, and those need room too. So a cluster that falls
    /// behind stops new scripts from starting, which bounds their number.
    pub(super) fn act_for_scripts(&mut self, now: Nanos) {
        if !self.state.borrow().traffic.has_scripts() {
            return;
        }
        let (state, packet) = (self.state.clone(), self.plan.workload.clients.requests_per_packet);
        let (mut state, mut sent) = (state.borrow_mut(), 0);
        while let Some(with_room) = self.connection_with_room()
            && let Some(action) = state.traffic.next_action(now)
        {
            match action {
                Action::Send { due, via, request, command } => {
                    match self.connection_for(via, with_room) {
                        Some(connection) => {
                            let pipeline = &mut connection.pipeline.borrow_mut();
                            state.submit(request, due, now, &command, pipeline);
                            connection.wake();
                        }
                        None => state.refuse(request, due, now),
                    }
                    sent += 1;
                    if sent % packet == 0 {
                        self.turn = (self.turn + 1) % self.connections.len();
                    }
                }
                Action::CloseClient(id) => self.short_lived.close(id),
                Action::Record { name, began, ended } => {
                    let (began, ended) = (state.offset(began), ended.map(|at| state.offset(at)));
                    state.tally.on_timed(name, began, ended);
                }
                Action::Report(wrong) => state.tally.on_wrong(wrong),
            }
        }
        state.outstanding.close();
    }

    /// Advances the turn to the first connection that can take a request, if there is one.
    fn connection_with_room(&mut self) -> Option<usize> {
        let count = self.connections.len();
        let mut candidates = (self.turn..self.turn + count).map(|number| number % count);
        self.turn = candidates.find(|&number| self.has_room(number))?;
        Some(self.turn)
    }

    fn has_room(&self, connection: usize) -> bool {
        self.connections[connection].pipeline.borrow().has_room()
    }

    fn connection_for(&mut self, via: Via, with_room: usize) -> Option<Rc<Connection>> {
        let number = match via {
            Via::NewClient(id) => return self.short_lived.get_or_open(id, &self.state),
            Via::Numbered(number) => number as usize % self.connections.len(),
            Via::Any => with_room,
        };
        Some(self.connections[if self.has_room(number) { number } else { with_room }].clone())
    }
}
