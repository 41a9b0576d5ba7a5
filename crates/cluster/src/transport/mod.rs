//! How nodes talk: what they say (`message`), to whom (`tree`, `broadcast`), how they tell a slow peer from a dead one
//! (`peers`, `latency`, `news`), and the real network underneath (`grpc`, `address`, `credentials`).

pub(crate) mod address;
mod broadcast;
pub mod credentials;
pub(crate) mod grpc;
pub(crate) mod latency;
pub(crate) mod message;
mod news;
pub(crate) mod peers;
pub(crate) mod tree;
