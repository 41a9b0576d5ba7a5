//! The engine of a lone node, driven through sessions.

mod changes;
mod copy_again;
mod copy_files;
mod copy_out_and_infer;
mod copy_text;
mod limits;
mod names;
mod node;
mod sessions;
mod tables;
mod transactions;
mod versions;
