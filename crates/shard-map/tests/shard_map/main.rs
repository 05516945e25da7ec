mod commands;
mod controller;
mod fixture;
mod membership;
mod operations;
mod placement;
mod random_histories;
mod upgrade;
