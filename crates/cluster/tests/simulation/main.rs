mod controller;
mod harness;
mod identity;
mod metadata;
mod random_faults;
mod upgrade;
