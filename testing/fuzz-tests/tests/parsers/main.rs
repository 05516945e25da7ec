//! Feeds mutations of valid input to each parser. No mutation may cause a panic or a large
//! allocation. `FUZZ_SEEDS=FIRST..END` selects other seeds.

mod archive;
mod mutation;
mod peer;
mod replica;
mod sample;
mod wal;
