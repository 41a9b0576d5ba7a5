//! Tests of the built program, from outside.

mod access;
mod asking;
mod backups;
mod bounds;
mod clients;
mod cluster;
mod copying;
mod cursors;
mod demo;
mod descriptions;
mod dialect;
mod documents;
mod evaluator;
mod existence;
mod explore;
mod factorised;
mod formats;
mod full_disks;
mod fuzz;
mod golden;
mod governing;
mod grants;
mod histories;
mod hostile;
mod http;
mod lakes;
mod level_cache;
mod listed_types;
mod load;
mod load_dates;
mod load_files;
mod load_folders;
mod load_inferred;
mod load_parquet;
mod load_text;
mod loading;
mod migration;
mod migration_from_0_4;
mod nested;
mod notices;
mod operations;
mod panics;
mod parameters;
mod pg_catalog;
mod protocol;
mod provisioning;
mod pruning;
mod questions;
mod random_questions;
mod random_views;
mod raw;
mod refresh;
mod relaxed_sql;
mod revocations;
mod rights;
mod secrets;
mod session_zones;
mod shuffle;
mod sources;
mod time_zones;
mod tpch;
mod trace;
mod trace_lookups;
mod two_hops;
mod upkeep;
mod voters;
mod waiting;
mod why_not;
mod wide_steps;
mod writes;

const WHATIF: &str = env!("CARGO_BIN_EXE_whatif");

fn pick<T: Copy>(rng: &mut rand::rngs::StdRng, choices: &[T]) -> T {
    *rand::seq::IndexedRandom::choose(choices, rng).unwrap()
}
