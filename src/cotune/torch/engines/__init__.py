"""What carries a job's steps: a cluster, or plain PyTorch."""
