//! Snapshots, backups and restores of simulated clusters.

mod backups;
mod fixture;
mod invalid_content;
mod restore_indexes;
mod restore_writes;
mod restores;
mod seeding;
mod snapshots;
