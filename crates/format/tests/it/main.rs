//! Tests of the format from outside.

mod pieces;
mod schema;
