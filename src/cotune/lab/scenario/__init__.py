"""Scenario and recording files, loads and faults."""
