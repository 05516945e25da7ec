//! The cluster's time: the median of the wall clocks of this node and of up to four peers. It dates
//! everything in the backup store. See `journal/decisions/cluster-clock.md`.
//!
//! Each clock is held as its offset from this node's monotonic clock, so a jump of one wall clock
//! changes no other sample. An even number of clocks can be tied. The time that a node has last
//! confirmed then decides, and without one the cluster's time is unknown.
//!
//! A pause that stops both local clocks makes all samples too early, and only a peer can show that. So
//! each `Cluster::require_node_majority` compares the clocks of its responders with the cluster's time.

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_model::{ClusterVersion, CollectionId, Error, NodeId, Result};
use liveshard_runtime::Backoff;
use liveshard_shard_map::ShardMap;
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{Cluster, Membership};

const MAX_PEER_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A read starts a round in the background if the last one is this old.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A peer's call starts a round if the last one is this old, which renews `State::confirmed_median`.
const PASSIVE_ROUND_INTERVAL: Duration = Duration::from_secs(20);
/// A read waits for a round if the last one is this old. A confirmed time expires at the same age.
const MAX_ROUND_AGE: Duration = Duration::from_secs(60);
/// How long reads wait for the end of a new tie. It outlasts two further rounds.
const TIE_TIMEOUT: Duration = Duration::from_secs(3);
const TIE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Outlasts the reconnection of a restarted node.
const FIRST_ROUND_BACKOFF: Backoff = Backoff::for_foreground().with_timeout(Duration::from_secs(5));
/// The resolution of a reading.
const MAX_READING_ERROR: Duration = Duration::from_millis(1);
/// Two monotonic clocks diverge by at most the elapsed time divided by this.
const DRIFT_DIVISOR: u32 = 5000;
/// Two offsets within this difference agree.
const MAX_AGREEMENT_ERROR: Duration = Duration::from_millis(100);
/// A larger change of an offset is a jump.
pub const MAX_CLOCK_STEP: Duration = Duration::from_secs(5);

/// A wall-clock time minus the time since `ClusterClock::start_instant`, in nanoseconds.
type Offset = i128;

fn to_offset(duration: Duration) -> Offset {
    duration.as_nanos() as Offset
}

fn compute_difference(first: Offset, second: Offset) -> Duration {
    Duration::from_nanos(first.abs_diff(second).try_into().unwrap_or(u64::MAX))
}

/// Since cluster version 5.
#[derive(Serialize, Deserialize)]
struct ReadClock;

#[derive(Serialize, Deserialize)]
struct ClockReading {
    unix_time: Duration,
    /// The time since `Sample::stable_instant`.
    stable_duration: Duration,
    tie_vote: TieVote,
}

/// Which clock of a tie a node supports.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum TieVote {
    Neither,
    /// The one that agrees with the node's own clock plus this correction.
    Correction(Offset),
    /// The node has seen votes for both clocks, so they have drifted apart without a jump.
    Both,
}

impl Rpc for ReadClock {
    const NAME: &'static str = "cluster.read_clock";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = ClockReading;
}

/// The range that contained the offset of one wall clock at `instant`.
#[derive(Clone, Copy)]
struct Sample {
    min_offset: Offset,
    max_offset: Offset,
    instant: Instant,
    /// When the clock's process started, or the clock last jumped or differed from the median.
    stable_instant: Option<Instant>,
    /// The duration of the call, by which `stable_instant` can be too late.
    round_trip_time: Duration,
    tie_vote: TieVote,
}

impl Sample {
    /// Returns for how long the local monotonic clock has stood still since `previous`. Nothing else
    /// moves a peer's `stable_instant` back.
    fn find_local_pause(self, previous: Self) -> Option<Duration> {
        let pause = (previous.stable_instant?).checked_duration_since(self.stable_instant?)?;
        let max_error =
            previous.round_trip_time + (self.instant - previous.instant) / DRIFT_DIVISOR;
        (pause > max_error + MAX_AGREEMENT_ERROR).then_some(pause)
    }

