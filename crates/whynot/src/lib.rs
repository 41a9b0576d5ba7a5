//! Relaxations of a query, and the search for those that explain a missing row.
