//! Larkspur Mobile's data, queries and scenarios.
