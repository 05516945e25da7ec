//! Wakes a task once for the responses of many calls. See `journal/decisions/search-overhead.md`.

use std::{sync::Arc, task::Waker};

use parking_lot::Mutex;

/// Calls whose caller needs all responses. A response wakes the caller only if it is the last one of
/// the group, or if its call has failed. A call that is polled for another reason sees its response.
#[derive(Default)]
pub struct CallGroup(Arc<Mutex<GroupState>>);

#[derive(Default)]
struct GroupState {
    pending_call_count: usize,
    wakers: Vec<Waker>,
    wakes_for_each_call: bool,
}

impl CallGroup {
    /// From now on, every response wakes the caller.
    pub fn stop_deferring_wakeups(&self) {
        self.0.lock().wakes_for_each_call = true;
    }

    pub(crate) fn add_call(&self) -> GroupMember {
        self.0.lock().pending_call_count += 1;
        GroupMember {
            state: self.0.clone(),
            has_succeeded: false,
        }
    }

    /// Must precede the check for a response.
    pub(crate) fn register_waker(&self, waker: &Waker) {
        let wakers = &mut self.0.lock().wakers;
        if !wakers.last().is_some_and(|last| last.will_wake(waker)) {
            wakers.push(waker.clone());
        }
    }
}

/// One pending call. It must be dropped after its outcome has been stored.
pub(crate) struct GroupMember {
    state: Arc<Mutex<GroupState>>,
    pub has_succeeded: bool,
}

impl Drop for GroupMember {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.pending_call_count -= 1;
        if state.pending_call_count == 0 || state.wakes_for_each_call || !self.has_succeeded {
            let wakers = std::mem::take(&mut state.wakers);
            drop(state);
            wakers.into_iter().for_each(Waker::wake);
        }
    }
}
