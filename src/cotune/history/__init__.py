"""The record of a run, its results, and the check of the six promises."""
