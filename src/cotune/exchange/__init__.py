"""Moves one round's gradient between the workers of a job."""

from cotune.exchange.attempt import Attempt, Report
from cotune.exchange.exchange import Exchange

__all__ = ["Attempt", "Exchange", "Report"]
