"""Sums one round's gradient over the workers of a job."""

from cotune.collective.exchange import TreeExchange
from cotune.collective.interface import Attempt, Exchange, OpenExchange, Report

__all__ = ["Attempt", "Exchange", "OpenExchange", "Report", "TreeExchange"]
