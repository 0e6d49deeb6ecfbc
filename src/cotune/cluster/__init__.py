"""A cluster's file, credentials and nodes, the supervisor of etcd, and the store."""

from cotune.cluster.admin import issue_ticket, wait_until_ready
from cotune.cluster.folder import create_cluster, find_cluster
from cotune.cluster.model import Cluster, Node
from cotune.cluster.status import Health, health

__all__ = [
    "Cluster",
    "Health",
    "Node",
    "create_cluster",
    "find_cluster",
    "health",
    "issue_ticket",
    "wait_until_ready",
]
