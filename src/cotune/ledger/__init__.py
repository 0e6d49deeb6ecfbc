"""The replicated ledger: a thin, fenced client of etcd."""
