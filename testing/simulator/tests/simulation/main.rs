//! Tests of the simulator, and of the runtime services that need a simulated crash or clock.

mod disk;
mod memory_budget;
mod network;
mod process;
mod runtime_services;
