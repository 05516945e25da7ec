//! Named points in server code at which a test counts or suspends tasks.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use tokio::sync::watch;

/// The armed failpoints of one node.
#[derive(Clone, Default)]
pub struct Failpoints(Arc<Registry>);

#[derive(Default)]
struct Registry {
    was_ever_armed: AtomicBool,
    states: Mutex<BTreeMap<String, watch::Sender<State>>>,
}

struct State {
    is_held: bool,
    hit_count: u64,
}

impl Failpoints {
    /// Suspends every task that reaches `name`, until the returned guard is dropped.
    pub fn hold_failpoint(&self, name: &str) -> Failpoint {
        self.arm_failpoint(name, true)
    }

    /// Counts the tasks that reach `name` without suspending them.
    pub fn count_hits(&self, name: &str) -> Failpoint {
        self.arm_failpoint(name, false)
    }

    /// For code that postpones work instead of waiting. Formats `name` only if a test armed a failpoint.
    pub fn is_held(&self, name: impl ToString) -> bool {
        self.0.was_ever_armed.load(Ordering::Acquire)
            && (self.0.states.lock().get(&name.to_string()))
                .is_some_and(|state| state.borrow().is_held)
    }

    fn arm_failpoint(&self, name: &str, is_held: bool) -> Failpoint {
        let state = watch::Sender::new(State {
            is_held,
            hit_count: 0,
        });
        let previous = self.0.states.lock().insert(name.to_owned(), state.clone());
        assert!(previous.is_none(), "failpoint {name} is already armed");
        self.0.was_ever_armed.store(true, Ordering::Release);
        Failpoint {
            failpoints: self.clone(),
            name: name.to_owned(),
            state,
        }
    }

    pub(crate) async fn pass_failpoint(&self, name: &str) {
        if !self.0.was_ever_armed.load(Ordering::Acquire) {
            return;
        }
        let Some(state) = self.0.states.lock().get(name).cloned() else {
            return;
        };
        state.send_modify(|state| state.hit_count += 1);
        drop(state.subscribe().wait_for(|state| !state.is_held).await);
    }
}

/// An armed failpoint. Dropping it disarms the failpoint and resumes the suspended tasks.
#[must_use = "dropping a Failpoint disarms it"]
pub struct Failpoint {
    failpoints: Failpoints,
    name: String,
    state: watch::Sender<State>,
}

impl Failpoint {
    pub fn get_hit_count(&self) -> u64 {
        self.state.borrow().hit_count
    }

    /// Waits until the failpoint has been reached `hit_count` times since it was armed.
    pub async fn wait_for_hits(&self, hit_count: u64) {
        drop(
            self.state
                .subscribe()
                .wait_for(|state| state.hit_count >= hit_count)
                .await,
        );
    }
}

impl Drop for Failpoint {
    fn drop(&mut self) {
        self.failpoints.0.states.lock().remove(&self.name);
        self.state.send_modify(|state| state.is_held = false);
    }
}
