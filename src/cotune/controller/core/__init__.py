"""The whole controller as a state machine."""