    fn extrapolate_to(self, instant: Instant) -> Self {
        let drift = to_offset((instant - self.instant) / DRIFT_DIVISOR);
        Self {
            min_offset: self.min_offset - drift,
            max_offset: self.max_offset + drift,
            instant,
            ..self
        }
    }

    /// Keeps the precision of an earlier, faster call, unless the clock has changed since.
    fn narrow_with(self, previous: Self) -> Self {
        let previous = previous.extrapolate_to(self.instant);
        let narrowed = Self {
            min_offset: self.min_offset.max(previous.min_offset),
            max_offset: self.max_offset.min(previous.max_offset),
            ..self
        };
        match narrowed.min_offset <= narrowed.max_offset {
            true => narrowed,
            false => self,
        }
    }

    fn agrees_with(self, offset: Offset) -> bool {
        compute_difference(offset.clamp(self.min_offset, self.max_offset), offset)
            <= MAX_AGREEMENT_ERROR
    }

    /// Returns the distance from the range of `other`, after `correction` has been added to that.
    fn compute_distance(self, other: Self, correction: Offset) -> Duration {
        let min_offset = self.min_offset.max(other.min_offset + correction);
        let max_offset = self.max_offset.min(other.max_offset + correction);
        compute_difference(min_offset.max(max_offset), max_offset)
    }

    fn agrees_with_range(self, other: Self, correction: Offset) -> bool {
        self.compute_distance(other, correction) <= MAX_AGREEMENT_ERROR
    }
}

/// Leaves an odd number of `samples`. If the votes select none of the two middle ones, returns those, and
/// whether both have a vote.
fn try_break_tie(samples: &mut Vec<Sample>) -> Option<([Sample; 2], bool)> {
    let count = samples.len();
    if count % 2 == 1 {
        return None;
    }
    samples.sort_by_key(|sample| sample.min_offset + sample.max_offset);
    let pair @ [earlier, later] = [samples[count / 2 - 1], samples[count / 2]];
    let has_vote = |candidate: Sample| {
        samples.iter().any(|&sample| match sample.tie_vote {
            TieVote::Neither => false,
            TieVote::Correction(correction) => candidate.agrees_with_range(sample, correction),
            TieVote::Both => true,
        })
    };
    if earlier.agrees_with_range(later, 0) {
        // All nodes drop the same clock, which is the one that has been stable for the shortest time.
        samples.sort_by_key(|sample| sample.stable_instant);
    } else {
        match pair.map(has_vote) {
            [true, false] => {}
            [false, true] => samples.reverse(),
            [is_contested, _] => return Some((pair, is_contested)),
        }
    }
    samples.pop();
    None
}

/// Returns `local_offset` if the median of `samples`, whose count is odd, can be equal to it.
fn compute_median_offset(local_offset: Offset, samples: &[Sample]) -> Offset {
    let [min_offset, max_offset] = [
        Vec::from_iter(samples.iter().map(|sample| sample.min_offset)),
        Vec::from_iter(samples.iter().map(|sample| sample.max_offset)),
    ]
    .map(|mut offsets| *offsets.select_nth_unstable(samples.len() / 2).1);
    match (min_offset..=max_offset).contains(&local_offset) {
        true => local_offset,
        false => min_offset.midpoint(max_offset),
    }
}

#[derive(Default)]
struct State {
    /// That of a peer that does not answer still outvotes a later jump of the local clock.
    peer_samples: BTreeMap<NodeId, Sample>,
    local_sample: Option<Sample>,
    /// The start of the last round, and the local offset at that time.
    last_round: Option<(Instant, Offset)>,
    /// The start of the last round that a peer has answered, or that needed none.
    answered_round_instant: Option<Instant>,
    /// Reads wait until `answered_round_instant` has reached this instant.
    min_round_instant: Option<Instant>,
    /// The responders of majority rounds whose clocks were last ahead of `last_median`.
    leading_offsets: BTreeMap<NodeId, Offset>,
    /// The last reading of the cluster's time.
    last_median: Option<(Instant, Offset)>,
    /// The last reading that had the sample of a peer, or the local clock if it agreed with that.
    confirmed_median: Option<(Instant, Offset)>,
    /// Since when each reading has been a tie.
    tie_instant: Option<Instant>,
    /// Both clocks of that tie have had a vote. It must not end when one vote expires.
    is_tie_contested: bool,
    /// When the cluster's time last jumped.
    jump_instant: Option<Instant>,
    is_outvoted: bool,
}

