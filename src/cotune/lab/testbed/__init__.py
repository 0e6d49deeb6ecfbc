"""Runs a scenario live, on emulated links."""
