{{ config(materialized='incremental', unique_key='month', grants={'select': ['public']}) }}

select month, mrr from {{ ref('mrr_movements') }}
{% if is_incremental() %}
where month >= (select max(month) from {{ this }})
{% endif %}
