//! The random generator and the event trace that all parts of a simulation share.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use parking_lot::Mutex;
use rand::{
    Rng, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

pub(crate) struct Environment {
    start_time: Instant,
    generator: Mutex<ChaCha8Rng>,
    trace: Mutex<DefaultHasher>,
}

impl Environment {
    pub fn new(seed: u64) -> Self {
        Self {
            start_time: Instant::now(),
            generator: Mutex::new(ChaCha8Rng::seed_from_u64(seed)),
            trace: Mutex::default(),
        }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn generate_in_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.generator.lock().random_range(range)
    }

    pub fn generate_bool(&self, probability: f64) -> bool {
        self.generator.lock().random_bool(probability)
    }

    pub fn record_event(&self, event: impl Hash) {
        (self.get_elapsed_time(), event).hash(&mut *self.trace.lock());
    }

    pub fn get_trace_hash(&self) -> u64 {
        self.trace.lock().finish() ^ self.generator.lock().get_word_pos() as u64
    }
}
