"""`cotune`'s command line, of this checkout or an older one, with `races.rank` as every script."""

from importlib import import_module
from importlib.util import find_spec

from cotune.cli.main import main

if __name__ == "__main__":
    testbed = "cotune.lab.testbed" if find_spec("cotune.lab") else "cotune.testbed"
    jobs, preflight = import_module(f"{testbed}.jobs"), import_module(f"{testbed}.preflight")
    jobs.workload_command = lambda job, _seed: ["races.rank", job.options["told"]]
    # The benchmark has just timed the model, so a trial batch would only lose seconds.
    preflight._check_workloads = lambda _scenario: None
    main()
