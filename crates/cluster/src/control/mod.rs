//! Which nodes there are, and how they are: the `controller` that admits them, notices their loss and places shards,
//! and the `health` that operators see.

pub(crate) mod controller;
pub(crate) mod health;
