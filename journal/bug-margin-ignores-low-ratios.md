# The margin of a rare group ignored low ratios

Found by an independent tester (a model).

A group without sampled traces gets the margin of the lowest ratio. That was the cluster's if any rule had the ratio 0, if the rule's set had left the schedule, or if the traces came from the backup of a cluster with a lower ratio.
So 200 spans under a rule of 0.00001 were estimated as 0 ± 4. The schedule now has the lowest ratio above 0, for each set and for all past ones, and gaps count too. `TestMarginCoversLowRuleRatio` failed before.

Left open: a backup records only its lowest ratio. If that is 0, the margins of its rare groups come from the new cluster's ratio and the rules of the backup's unsealed windows.
