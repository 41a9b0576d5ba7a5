version: 2
models:
  - name: priced_subscriptions
    columns:
      - name: subscription_id
        data_tests: [unique, not_null]
  - name: mrr_movements
    description: Monthly recurring revenue, and what moved it.
    columns:
      - name: won
        description: From customers who paid nothing the month before.
