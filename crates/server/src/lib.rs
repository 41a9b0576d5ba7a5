//! The PostgreSQL wire protocol, HTTP and sign-in.
//!
//! Each protocol only turns bytes into calls on a `Conversation`, and outcomes into bytes. It knows nothing of what
//! statements mean. A connection is a task of the `scheduler`, so nothing that a client sends is worked on by the threads
//! that move bytes for everyone.
//!
//! | To learn how | Read |
//! |---|---|
//! | a socket becomes a client | `server`, `lobby`, then `wire/startup` or `http/sign_in` |
//! | passwords are kept and checked | `users`, `verifier`, `access`, `throttle`, `reset` |
//! | a statement is run and recorded | `conversation`, `audit`, `log` |
//! | sessions are seen and stopped from any node | `backend`, `activity` |
//! | tools learn what tables there are | `introspection`, and the crate `pg_catalog` |

mod access;
mod activity;
mod audit;
mod backend;
mod conversation;
mod http;
mod introspection;
mod limits;
mod lobby;
mod log;
mod memberships;
mod quota;
mod reset;
mod server;
mod throttle;
mod upkeep;
mod users;
mod verifier;
mod wire;

pub use access::{Access, Tls};
pub use limits::CONNECTIONS_DEFAULT;
pub use log::Log;
pub use reset::{request_reset, take_resets};
pub use server::{Options, Server};
pub use users::administrator;
pub use wire::turn_away;
