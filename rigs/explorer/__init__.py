"""The protocol explorer: whole jobs in virtual time, under seeded faults.

The real `run_worker` runs every rank, and so the real Round, Roster, Lead and Inbox; the real
Controller plans. Only sockets, the ledger's storage, the store and the model are stood in for.
"""
