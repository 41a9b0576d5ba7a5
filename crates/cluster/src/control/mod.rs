//! Which nodes there are, and how they are: the `controller` that admits them, notices their loss and places shards,
//! and the `health` that operators see. A node itself reports its `fitness`. The `lookout` watches those that
//! a shuffle needs.

pub(crate) mod controller;
pub(crate) mod erasure;
pub(crate) mod fitness;
pub(crate) mod health;
mod levelling;
pub(crate) mod links;
pub(crate) mod lookout;
mod parting;
pub(crate) mod retirement;
pub(crate) mod watchdog;
