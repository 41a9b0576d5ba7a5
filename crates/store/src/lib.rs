//! Immutable, checksummed segments on one disk.
