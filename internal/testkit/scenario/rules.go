package scenario

const ruleFileName = "rules.yaml"

// baseRules is in every rule set. A scenario appends further rules to its group.
const baseRules = `groups:
  - name: checkout
    rules:
      - record: spans
        expr: '{} | count_over_time() by (status)'
      - record: latency
        expr: '{} | quantile_over_time(duration, 0.5, 0.99) by (name)'
      - record: revenue
        expr: '{} | sum_over_time(span.order.amount) by (name)'
      - record: latency_histogram
        expr: '{ span:parentID = nil } | histogram_over_time(duration)'
`

// The rule sets of the rollout scenario. Each adds, edits and removes one rule of its predecessor.
const (
	initialRules = baseRules + `
      - record: slow_spans
        expr: '{ duration > 500ms } | rate() by (name)'
      - record: mean_order
        expr: '{} | avg_over_time(span.order.amount)'
`
	firstChangeRules = baseRules + `
      - record: slow_spans
        expr: '{ duration > 250ms } | rate() by (name)'
      - record: customers
        expr: '{} | count_distinct_over_time(span.customer.id) by (name)'
`
	secondChangeRules = baseRules + `
      - record: slow_spans
        expr: '{ duration > 250ms } | rate() by (name, status)'
      - record: largest_order
        expr: '{} | max_over_time(span.order.amount)'
`
)

const (
	customerRuleName  = "spans_by_customer"
	customerMaxGroups = "50"
	cardinalityRules  = baseRules + `
      - record: ` + customerRuleName + `
        expr: '{ span.customer.id != nil } | count_over_time() by (span.customer.id)'
        max_groups: ` + customerMaxGroups + "\n"
)
