-- One row for each customer and month, also where nothing is due.
with customers as (
    select distinct customer_id from {{ ref('priced_subscriptions') }}
)

select c.customer_id, m.month, coalesce(sum(s.monthly_amount), 0) as mrr
from customers c
cross join {{ ref('months') }} m
left join {{ ref('priced_subscriptions') }} s
    on s.customer_id = c.customer_id and s.first_month <= m.month and (s.end_month is null or m.month < s.end_month)
group by 1, 2
