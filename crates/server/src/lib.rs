//! The PostgreSQL wire protocol, HTTP and sign-in.
