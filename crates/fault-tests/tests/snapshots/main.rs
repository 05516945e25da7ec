//! Snapshots, backups and restores of simulated clusters.

mod backups;
mod fixture;
mod restores;
mod seeding;
mod snapshots;
