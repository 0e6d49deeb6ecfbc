"""The cotune command."""
