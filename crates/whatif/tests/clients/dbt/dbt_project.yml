name: subscriptions
profile: subscriptions
flags:
  send_anonymous_usage_stats: false
models:
  subscriptions:
    +persist_docs: { relation: true, columns: true }
seeds:
  subscriptions:
    +schema: raw
    plans:
      +column_types: { monthly_price: "numeric(8,2)" }
    subscriptions:
      +column_types: { discount: "numeric(3,2)" }