/// One per node. It sends messages only while it is being read, by this node or by a peer.
pub struct ClusterClock {
    membership: Arc<Membership>,
    start_instant: Instant,
    state: Mutex<State>,
    round_permit: Arc<Semaphore>,
}

/// A reading of the cluster's time.
#[derive(Clone, Copy, Debug)]
pub struct ClusterTime {
    pub unix_time: Duration,
    /// The time since this node's start.
    pub uptime: Duration,
    /// The time since the cluster's time last jumped, if this node has observed that.
    jump_age: Option<Duration>,
}

/// The two middle clocks disagree, and nothing shows which one is right.
struct Tie {
    later_unix_time: Duration,
    difference: Duration,
    age: Duration,
}

impl ClusterTime {
    /// Whether the cluster's time has jumped since it was `earlier_time`.
    pub fn has_jumped_since(self, earlier_time: Duration) -> bool {
        self.jump_age.is_some_and(|age| {
            earlier_time + age + MAX_AGREEMENT_ERROR < self.unix_time
                || earlier_time > self.unix_time + MAX_CLOCK_STEP
        })
    }
}

impl Cluster {
    pub fn get_clock(&self) -> &Arc<ClusterClock> {
        &self.clock
    }

    /// Like `ClusterClock::read_stamp_time`, for a caller that has not called `require_node_majority`.
    pub async fn read_confirmed_stamp_time(
        &self,
        map: &ShardMap,
        collection_id: CollectionId,
    ) -> Result<Option<Duration>> {
        if map.find_backup_schedule(collection_id).is_some() {
            self.require_node_majority().await?;
        }
        self.clock.read_stamp_time(map, collection_id).await
    }
}

impl ClusterClock {
    pub(crate) fn start(membership: &Arc<Membership>) -> Arc<Self> {
        let clock = Arc::new(Self {
            membership: membership.clone(),
            start_instant: Instant::now(),
            state: Mutex::default(),
            round_permit: Arc::new(Semaphore::new(1)),
        });
        clock.sample_local_clock();
        let server = clock.clone();
        membership.transport.register_handler(move |_, ReadClock| {
            let sample = server.sample_local_clock();
            if (server.find_round_age(sample)).is_none_or(|age| age >= PASSIVE_ROUND_INTERVAL) {
                server.start_background_round();
            }
            ready(ClockReading {
                unix_time: server.to_unix_time(sample.min_offset, sample.instant),
                stable_duration: sample.instant - sample.stable_instant.unwrap_or(sample.instant),
                tie_vote: sample.tie_vote,
            })
        });
        clock
    }

    /// Waits for the peers after this node's start, a long idle period or a jump of its clock. Fails with
    /// `Error::Unavailable` if it reaches none, or in a tie. Below cluster version 5, it reads only the local clock.
    pub async fn read_time(self: &Arc<Self>) -> Result<ClusterTime> {
        self.read_time_or_tie().await?.map_err(|tie| {
            Error::Unavailable(format!(
                "The cluster's time is unknown, because the clocks that peer {} can read differ by {:.1?} \
                 and have no majority. Synchronize them, or start the missing peers",
                self.membership.node_id, tie.difference
            ))
        })
    }

    /// Like `read_time`, but returns the later time of a tie. The archive must not rely on it.
    pub async fn read_max_time(self: &Arc<Self>) -> Result<Duration> {
        let result = self.read_time_or_tie().await?;
        Ok(result.map_or_else(|tie| tie.later_unix_time, |time| time.unix_time))
    }

