//! One task that drives all of a thread's lasting connections.
//!
//! With a task for each, a connection that has an answer is a chain of cache misses, and each chain
//! begins only when the last has ended. This task knows which connections come next, and prefetches
//! them. Each is still woken by its own socket, as it would be in a process of its own.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use gridlog_machine::cache::fetch_span;

use super::{Connection, ThreadState};
use crate::traffic::Traffic;

#[derive(Default)]
pub struct Driver {
    connections: RefCell<Vec<Rc<Connection>>>,
    woken: Arc<Woken>,
}

/// The numbers of the connections that have something to do.
#[derive(Default)]
struct Woken {
    numbers: Mutex<Vec<usize>>,
    task: AtomicWaker,
}

/// One connection's waker.
struct Alert {
    number: usize,
    woken: Arc<Woken>,
}

impl Wake for Alert {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.woken.numbers.lock().expect("nothing panics under it").push(self.number);
        self.woken.task.wake();
    }
}

impl Driver {
    pub(super) fn spawn<T: Traffic + 'static>(state: Rc<RefCell<ThreadState<T>>>) -> Rc<Driver> {
        let (driver, mut numbers) = (Rc::new(Driver::default()), Vec::new());
        let own = driver.clone();
        let drive = poll_fn(move |cx| {
            own.drive(cx, &mut numbers, &mut state.borrow_mut());
            Poll::<()>::Pending
        });
        // tokio would stop it after a few dozen connections.
        tokio::task::spawn_local(tokio::task::unconstrained(drive));
        driver
    }

    pub(super) fn adopt(&self, connection: Rc<Connection>) {
        let mut connections = self.connections.borrow_mut();
        let alert = Alert { number: connections.len(), woken: self.woken.clone() };
        connection.task.get_or_init(|| Waker::from(Arc::new(alert))).wake_by_ref();
        connections.push(connection);
    }

    /// `numbers` is empty, and is kept only for its allocation.
    fn drive<T: Traffic>(
        &self,
        cx: &Context<'_>,
        numbers: &mut Vec<usize>,
        state: &mut ThreadState<T>,
    ) {
        self.woken.task.register(cx.waker());
        std::mem::swap(numbers, &mut self.woken.numbers.lock().expect("nothing panics under it"));
        numbers.dedup();
        let connections = self.connections.borrow();
        for (index, &number) in numbers.iter().enumerate() {
            let later = |steps| numbers.get(index + steps).map(|&it: &usize| &connections[it]);
            later(2).inspect(|&it| fetch_span(Rc::as_ptr(it), size_of::<Connection>()));
            later(1).inspect(|it| it.pipeline.borrow().prefetch_for_answers());
            connections[number].exchange(state);
        }
        numbers.clear();
        state.has_driven = true;
    }
}
