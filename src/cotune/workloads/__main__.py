from runpy import run_module

run_module("cotune.lab.workloads", run_name="__main__")
