{% snapshot plan_history %}
{{ config(unique_key='plan_id', strategy='check', check_cols=['monthly_price']) }}

select * from {{ ref('plans') }}
{% endsnapshot %}
