"""Policies that `joint` is compared with."""
