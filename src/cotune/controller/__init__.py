"""Sockets, clock and ledger around the control state machine."""
