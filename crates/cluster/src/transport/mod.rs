//! How nodes talk: what they say (`message`), to whom (`tree`, `broadcast`), how they tell a slow peer from a dead one
//! (`peers`, `latency`), and the real network underneath (`grpc`, `link`, `address`, `credentials`).

pub(crate) mod address;
mod broadcast;
pub(crate) mod credentials;
pub(crate) mod grpc;
mod isolation;
pub(crate) mod latency;
pub(crate) mod link;
mod lobby;
pub(crate) mod message;
pub(crate) mod peers;
pub(crate) mod senders;
pub(crate) mod tree;

const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
