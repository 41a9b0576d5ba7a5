select * from (
    select month, mrr, sum(won + changed - lost) over (order by month) as moved from {{ ref('mrr_movements') }}
) totals
where mrr <> moved
