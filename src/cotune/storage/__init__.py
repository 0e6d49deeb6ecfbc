"""What outlasts a process: the ledger, how its replicas rejoin, and checkpoints."""
