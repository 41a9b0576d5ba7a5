//! Stored terms, and the fast evaluation of plans over them.
