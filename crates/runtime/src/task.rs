//! The handle of a spawned task.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures::{FutureExt, channel::oneshot};
use tokio::task::AbortHandle;

use crate::{Executor, Platform};

/// Resolves to the output of a spawned task. Dropping the handle aborts the task.
///
/// If the task's node stops first, the handle stays pending. Code that outlives the node, such as
/// a test, uses [`Task::try_join`] instead.
#[must_use = "dropping a Task aborts it; call detach to keep it running"]
#[derive(Debug)]
pub struct Task<T> {
    output: oneshot::Receiver<T>,
    /// `None` once the task is detached.
    handle: Option<TaskHandle>,
}

/// What a [`Platform`] returns for a spawned future.
#[derive(Debug)]
pub enum TaskHandle {
    Tokio(AbortHandle),
    /// Dropping it aborts the task.
    Foreground(async_task::Task<()>),
}

impl<T> Task<T> {
    pub(crate) fn spawn(
        platform: &dyn Platform,
        executor: Executor,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Self
    where
        T: Send + 'static,
    {
        let (sender, output) = oneshot::channel();
        let future = future.map(|output| drop(sender.send(output)));
        Self {
            output,
            handle: Some(platform.spawn_future(executor, Box::pin(future))),
        }
    }

    /// Lets the task run until it returns or its node stops.
    pub fn detach(mut self) {
        if let Some(TaskHandle::Foreground(task)) = self.handle.take() {
            task.detach();
        }
    }

    pub fn is_finished(&self) -> bool {
        self.handle.as_ref().is_some_and(|handle| match handle {
            TaskHandle::Tokio(handle) => handle.is_finished(),
            TaskHandle::Foreground(task) => task.is_finished(),
        })
    }

    /// Returns the output, or `None` if the task's node stopped first.
    pub async fn try_join(mut self) -> Option<T> {
        (&mut self.output).await.ok()
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        ready!(Pin::new(&mut self.output).poll(context)).map_or(Poll::Pending, Poll::Ready)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(TaskHandle::Tokio(handle)) = &self.handle {
            handle.abort();
        }
    }
}

pub(crate) type Job = Box<dyn FnOnce() + Send>;

/// Passes `job` to `submit_job` and waits for its output. Dropping the future skips a job that has
/// not started.
pub(crate) async fn run_job<T: Send + 'static>(
    submit_job: impl FnOnce(Job),
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = oneshot::channel();
    submit_job(Box::new(move || {
        if !sender.is_canceled() {
            drop(sender.send(job()));
        }
    }));
    receiver.await.expect("a pool runs every submitted job")
}
