"""Times whatif's scenarios on one core against DuckDB on one thread. See docs/speed.md."""
