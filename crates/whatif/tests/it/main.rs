//! Tests of the built program, from outside.

mod fuzz;
mod golden;
mod load;
mod tpch;

const WHATIF: &str = env!("CARGO_BIN_EXE_whatif");
