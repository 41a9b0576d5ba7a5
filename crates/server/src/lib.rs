//! The PostgreSQL wire protocol, HTTP and sign-in.
//!
//! Each protocol only turns bytes into calls on a `Conversation`, and outcomes into bytes. It knows nothing of what
//! statements mean.

mod access;
mod audit;
mod conversation;
mod http;
mod limits;
mod pg_catalog;
mod ration;
mod server;
mod users;
mod verifier;
mod wire;

pub use access::{Access, Tls};
pub use limits::CONNECTIONS_DEFAULT;
pub use pg_catalog::THREAD_NAME as PG_CATALOG_THREAD;
pub use server::{Options, Server};
pub use users::administrator;
