{{ config(materialized='table', indexes=[{'columns': ['month']}]) }}

select day::date as month
from generate_series(date '2026-01-01', date '2026-06-01', interval '1 month') as day