    /// Returns the time for a command of the collection. It is `None` in a tie, and if the collection has no
    /// backup schedule in `map`. The command's request must have called `require_node_majority`.
    pub async fn read_stamp_time(
        self: &Arc<Self>,
        map: &ShardMap,
        collection_id: CollectionId,
    ) -> Result<Option<Duration>> {
        Ok(match map.find_backup_schedule(collection_id) {
            Some(_) => (self.read_time_or_tie().await?.ok()).map(|time| time.unix_time),
            None => None,
        })
    }

    /// Makes reads wait for new samples, unless the `unix_times` of a majority round show that this
    /// machine has not been paused. A peer whose clock stays ahead causes that only once.
    pub(crate) fn compare_peer_times(&self, unix_times: &[(NodeId, Duration)]) {
        let (mut state, instant) = (self.state.lock(), Instant::now());
        let Some((_, median_offset)) = state.last_median else {
            state.min_round_instant = Some(instant);
            return;
        };
        let mut peer_times = (unix_times
            .iter()
            .filter(|(id, _)| *id != self.membership.node_id))
        .peekable();
        let mut may_have_paused = peer_times.peek().is_none();
        for &(node_id, unix_time) in peer_times {
            let offset = to_offset(unix_time) - to_offset(instant - self.start_instant);
            if offset > median_offset + to_offset(MAX_AGREEMENT_ERROR)
                && (state.leading_offsets.get(&node_id))
                    .is_none_or(|&known| compute_difference(known, offset) > MAX_AGREEMENT_ERROR)
            {
                state.leading_offsets.insert(node_id, offset);
                may_have_paused = true;
            }
        }
        if may_have_paused {
            state.min_round_instant = Some(instant);
        }
    }

    async fn read_time_or_tie(self: &Arc<Self>) -> Result<Result<ClusterTime, Tie>> {
        loop {
            match self.compute_time(self.wait_for_samples().await?) {
                Err(tie) if tie.age < TIE_TIMEOUT => sleep(TIE_POLL_INTERVAL).await,
                result => return Ok(result),
            }
        }
    }

    /// Returns a sample of the local clock, once those of the peers are recent.
    async fn wait_for_samples(self: &Arc<Self>) -> Result<Sample> {
        let (mut backoff, min_instant) = (FIRST_ROUND_BACKOFF, self.state.lock().min_round_instant);
        let find_usable_age = |local_sample| {
            self.find_round_age(local_sample).filter(|&age| {
                age < MAX_ROUND_AGE && self.state.lock().answered_round_instant >= min_instant
            })
        };
        let has_samples = || find_usable_age(self.sample_local_clock()).is_some();
        loop {
            let local_sample = self.sample_local_clock();
            if self.membership.runtime.get_cluster_version() < ClusterVersion::V5 {
                return Ok(local_sample);
            }
            if let Some(round_age) = find_usable_age(local_sample) {
                if round_age >= ROUND_INTERVAL {
                    self.start_background_round();
                }
                return Ok(local_sample);
            }
            let permit = self.round_permit.acquire().await;
            if !has_samples() && !backoff.is_expired() {
                self.run_round(true).await;
            }
            drop(permit);
            if !has_samples() {
                if backoff.is_expired() {
                    return Err(Error::Unavailable(format!(
                        "Peer {} cannot compare its clock with that of any other peer",
                        self.membership.node_id
                    )));
                }
                backoff.wait_for_retry().await;
            }
        }
    }

    /// Does nothing during another round.
    fn start_background_round(self: &Arc<Self>) {
        let Ok(permit) = self.round_permit.clone().try_acquire_owned() else {
            return;
        };
        let clock = self.clone();
        let round = async move {
            clock.run_round(false).await;
            let local_sample = clock.sample_local_clock();
            if clock.find_round_age(local_sample).is_some() {
                drop(clock.compute_time(local_sample));
            }
            drop(permit);
        };
        self.membership.runtime.spawn_task(round).detach();
    }

