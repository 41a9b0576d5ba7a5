select
    s.subscription_id,
    s.customer_id,
    date_trunc('month', s.starts_on)::date as first_month,
    date_trunc('month', s.ends_on)::date as end_month,
    round(s.seats * p.monthly_price * (1 - s.discount), 2) as monthly_amount
from {{ ref('subscriptions') }} s
join {{ ref('plans') }} p using (plan_id)
