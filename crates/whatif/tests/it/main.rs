//! Tests of the built program, from outside.

mod access;
mod backups;
mod catalog;
mod certificates;
mod clients;
mod cluster;
mod demo;
mod dialect;
mod disasters;
mod documents;
mod existence;
mod explore;
mod factorised;
mod formats;
mod full_disks;
mod fuzz;
mod golden;
mod governing;
mod hostile;
mod http;
mod lakes;
mod load;
mod load_files;
mod operations;
mod protocol;
mod provisioning;
mod pruning;
mod raw;
mod refresh;
mod rights;
mod shuffle;
mod tpch;
mod why_not;
mod writes;

const WHATIF: &str = env!("CARGO_BIN_EXE_whatif");
