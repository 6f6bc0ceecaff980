//! Runs the real rollback against the real state machine, with a hook before each of its requests.

mod histories;
mod scripts;
mod tenant;
mod volume;

use std::cell::RefCell;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use gridlog_client::{Error, Failure};
use gridlog_metadata::api::{Answer, Op};
use indicatif::ProgressBar;

use self::volume::Volume;
use super::plan::Plan;
use super::report::{Changes, problems};
use super::run::Run;
use super::send::Files;

/// If it gives a failure, the request is not carried out, and the rollback gets that.
type Hook<'a> = &'a mut dyn FnMut(&mut Volume, Op<'_>) -> Option<Failure>;

struct Hooked<'a>(RefCell<(&'a mut Volume, Hook<'a>)>);

impl Files for Hooked<'_> {
    async fn execute(&self, op: Op<'_>) -> Result<Answer, Error> {
        let (volume, hook) = &mut *self.0.borrow_mut();
        match hook(volume, op) {
            Some(failure) => Err(failure.into()),
            None => Ok(volume.run(op)?),
        }
    }

    fn explain(&self, error: Error, _: &str) -> anyhow::Error {
        error.into()
    }
}

/// What a rollback that came to its end has said. It exits with 0 if there are no problems.
#[derive(Debug)]
struct Said {
    changes: Vec<String>,
    problems: Vec<String>,
}

/// A rollback of `top`, to a backup.
struct Rollback<'a> {
    top: &'a str,
    backup: &'a Volume,
}

impl Rollback<'_> {
    fn run(&self, volume: &mut Volume) -> Said {
        self.run_with(volume, false, &mut |_, _| None).unwrap()
    }

    fn run_with(&self, volume: &mut Volume, is_dry: bool, hook: Hook<'_>) -> anyhow::Result<Said> {
        let (top, mut out) = (self.top, Vec::new());
        let is_new = &|id| id >= self.backup.at.position.0;
        let plan = Plan::new(top, self.backup.clone().backup(top), is_new, false);
        let (changes, progress) = (Changes::listed_in(Some(&mut out)), ProgressBar::hidden());
        let files = &Hooked(RefCell::new((volume, hook)));
        let mut run = Run { files, top, plan, is_dry, changes, progress, successes: 0 };

        poll_to_its_end(run.finish())?;
        let problems = problems(&run.plan);
        let changes = String::from_utf8(out)?.lines().map(String::from).collect();
        Ok(Said { changes, problems })
    }
}

/// Every request is answered at once, so a rollback waits for nothing, and one can run inside another's hook.
fn poll_to_its_end<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return output;
        }
    }
}
