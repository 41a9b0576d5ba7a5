//! `twin` holds the kernels equal to the row-at-a-time definitions, and `postgresql` holds those equal to PostgreSQL.

mod foreign;
mod functions;
mod generate;
mod lanes;
mod lookups;
mod nested;
mod postgresql;
mod running;
mod stopping;
mod ties;
mod twin;
