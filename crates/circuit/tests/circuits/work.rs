//! How little a circuit computes.
