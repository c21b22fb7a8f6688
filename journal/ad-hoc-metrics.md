# Ad hoc metrics

Each stored span counts as the inverse of the probability that its trace was stored.
