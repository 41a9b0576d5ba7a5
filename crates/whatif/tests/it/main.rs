//! Tests of the built program, from outside.

mod access;
mod asking;
mod clients;
mod cluster;
mod demo;
mod dialect;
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
mod load;
mod load_files;
mod migration;
mod nested;
mod operations;
mod panics;
mod protocol;
mod provisioning;
mod pruning;
mod raw;
mod relaxed_sql;
mod shuffle;
mod time_zones;
mod tpch;
mod voters;
mod waiting;
mod why_not;
mod writes;

const WHATIF: &str = env!("CARGO_BIN_EXE_whatif");
