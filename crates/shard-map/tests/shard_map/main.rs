mod commands;
mod controller;
mod fixture;
mod membership;
mod placement;
mod random_histories;
