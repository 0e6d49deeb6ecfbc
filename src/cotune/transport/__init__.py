"""Authenticated, framed and paced sockets."""