    /// Returns `None` if the local clock has changed since the last round. A suspended machine shows
    /// the same change, and then all its samples are wrong.
    fn find_round_age(&self, local_sample: Sample) -> Option<Duration> {
        let (instant, offset) = self.state.lock().last_round?;
        (local_sample.agrees_with(offset)).then(|| local_sample.instant - instant)
    }

    fn sample_local_clock(&self) -> Sample {
        let mut state = self.state.lock();
        let (instant, unix_time) = loop {
            let (instant, unix_time) = (Instant::now(), self.membership.runtime.get_unix_time());
            // The thread may have been preempted between the readings.
            if instant.elapsed() <= MAX_READING_ERROR {
                break (instant, unix_time);
            }
        };
        let offset = to_offset(unix_time) - to_offset(instant - self.start_instant);
        let previous = (state.local_sample)
            .filter(|previous| compute_difference(previous.min_offset, offset) <= MAX_CLOCK_STEP);
        let tie_vote = match state.confirmed_median {
            _ if state.is_tie_contested => TieVote::Both,
            Some((confirmed_instant, confirmed_offset))
                if instant - confirmed_instant < MAX_ROUND_AGE =>
            {
                TieVote::Correction(confirmed_offset - offset)
            }
            _ => TieVote::Neither,
        };
        *state.local_sample.insert(Sample {
            min_offset: offset,
            max_offset: offset,
            instant,
            stable_instant: previous.map_or(Some(instant), |previous| previous.stable_instant),
            round_trip_time: Duration::ZERO,
            tie_vote,
        })
    }

    fn to_unix_time(&self, offset: Offset, instant: Instant) -> Duration {
        let nanos = (offset + to_offset(instant - self.start_instant)).max(0);
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }

    fn compute_time(&self, local_sample: Sample) -> Result<ClusterTime, Tie> {
        let (mut state, instant) = (self.state.lock(), local_sample.instant);
        let peer_samples = (state.peer_samples.values()).map(|peer| peer.extrapolate_to(instant));
        let mut samples = Vec::from_iter(std::iter::once(local_sample).chain(peer_samples));
        if let Some(([earlier, later], is_contested)) = try_break_tie(&mut samples) {
            state.is_tie_contested |= is_contested;
            let difference = earlier.compute_distance(later, 0);
            let tie_instant = *state.tie_instant.get_or_insert_with(|| {
                tracing::warn!(
                    ?difference,
                    "no log is archived, because the clocks of the reachable peers differ and have no majority"
                );
                instant
            });
            return Err(Tie {
                later_unix_time: self.to_unix_time(later.max_offset, instant),
                difference,
                age: instant - tie_instant,
            });
        }
        let offset = compute_median_offset(local_sample.min_offset, &samples);
        (state.tie_instant, state.is_tie_contested) = (None, false);
        // A node that voted for its peer's clock would follow that through any slow drift.
        let confirmed_offset = match (samples.iter()).any(|sample| {
            (sample.min_offset..=sample.max_offset).contains(&offset)
                && sample.agrees_with_range(local_sample, 0)
        }) {
            true => local_sample.min_offset,
            false => offset,
        };
        state.confirmed_median =
            (!state.peer_samples.is_empty()).then_some((instant, confirmed_offset));
        // If a clock has been stable at the new offset, this node's monotonic clock has stood still.
        if let Some((previous_instant, previous_offset)) =
            state.last_median.replace((instant, offset))
            && compute_difference(previous_offset, offset) > MAX_CLOCK_STEP
            && !(samples.iter()).any(|sample| {
                sample.agrees_with(offset) && sample.stable_instant < Some(previous_instant)
            })
        {
            state.jump_instant = Some(instant);
        }
        let error = compute_difference(local_sample.min_offset, offset);
        let was_outvoted = std::mem::replace(&mut state.is_outvoted, error > MAX_CLOCK_STEP);
        if state.is_outvoted {
            (state.local_sample.iter_mut())
                .for_each(|sample| sample.stable_instant = Some(instant));
            if !was_outvoted {
                tracing::warn!(
                    ?error,
                    "the clock of this node differs from those of its peers"
                );
            }
        }
        Ok(ClusterTime {
            unix_time: self.to_unix_time(offset, instant),
            uptime: instant - self.start_instant,
            jump_age: state
                .jump_instant
                .map(|jump_instant| instant - jump_instant),
        })
    }

