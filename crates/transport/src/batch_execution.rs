//! The serving side of batches: one task runs the calls of a frame, and one write returns their
//! responses. See `journal/decisions/read-frames.md`.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use liveshard_runtime::{MAX_INLINE_COST_NS, Runtime};
use tokio::time::{Instant, timeout_at};

use crate::send_queue::FrameSender;

/// An unfinished call that occupies the thread for longer in one poll leaves its batch.
const MAX_POLL_DURATION: Duration = Duration::from_nanos(MAX_INLINE_COST_NS as u64);
/// A batch yields to other tasks after it has run for this long.
const TIME_SLICE: Duration = Duration::from_micros(1500);
/// Once half of the calls have finished, their responses wait only this long for the next one.
const MAX_STRAGGLER_DELAY: Duration = Duration::from_micros(500);
/// A larger response is written separately, so that it is not copied.
const MAX_COMBINED_RESPONSE_BYTES: usize = 64 << 10;

/// Resolves to the response frame, which is empty if the caller has cancelled the call.
pub(crate) type BatchedCall = BoxFuture<'static, Vec<u8>>;

/// Measures the polls of a call. Resolves early after a poll that exceeds `MAX_POLL_DURATION`.
struct TimedCall(Option<BatchedCall>);

enum CallOutcome {
    /// The response, and the duration of the last poll.
    Finished(Vec<u8>, Duration),
    Slow(BatchedCall),
}

impl Future for TimedCall {
    type Output = CallOutcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<CallOutcome> {
        let mut call = self.0.take().expect("the call has no outcome yet");
        let start_time = Instant::now();
        match (call.poll_unpin(context), start_time.elapsed()) {
            (Poll::Ready(frame), duration) => Poll::Ready(CallOutcome::Finished(frame, duration)),
            (Poll::Pending, duration) if duration > MAX_POLL_DURATION => {
                Poll::Ready(CallOutcome::Slow(call))
            }
            (Poll::Pending, _) => {
                self.0 = Some(call);
                Poll::Pending
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct BatchExecutor {
    pub runtime: Runtime,
    pub sender: FrameSender,
    /// From this time on, a response waits for no call that is blocked.
    pub response_deadline: Instant,
    /// A task that has run for longer leaves its remaining calls to two others.
    pub max_run_time: Duration,
}

impl BatchExecutor {
    /// The task ends once each of `calls` has finished or is cancelled.
    pub(crate) fn spawn_calls(&self, calls: Vec<BatchedCall>) {
        if !calls.is_empty() {
            let task = self.runtime.spawn_task(self.clone().run_calls(calls));
            task.detach();
        }
    }

    async fn run_calls(self, calls: Vec<BatchedCall>) {
        let call_count = calls.len();
        let mut calls =
            FuturesUnordered::from_iter(calls.into_iter().map(|call| TimedCall(Some(call))));
        let (mut responses, mut run_time) = (Vec::new(), Duration::ZERO);
        let mut total_run_time = Duration::ZERO;
        while !calls.is_empty() {
            if run_time > TIME_SLICE {
                run_time = Duration::ZERO;
                tokio::task::yield_now().await;
            }
            let mut deadline = self.response_deadline;
            if 2 * calls.len() <= call_count {
                deadline = deadline.min(Instant::now() + MAX_STRAGGLER_DELAY);
            }
            let outcome = match responses.is_empty() {
                true => calls.next().await,
                false => timeout_at(deadline, calls.next()).await.ok().flatten(),
            };
            match outcome {
                Some(CallOutcome::Finished(frame, duration)) => {
                    self.add_response(&mut responses, frame);
                    run_time += duration;
                    total_run_time += duration;
                    if total_run_time > self.max_run_time {
                        break;
                    }
                }
                Some(CallOutcome::Slow(call)) => {
                    self.spawn_calls(vec![call]);
                    break;
                }
                None => self.sender.send_frame(std::mem::take(&mut responses)),
            }
        }
        if !responses.is_empty() {
            self.sender.send_frame(responses);
        }
        // These calls follow slow ones. They are likely to be slow too, so they use more threads.
        let mut calls = Vec::from_iter(calls.into_iter().filter_map(|call| call.0));
        self.spawn_calls(calls.split_off(calls.len() / 2));
        self.spawn_calls(calls);
    }

    fn add_response(&self, responses: &mut Vec<u8>, frame: Vec<u8>) {
        if frame.len() > MAX_COMBINED_RESPONSE_BYTES {
            self.sender.send_frame(frame);
        } else if responses.is_empty() {
            *responses = frame;
        } else {
            responses.extend(frame);
        }
    }
}
