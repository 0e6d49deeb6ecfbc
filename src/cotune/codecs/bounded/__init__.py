"""The coder whose error is bounded by each value's own scale. docs/tuning.md explains it."""
