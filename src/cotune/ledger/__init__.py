"""Keys and values in etcd, written by one fenced leader."""

from cotune.ledger.client import Ledger
from cotune.ledger.members import LedgerAccess, LedgerUnavailable
from cotune.ledger.term import Term

__all__ = ["Ledger", "LedgerAccess", "LedgerUnavailable", "Term"]
