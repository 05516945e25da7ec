//! Charges the memory that only superseded views keep, and expires their reads if it does not fit.
//! See `journal/decisions/superseded-views.md`.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use liveshard_runtime::{MemoryAccount, MemoryCharge, MemoryConsumer, ViewPressure};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SetOnce},
    time::sleep,
};

use crate::{View, replica::Replica};

/// A view is first measured one to two intervals after it has been superseded.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);
/// No view expires that, with all newer ones, keeps less than this fraction of its replica.
const MIN_EXPIRED_SIZE_DIVISOR: u64 = 16;

/// The state of one `View` as a superseded one. A clone is a new view, and starts with the default.
#[derive(Default)]
pub(crate) struct Retention {
    /// The charge for what the view does not share with that successor. Readers never lock it.
    measurement: Mutex<Option<(MemoryCharge, Weak<View>)>>,
    expiry: SetOnce<()>,
}

impl Clone for Retention {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl View {
    /// Returns once the node needs the memory that this view keeps. It remains valid, but a read must
    /// drop it and start again.
    pub async fn wait_for_expiry(&self) {
        self.retention.expiry.wait().await;
    }

    /// Returns the charged bytes. Both views are immutable, so each pair is compared once.
    fn update_charge(&self, successor: &Arc<Self>, account: &Arc<MemoryAccount>) -> u64 {
        let mut measurement = self.retention.measurement.lock();
        if let Some((charge, previous_successor)) = &*measurement
            && previous_successor.as_ptr() == Arc::as_ptr(successor)
        {
            return charge.get_byte_count();
        }
        let byte_count = self.estimate_unshared_bytes(successor);
        let charge = account.charge_consumer(MemoryConsumer::SupersededViews, byte_count);
        *measurement = Some((charge, Arc::downgrade(successor)));
        byte_count
    }
}

/// The views of one replica that may have holders.
#[derive(Default)]
pub(crate) struct ViewTracker {
    /// In ascending order of `log_index`.
    views: Vec<TrackedView>,
    signal: Arc<Notify>,
}

struct TrackedView {
    view: Weak<View>,
    log_index: u64,
    /// Whether the previous measurement found it superseded. Most reads end before the next one.
    is_long_lived: bool,
}

impl ViewTracker {
    pub fn track_view(&mut self, view: &Arc<View>) {
        self.views.retain(|tracked| tracked.view.strong_count() > 0);
        if (self.views.iter().rev()).any(|tracked| tracked.view.as_ptr() == Arc::as_ptr(view)) {
            return;
        }
        let log_index = view.log_index;
        let index = (self.views).partition_point(|tracked| tracked.log_index <= log_index);
        let tracked = TrackedView {
            view: Arc::downgrade(view),
            log_index,
            is_long_lived: false,
        };
        self.views.insert(index, tracked);
        if self.views.len() > 1 {
            self.signal.notify_one();
        }
    }

    /// Returns the superseded views that the previous call has also found, the oldest first. Returns
    /// `None` if only `current_view` exists.
    fn list_long_lived_views(&mut self, current_view: &Arc<View>) -> Option<Vec<Arc<View>>> {
        let mut views = None::<Vec<_>>;
        for tracked in &mut self.views {
            if tracked.view.strong_count() > 0 && tracked.view.as_ptr() != Arc::as_ptr(current_view)
            {
                let is_long_lived = std::mem::replace(&mut tracked.is_long_lived, true);
                let view = is_long_lived.then(|| tracked.view.upgrade()).flatten();
                views.get_or_insert_default().extend(view);
            }
        }
        views
    }
}

/// Never returns. It has no timer while the replica has no superseded view.
pub(crate) async fn monitor_superseded_views(replica: Arc<Replica>) {
    let signal = replica.state.lock().view_tracker.signal.clone();
    loop {
        signal.notified().await;
        sleep(MEASUREMENT_INTERVAL).await;
        while measure_views(&replica) {
            sleep(MEASUREMENT_INTERVAL).await;
        }
    }
}

/// Returns whether a superseded view exists.
fn measure_views(replica: &Replica) -> bool {
    let (views, current_view, replica_bytes) = {
        let state = &mut *replica.state.lock();
        match state.view_tracker.list_long_lived_views(&state.view) {
            None => return false,
            Some(views) if views.is_empty() => return true,
            Some(views) => (
                views,
                state.view.clone(),
                state.point_memory.get_byte_count(),
            ),
        }
    };
    let account = replica.get_runtime().get_memory_account();
    let (mut successor, mut total_bytes, mut expirable_count) = (&current_view, 0, 0);
    for view in views.iter().rev() {
        total_bytes += view.update_charge(successor, account);
        expirable_count += usize::from(total_bytes > replica_bytes / MIN_EXPIRED_SIZE_DIVISOR);
        successor = view;
    }
    if expirable_count == 0 || account.get_view_pressure(1.0) == ViewPressure::None {
        return true;
    }
    // The oldest read continues if it fits alone, so that concurrent ones do not all restart forever.
    let oldest_fraction =
        views[0].estimate_unshared_bytes(&current_view) as f64 / total_bytes as f64;
    let retained_count =
        usize::from(account.get_view_pressure(oldest_fraction) != ViewPressure::Severe);
    for view in views.iter().take(expirable_count).skip(retained_count) {
        // During a long write, a restarted read would load the published view again.
        if !Arc::ptr_eq(view, &replica.published_view.load()) {
            let _ = view.retention.expiry.set(());
        }
    }
    true
}
