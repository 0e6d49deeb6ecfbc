"""Moves one round's gradient between the workers of a job."""

from cotune.collective.attempt import Attempt, Report
from cotune.collective.exchange import Exchange

__all__ = ["Attempt", "Exchange", "Report"]
