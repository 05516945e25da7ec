//! One run of a node's process, from start to crash.

use std::{
    collections::BTreeMap,
    io, mem,
    panic::{self, AssertUnwindSafe},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{runtime::Handle, task::AbortHandle};

pub(crate) struct Process {
    executor: Handle,
    span: tracing::Span,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_dead: bool,
    is_paused: bool,
    next_task_id: u64,
    tasks: BTreeMap<u64, AbortHandle>,
    /// The tasks that were woken during the pause.
    deferred_wakers: BTreeMap<u64, Waker>,
}

/// The unwind payload that ends the calling task without failing the test.
pub(crate) struct ProcessExit;

impl Process {
    pub fn new(node_name: &str) -> Arc<Self> {
        let span = tracing::error_span!(parent: None, "node", name = node_name);
        Arc::new(Self {
            executor: Handle::current(),
            span,
            state: Mutex::default(),
        })
    }

    pub fn spawn_future(self: &Arc<Self>, future: BoxFuture<'static, ()>) -> AbortHandle {
        let task_id = {
            let mut state = self.state.lock();
            state.next_task_id += 1;
            state.next_task_id
        };
        // Unlocked, because an executor that is shutting down drops the task inside `spawn`.
        let task = self.executor.spawn(ProcessTask {
            process: self.clone(),
            task_id,
            future,
        });
        self.state.lock().tasks.insert(task_id, task.abort_handle());
        task.abort_handle()
    }

    pub fn is_running(&self) -> bool {
        !self.state.lock().is_dead
    }

    /// Keeps handles that a test holds beyond a crash from reaching the disk or the network.
    pub fn check_running(&self) -> io::Result<()> {
        if self.is_running() {
            Ok(())
        } else {
            Err(io::Error::other("the simulated process has stopped"))
        }
    }

    /// No task of the process is polled again. The executor drops them in its next turn.
    pub fn kill_tasks(&self) {
        let tasks = {
            let mut state = self.state.lock();
            state.is_dead = true;
            state.deferred_wakers.clear();
            mem::take(&mut state.tasks)
        };
        tasks.values().for_each(AbortHandle::abort);
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    pub fn pause_tasks(&self) {
        self.state.lock().is_paused = true;
    }

    /// Ends the pause and returns the wakers of the tasks that became runnable during it.
    pub fn resume_tasks(&self) -> Vec<Waker> {
        let mut state = self.state.lock();
        state.is_paused = false;
        mem::take(&mut state.deferred_wakers)
            .into_values()
            .collect()
    }
}

struct ProcessTask {
    process: Arc<Process>,
    task_id: u64,
    future: BoxFuture<'static, ()>,
}

impl Future for ProcessTask {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self {
            process,
            task_id,
            future,
        } = self.get_mut();
        {
            let mut state = process.state.lock();
            if state.is_dead {
                return Poll::Ready(());
            }
            if state.is_paused {
                state
                    .deferred_wakers
                    .insert(*task_id, context.waker().clone());
                return Poll::Pending;
            }
        }
        let _entered = process.span.enter();
        match panic::catch_unwind(AssertUnwindSafe(|| future.as_mut().poll(context))) {
            Ok(poll) => poll,
            Err(payload) if payload.is::<ProcessExit>() => Poll::Ready(()),
            Err(payload) => panic::resume_unwind(payload),
        }
    }
}

impl Drop for ProcessTask {
    fn drop(&mut self) {
        self.process.state.lock().tasks.remove(&self.task_id);
    }
}
