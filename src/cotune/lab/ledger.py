"""The ledger of a simulation or a model: a dictionary."""

from cotune.controller.core.records import decode_entry
from cotune.core.entries import Entry
from cotune.core.transactions import Transaction


def write(values: dict[str, bytes], transaction: Transaction) -> list[Entry]:
    """Apply a transaction that holds, and return the entries that it saves."""
    named = transaction.delete_prefixes
    # No key of the controller's begins another, so whole keys spare a scan of a large fleet's.
    for key in named if all(key in values for key in named) else transaction.deletes(values):
        values.pop(key, None)
    values.update(transaction.put)
    return [entry for item in transaction.put.items() if (entry := decode_entry(*item))]
