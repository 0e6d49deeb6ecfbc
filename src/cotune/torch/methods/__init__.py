"""The ways in which workers' steps become the job's: by a sum of gradients, or by streaming.

The cluster's engine and the emulation both call these, so each algorithm is written once.
"""
