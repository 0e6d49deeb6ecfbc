"""A module for each kind of step, and what they share."""
