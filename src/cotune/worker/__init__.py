"""The step loop, and the job lead's connection to the controller."""

from cotune.worker.run import run_worker

__all__ = ["run_worker"]
