//! Tells a pipeline whether any of its sockets, or its timer, has woken its task.
//!
//! A task is polled once for each request and once for each answer. Asking tokio about every socket and
//! the timer both times is a lock and a cache miss or two for each, and half of that is for nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use futures_util::task::AtomicWaker;
use gridlog_machine::cache::fetch;

pub struct News {
    shared: Arc<Shared>,
    waker: Waker,
}

struct Shared {
    has_come: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Shared {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.has_come.store(true, Ordering::Release);
        self.task.wake();
    }
}

impl News {
    /// It begins with news, since nothing has been polled yet.
    pub fn new() -> News {
        let shared = Arc::new(Shared { has_come: true.into(), task: AtomicWaker::new() });
        News { waker: shared.clone().into(), shared }
    }

    /// For polling what may bring news.
    #[inline]
    pub fn context(&self) -> Context<'_> {
        Context::from_waker(&self.waker)
    }

    /// Says whether there has been news since the last call. Any later news wakes the task of `cx`.
    #[inline]
    pub fn take(&self, cx: &Context<'_>) -> bool {
        self.shared.task.register(cx.waker());
        self.shared.has_come.swap(false, Ordering::AcqRel)
    }

    #[inline]
    pub fn prefetch(&self) {
        fetch(&*self.shared);
    }
}
