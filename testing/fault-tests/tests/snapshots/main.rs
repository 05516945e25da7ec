//! Snapshots, backups and restores of simulated clusters.

mod archive_faults;
mod archived_splits;
mod backups;
mod disk_space;
mod faulty_store;
mod fixture;
mod history;
mod holders;
mod invalid_content;
mod large_backups;
mod replica_faults;
mod restore_captures;
mod restore_indexes;
mod restore_memory;
mod restore_outcomes;
mod restore_writes;
mod restores;
mod seeding;
mod size_limits;
mod snapshots;
mod sparse_vectors;
mod store_faults;
mod text_indexes;
mod time_restores;
mod vector_names;
mod waits;
