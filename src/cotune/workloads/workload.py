"""What a workload of your own is built from."""

from cotune.lab.workloads.workload import Workload, cross_entropy

__all__ = ["Workload", "cross_entropy"]
