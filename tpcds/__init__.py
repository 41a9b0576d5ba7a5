"""TPC-DS, held to PostgreSQL. See `python -m tpcds --help`."""