    /// With `is_awaited`, it ends once a majority agrees with the local clock.
    async fn run_round(&self, is_awaited: bool) {
        let (membership, local_sample) = (&self.membership, self.sample_local_clock());
        let map = membership.load_map();
        let peer_ids = (map.nodes.keys().copied()).filter(|&id| {
            id != membership.node_id && !membership.transport.get_peer_status(id).is_down
        });
        let calls = peer_ids.take(MAX_PEER_COUNT).map(|id| self.sample_peer(id));
        let (mut calls, mut samples) = (FuturesUnordered::from_iter(calls), BTreeMap::new());
        let (peer_count, mut agreeing_count) = (calls.len(), 0);
        while let Some(response) = calls.next().await {
            samples.extend(response);
            agreeing_count += response
                .is_some_and(|(_, peer)| peer.agrees_with(local_sample.min_offset))
                as usize;
            if is_awaited && agreeing_count >= peer_count.div_ceil(2) {
                break;
            }
        }
        let is_alone = peer_count == 0 && map.has_node_majority(|id| id == membership.node_id);
        let mut are_previous_samples_valid = self.find_round_age(local_sample).is_some();
        let (mut state, response_count) = (self.state.lock(), samples.len());
        let pauses = (samples.iter())
            .filter_map(|(id, sample)| sample.find_local_pause(*state.peer_samples.get(id)?));
        if let Some(pause) = pauses.max() {
            are_previous_samples_valid = false;
            (state.confirmed_median.iter_mut()).for_each(|(_, offset)| *offset += to_offset(pause));
        }
        if is_alone || response_count > 0 {
            state.answered_round_instant = Some(local_sample.instant);
        }
        state
            .leading_offsets
            .retain(|id, _| map.nodes.contains_key(id));
        for (id, previous) in std::mem::take(&mut state.peer_samples) {
            // An old sample is so wide that it agrees with both clocks of a tie.
            let is_kept = response_count == 0
                || response_count == 1 && previous.instant.elapsed() < MAX_ROUND_AGE;
            match samples.get_mut(&id) {
                Some(sample) => *sample = sample.narrow_with(previous),
                None if is_kept && are_previous_samples_valid && map.nodes.contains_key(&id) => {
                    samples.insert(id, previous);
                }
                None => {}
            }
        }
        let has_samples = is_alone || !samples.is_empty();
        state.peer_samples = samples;
        state.last_round = has_samples.then_some((local_sample.instant, local_sample.min_offset));
    }

    async fn sample_peer(&self, node_id: NodeId) -> Option<(NodeId, Sample)> {
        let send_instant = Instant::now();
        let call = self.membership.transport.call(node_id, &ReadClock);
        let reading = timeout(CALL_TIMEOUT, call).await.ok()?.ok()?;
        let (instant, error) = (Instant::now(), to_offset(MAX_READING_ERROR));
        let compute_offset = |instant: Instant| {
            to_offset(reading.unix_time) - to_offset(instant - self.start_instant)
        };
        let sample = Sample {
            min_offset: compute_offset(instant) - error,
            max_offset: compute_offset(send_instant) + error,
            instant,
            // `None` precedes the start of this machine.
            stable_instant: instant.checked_sub(reading.stable_duration),
            round_trip_time: instant - send_instant,
            tie_vote: reading.tie_vote,
        };
        Some((node_id, sample))
    }
}
