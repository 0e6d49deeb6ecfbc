"""Keys and values in etcd, written by one fenced leader."""

from cotune.storage.ledger.client import Ledger
from cotune.storage.ledger.members import LedgerAccess, LedgerUnavailable
from cotune.storage.ledger.term import Term

__all__ = ["Ledger", "LedgerAccess", "LedgerUnavailable", "Term"]
