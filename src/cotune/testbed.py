"""Emulated links for your own programs."""

from cotune.lab.testbed import network, sandbox, shaping, tenants

__all__ = ["network", "sandbox", "shaping", "tenants"]
