with changes as (
    select *, coalesce(lag(mrr) over (partition by customer_id order by month), 0) as previous
    from {{ ref('customer_mrr') }}
)

select
    month,
    sum(mrr) as mrr,
    sum(case when previous = 0 then mrr else 0 end) as won,
    sum(case when previous > 0 and mrr > 0 then mrr - previous else 0 end) as changed,
    sum(case when mrr = 0 then previous else 0 end) as lost
from changes
group by month
