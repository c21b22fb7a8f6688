# The ratios average to about the default one, and no generated trace reaches the bounds, so a run shows the cost of the mechanism.
groups:
  - name: sampling
    rules:
      - {sample: sampling_never, ratio: 0, expr: '{ span:parentID = nil && span:id =~ ".*[01]" }'}
      - {sample: sampling_often, ratio: 0.09, expr: '{ span:parentID = nil && span:id =~ ".*2" }'}
      - {keep: sampling_slow, expr: '{ trace:duration > 1h }'}
      - {keep: sampling_large, expr: '{ kind = consumer && trace:spanCount > 100000 }'}
