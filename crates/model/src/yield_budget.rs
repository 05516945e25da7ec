//! Splits a long computation into steps. The computation is a future that is pending after each step,
//! and wakes itself, so it needs no runtime.

use std::{
    future::poll_fn,
    pin::pin,
    task::{Context, Poll, Waker},
};

/// The cost of one step, in bytes of JSON or comparable units. It takes about 1 ms or less.
const STEP_COST: usize = 1 << 18;

#[derive(Default)]
pub struct YieldBudget {
    step_cost: usize,
}

impl YieldBudget {
    /// Precedes work of about `cost`, and yields if the current step is full.
    pub fn add_cost(&mut self, cost: usize) -> impl Future<Output = ()> + Send + use<> {
        let mut must_yield = self.step_cost >= STEP_COST;
        self.step_cost = if must_yield {
            cost
        } else {
            self.step_cost + cost
        };
        poll_fn(move |context| {
            if !std::mem::take(&mut must_yield) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }
}

/// Runs `computation`, which must wait only for a [`YieldBudget`], until it ends or `check_step` fails.
pub(crate) fn run_steps<T, E>(
    computation: impl Future<Output = T>,
    check_step: impl Fn() -> Result<(), E>,
) -> Result<T, E> {
    let (mut computation, mut context) = (pin!(computation), Context::from_waker(Waker::noop()));
    loop {
        match computation.as_mut().poll(&mut context) {
            Poll::Ready(output) => return Ok(output),
            Poll::Pending => check_step()?,
        }
    }
}
