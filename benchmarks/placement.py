"""Follows `cotune place` by real relaunches, and times the fleet before and after. Live training.

    python benchmarks/placement.py --jobs 12 [--padding 0.2] [--json]

Each job has no option, and one worker in each of two pods, under one `fleet_cap`. Once all have
made `--steps`, the advised jobs get SIGTERM and are launched again, and all make as many more.
Paces are geometric means over jobs, of a step's mean time over that of workers which exchange
nothing. It needs two cores a job, unless padding leaves them idle. Exits with 1 if a step is lost
or done twice, or the pace afterwards is over 1.15.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from statistics import geometric_mean

import no_harm
import tomlkit

from cotune.lab.workloads.catalogue import find

MODELS = ("lstm-lm", "student", "vit", "conv-lm")
FLOOR, WARM_UP_STEPS, GIVE_UP_S = 1.15, 10, 1800
# With every job's gradient in fp32, the link takes so many times their compute.
CROWDING = 10


def train(name, padding_s, log):
    from cotune.lab.workloads.script import loader
    from cotune.torch import Job

    workload = find(name)
    model = workload.seeded_model(1)
    optimizer, clip = workload.optimizer(model.parameters()), workload.max_grad_norm
    job = Job(model, optimizer, loader(workload), max_steps=10**6, max_grad_norm=clip)
    with open(log, "a", buffering=1) as lines:
        for step in job.steps():
            for batch in step:
                time.sleep(padding_s)
                loss, count = workload.loss(model, batch)
                step.backward(loss, count=count)
            if step.commit().outcome != "aborted":
                print(job.own_steps, time.time(), file=lines)


class Launch:
    def __init__(self, stack, model, padding_s, log, variables, pods):
        command = [sys.executable, __file__, "--rank"]
        variables = no_harm.ENVIRONMENT | variables | {"OMP_NUM_THREADS": "1"}
        variables |= {"WORLD_SIZE": str(len(pods)), "COTUNE_STASH": f"{log}.stash"}
        self.log, self.ranks = log, []
        log.touch()
        self._before = len(self.steps())
        for rank, pod in enumerate(pods):
            order = json.dumps([model, padding_s, f"{log}.{rank}" if rank else str(log)])
            own = variables | {"RANK": str(rank), "COTUNE_POD": str(pod)}
            self.ranks.append(stack.enter_context(subprocess.Popen([*command, order], env=own)))
            stack.callback(self.ranks[-1].kill)

    def steps(self):
        """(number, time) of each, in all of the job's launches."""
        return [tuple(map(float, it.split())) for it in self.log.read_text().split("\n")[:-1]]

    def made(self):
        if any(rank.poll() is not None for rank in self.ranks):
            raise no_harm.RunFailed(f"a rank of {self.log.name} has exited")
        return self.steps()[self._before :]

    def stop(self):
        for rank in self.ranks:
            rank.terminate()
        for rank in self.ranks:
            rank.wait(GIVE_UP_S)


def step_times(launches, steps):
    """By job, over the same span: from when all are warm until all have made so many more."""

    def until_all_have(least, since):
        deadline = time.time() + GIVE_UP_S
        while True:
            made = {k: [at for _, at in it.made() if at > since] for k, it in launches.items()}
            if min(map(len, made.values())) >= least:
                return made
            if time.time() > deadline:
                raise no_harm.RunFailed("the jobs make too few steps")
            time.sleep(0.5)

    until_all_have(WARM_UP_STEPS, 0)
    made = until_all_have(steps, time.time())
    return {job: (ends[-1] - ends[0]) / (len(ends) - 1) for job, ends in made.items()}


def ask(folder, *words):
    command = [sys.executable, "-m", "cotune", *words]
    variables = no_harm.ENVIRONMENT | {"COTUNE_CLUSTER": str(folder)}
    return subprocess.run(
        command, env=variables, stdout=subprocess.PIPE, check=True
    ).stdout.decode()


def simulated_s(scenario, live_s, folder):
    """Each job's step in `cotune scenario`, cut to budgets that would end together live."""
    steps = {job: round(300 * max(live_s.values()) / seconds) for job, seconds in live_s.items()}
    for table in scenario["jobs"]:
        table["max_steps"] = steps[table["name"]]
    (path := folder / "now.toml").write_text(tomlkit.dumps(scenario))
    jobs = json.loads(ask(folder, "simulate", str(path), "--json"))["jobs"]
    return {job["name"]: job["time_to_loss_s"] / steps[job["name"]] for job in jobs}


def measure(options, folder, stack):
    models = {f"job-{it}": options.models[it % len(options.models)] for it in range(options.jobs)}

    def launch(job, log, variables, pods):
        return Launch(stack, models[job], options.padding, folder / log, variables, pods)

    lone = {(job, it): launch(job, f"{job}-alone-{it}", {}, [0]) for job in models for it in (0, 1)}
    lone_s = step_times(lone, options.steps)
    compute_s = {job: max(lone_s[job, 0], lone_s[job, 1]) for job in models}
    for each in lone.values():
        each.stop()
    sizes = {job: sum(it.nbytes for it in find(models[job]).model().parameters()) for job in models}
    cap = sum(sizes[job] / compute_s[job] for job in models) / CROWDING
    admit = stack.enter_context(no_harm.cluster(cap))
    tickets = {job: admit(job) for job in models}
    cluster = Path(tickets["job-0"]["COTUNE_TICKET"]).parent
    launches = {job: launch(job, job, tickets[job], [0, 1]) for job in models}
    before_s = step_times(launches, options.steps)
    scenario = tomlkit.parse(ask(cluster, "scenario"))
    print(ask(cluster, "explain", "job-0"), ask(cluster, "place"), file=sys.stderr)
    swaps = json.loads(ask(cluster, "place", "--json"))["swaps"]
    moves = {move["job"]: move for swap in swaps for move in swap["moves"]}
    for job, move in moves.items():
        launches[job].stop()
        pods = [pod for pod, size in move["pod_sizes"].items() for _ in range(size)]
        launches[job] = launch(job, job, tickets[job], pods)
    after_s = step_times(launches, options.steps)
    for each in launches.values():
        each.stop()

    def pace(times):
        return geometric_mean(times[job] / compute_s[job] for job in models)

    numbers = {job: [0, *(int(n) for n, _ in it.steps())] for job, it in launches.items()}
    jumps = [(job, a, b) for job, its in numbers.items() for a, b in pairwise(its) if b != a + 1]
    return {
        "before_over_compute": pace(before_s),
        "simulated_over_compute": pace(simulated_s(scenario, before_s, folder)),
        "forecast_over_compute": pace(before_s | {k: it["forecast_s"] for k, it in moves.items()}),
        "after_over_compute": pace(after_s),
        "restarts": sum(swap["restarts"] for swap in swaps),
        "steps_out_of_turn": jumps,
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--jobs", type=int, default=12)
    parser.add_argument("--models", nargs="+", default=MODELS, help="the jobs take them in turn")
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--padding", type=float, default=0.0, help="seconds added to a micro-batch")
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--rank", type=json.loads, help=argparse.SUPPRESS)
    if (options := parser.parse_args()).rank:
        return train(*options.rank)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        result = measure(options, Path(folder), stack)
    print(json.dumps(result, indent=None if options.json else 2))
    sys.exit(bool(result["steps_out_of_turn"]) or result["after_over_compute"] > FLOOR)


if __name__ == "__main__":
    main()
