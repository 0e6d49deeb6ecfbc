"""The cluster's own store as its callers see it. `cotune.cluster.store` is the other end."""
