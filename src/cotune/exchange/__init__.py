"""Moves one round's gradient between the workers of a job."""
