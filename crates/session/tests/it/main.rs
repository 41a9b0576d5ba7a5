//! The engine of a lone node, driven through sessions.

mod bounds;
mod changes;
mod contention;
mod copy_files;
mod copy_s3;
mod copy_text;
mod definitions;
mod failing_keys;
mod limits;
mod lists;
mod merges;
mod names;
mod node;
mod overlaps;
mod pairs;
mod real_stores;
mod referenced_keys;
mod repeated_sources;
mod sessions;
mod tables;
mod transactions;
mod upkeep;
mod upserts;
mod versions;
