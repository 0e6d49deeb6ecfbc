"""PyTorch makes its pool of threads again after a fork, and threads that race to do so fail."""

import os
from functools import cache
from threading import Thread

import torch


@cache
def mend_thread_pool() -> None:
    """Before several new threads use PyTorch. Each touches the pool in its first call."""
    (first := Thread(target=torch.get_num_threads)).start()
    first.join()


os.register_at_fork(after_in_child=mend_thread_pool.cache_clear)
