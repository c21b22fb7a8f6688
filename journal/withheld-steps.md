# PromQL steps that depend on a withheld window

**Met, in unit tests:** `increase`, the `_over_time` functions, counters, subqueries and past steps return no value that may lack over 1% of its spans.
**Not measured:** real processes, and the cost while windows are withheld. Otherwise it is one check per selector.

## The problem

Only `rate`, `irate` and the newest value avoided [withheld windows](withheld-windows.md). On real processes a chart had 127 of 241 spans, with a warning.
In a unit test, `increase` over 5 minutes was 240 instead of 300.

## The decision

The planner estimates the share that each step of each selector may lack, propagates it through subqueries, and removes the steps above 1% from the final result.
It uses only times, so pushed-down sums, checkpoints and the row cache need no change. An instant query fails with 503, because an empty result would resolve an alert.

| Input | Its share |
|---|---|
| `increase`, `delta`, `idelta`, `sum_`, `avg_` and `count_over_time` | That of the whole period: two half-empty minutes are 0.07% of a day |
| A counter | That since its last restart. Unusable if its newest window is withheld, or in a subtraction any window since then |
| `rate`, `irate` | None, unless no usable window remains |
| `absent` of a selector, `absent_over_time`, `present_over_time` | None: they behave as in an outage |
| Any other function, or an instant selector | Unusable if one window is withheld, because that window can determine a minimum or a maximum |

| Option (none was built) | Why not |
|---|---|
| Omit the window's samples | A sum gets lower still, `or vector(0)` returns 0, and `absent` fires |
| Omit the step from the selector only | The same for `or`, `absent` and subqueries |
| Extrapolate | The sum is no longer exact |
| Move an alert's range before the withheld windows | A range of an hour would ignore new windows for an hour |

## Limits

- An alert on `increase` over an hour can fail for that hour, unless the stream returns. `rate` continues.
- The share assumes a steady rate, and that each group lacks the same share.
- A step is removed for all series, also if `or` would have supplied a usable operand.
