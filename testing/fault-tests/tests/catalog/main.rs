//! Scripted faults under continuous client load. Tests named `fNN_*` cover that row of the failure
//! catalog. `SCENARIO_SEED` selects another schedule.

mod blocking;
mod corruption;
mod crashes;
mod membership;
mod operations;
mod outcomes;
mod partial_failures;
mod rebuilds;
mod resources;
mod routing;
mod scenario;
mod splits;
mod stalls;
mod writes;
