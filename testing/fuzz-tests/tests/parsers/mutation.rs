//! The mutator and the loop over seeds.

use std::panic::{AssertUnwindSafe, catch_unwind};

use liveshard_simulator::{Simulation, run_simulation};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MAX_ALLOCATED_BYTES: u64 = 128 << 20;

/// Limits of fixed-width integers, of varints and of floats.
const BOUNDARY_VALUES: [&[u8]; 9] = [
    &[0],
    &[1],
    &[0x7f],
    &[0; 4],
    &[0xff; 4],
    &[0, 0, 0x80, 0x7f],
    &[0x1f, 0xff, 0xff, 0xff],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

pub type Generator = ChaCha8Rng;

/// Runs one simulation per seed. `test` returns whether the parser accepted its input. Both
/// outcomes must occur, which shows that mutations pass the checksums and are not all harmless.
pub fn run_seeds(seed_count: u64, test: impl AsyncFn(Simulation, &mut Generator) -> bool) {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(0..seed_count, |text| {
        let (first, end) = text.split_once("..").expect("FUZZ_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (mut accepted_count, mut failed_seeds) = (0, Vec::new());
    for seed in seeds.clone() {
        let run_seed = || {
            let allocations = allocation_counter::measure(|| {
                let mut generator = Generator::seed_from_u64(seed);
                let is_accepted = run_simulation(seed, async |simulation| {
                    test(simulation, &mut generator).await
                });
                accepted_count += u64::from(is_accepted);
            });
            assert!(
                allocations.bytes_max <= MAX_ALLOCATED_BYTES,
                "{allocations:?}"
            );
        };
        if catch_unwind(AssertUnwindSafe(run_seed)).is_err() {
            failed_seeds.push(seed);
            assert!(failed_seeds.len() < 30, "failed seeds: {failed_seeds:?}");
        }
    }
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    println!("{accepted_count} inputs of the seeds {seeds:?} were accepted");
    assert!(seeds != (0..seed_count) || (1..seed_count).contains(&accepted_count));
}

/// Applies one edit to the non-empty `content`. Headers and footers are chosen more often.
pub fn mutate_bytes(content: &mut Vec<u8>, generator: &mut Generator) {
    let length = content.len();
    let offset = match generator.random_range(0..4) {
        0 => generator.random_range(0..length.min(64)),
        1 => generator.random_range(length.saturating_sub(64)..length),
        _ => generator.random_range(0..length),
    };
    let value = *BOUNDARY_VALUES.choose(generator).unwrap();
    match generator.random_range(0..12) {
        0 => content.truncate(offset),
        1 => drop(content.drain(offset..length.min(offset + value.len()))),
        2..4 => drop(content.splice(offset..=offset, value.iter().copied())),
        4..7 => (content[offset..].iter_mut().zip(value)).for_each(|(byte, value)| *byte = *value),
        7 => content[offset] = content[offset].wrapping_add(1),
        8 => content[offset] = content[offset].wrapping_sub(1),
        _ => content[offset] ^= 1 << generator.random_range(0..8),
    }
}

/// Recomputes the checksum at the end of a `FileFormat` value.
pub fn update_checksum(content: &mut [u8]) {
    if let Some((covered, checksum)) = content.split_last_chunk_mut() {
        *checksum = crc32fast::hash(covered).to_le_bytes();
    }
}

pub fn find_bytes(content: &[u8], pattern: &[u8]) -> Option<usize> {
    content
        .windows(pattern.len())
        .position(|window| window == pattern)
}
