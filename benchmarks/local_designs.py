"""Compares designs for local steps: real training at each workload's own annealed budget.

    python benchmarks/local_designs.py resnet --pods 2 --design exact --design steps=8,delay=8

A design is a list of `Design`'s fields. Each run prints one line of JSON.
"""

import json
import multiprocessing
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import islice, product

import numpy as np
import torch
import typer

from cotune.codecs import ladder
from cotune.codecs.chunks import split
from cotune.lab.workloads.catalogue import SET_ASIDE, find
from cotune.torch.clipping import Clipping
from cotune.torch.gradients import Gradients
from cotune.torch.lookahead import Lookahead

EVALUATIONS = 4


@dataclass
class Design:
    steps: float = 8
    bits: float = 32
    # Steps between sending a change and merging the mean.
    delay: float = 0
    fragments: float = 1
    lookahead: float = 1
    # The pods' own rate, and the mean change, are multiplied by the number of pods to this power.
    inner: float = 0
    outer: float = 0
    # Instead, the mean change is stretched this far toward the length of the pods' own.
    stretch: float = 0
    momentum: float = 0
    # Streaming DiLoCo's merge: the share of its own weights that a pod keeps. 0: correct them.
    keep: float = 0
    # The share of its difference from the mean, as it was when sent, that a pod gives up.
    pull: float = 1
    average_state: float = 0


class Pod:
    def __init__(self, workload, seed):
        self.workload = workload
        self.model = workload.seeded_model(seed)
        self.optimizer = workload.optimizer(self.model.parameters())
        self.gradients = Gradients(self.model, self.optimizer)
        self.hooks = ExitStack()
        self.hooks.enter_context(self.gradients.collected_during_backward())
        self.lookahead, self.clipping = Lookahead(self.optimizer), Clipping(workload.max_grad_norm)

    def step(self, samples, rate, looks_ahead):
        gradients = self.gradients
        gradients.begin()
        loss, count = self.workload.loss(self.model, self.workload.batch(samples))
        gradients.backward(loss, None)
        gradients.end()
        gradients.total[:] = gradients.local
        self.clipping.apply(gradients.total, int(count), np.zeros(0, np.float32), 32, 1)
        gradients.hand_to_optimizer(gradients.used)
        for group in self.optimizer.param_groups:
            group["lr"] = rate
        self.lookahead.step(1 if looks_ahead else 32)

    def read(self):
        return torch.cat([p.detach().reshape(-1) for p in self.gradients.parameters]).numpy()

    def write(self, flat):
        self.gradients.total[:] = flat
        self.gradients.adopt_weights()


class Fragment:
    def __init__(self, chunks, design, pods, anchor):
        self.chunks, self.design, self.anchor = chunks, design, anchor
        self.span = slice(chunks[0].start, chunks[-1].stop)
        self.coders = [
            [ladder.coder(design.bits, chunk.shapes, pod, chunk.start) for pod in range(pods)]
            for chunk in chunks
        ]
        self.sent, self.velocity, self.due = None, 0.0, None

    def send(self, weights, step):
        self.sent = weights[:, self.span] - self.anchor[self.span]
        self.due = step + self.design.delay

    def merge(self, weights, step):
        design, span, pods = self.design, self.span, len(weights)
        mean = np.empty(span.stop - span.start, np.float32)
        for chunk, coders in zip(self.chunks, self.coders, strict=True):
            part = slice(chunk.start - span.start, chunk.stop - span.start)
            if design.bits == 32:
                mean[part] = self.sent[:, part].sum(axis=0)
                continue
            payloads = [c.encode(self.sent[pod, part], step) for pod, c in enumerate(coders)]
            if pods > 2:
                payloads = [coders[0].merge(payloads)]
            for coder in coders:
                coder.finish(payloads, mean[part])
                coder.commit()
                coder.scale_residuals(design.pull)
        mean *= pods**design.outer / pods
        if design.stretch:
            own, shared = np.square(self.sent).mean(), np.square(self.sent.mean(axis=0)).mean()
            mean *= (own / (shared + 1e-30)) ** (design.stretch / 2)
        if design.momentum:
            self.velocity = design.momentum * self.velocity + mean
            mean += design.momentum * self.velocity
        unsent = weights[:, span] - self.anchor[span] - self.sent
        unsent += (1 - design.pull) * (self.sent - mean)
        self.anchor[span] += mean
        if design.keep:
            unsent = design.keep * (weights[:, span] - self.anchor[span])
        weights[:, span] = self.anchor[span] + unsent
        self.due = None


def average(tensors):
    if torch.is_tensor(tensors[0]) and tensors[0].is_floating_point():
        mean = torch.stack(tensors).mean(dim=0)
        for tensor in tensors:
            tensor.copy_(mean)


def run(case):
    name, count, words, seed = case
    workload = find(name)
    if workload.budget is None:
        workload = replace(workload, budget=600, schedule=lambda done: min(1, 2 - 2 * done))
    each = max(1, workload.batch_size // count)
    exact = words.startswith("exact")
    fields = (word.split("=") for word in words.split(",") if word != "exact")
    design = Design(**{"lookahead": not exact} | {key: float(value) for key, value in fields})
    pods = [Pod(workload, seed) for _ in range(1 if exact else count)]
    random = np.random.default_rng(seed)
    order = (n for _ in iter(int, 1) for n in random.permutation(workload.samples).tolist())
    anchor, chunks = pods[0].read(), split(pods[0].gradients.shapes)
    parts = [p for p in np.array_split(np.arange(len(chunks)), int(design.fragments)) if len(p)]
    fragments = [Fragment(chunks[p[0] : p[-1] + 1], design, count, anchor) for p in parts]
    losses = []
    for step in range(1, workload.budget + 1):
        rate = workload.rate_at(step, 1) * count**design.inner
        for pod in pods:
            pod.step(list(islice(order, each * count // len(pods))), rate, design.lookahead)
        last = step == workload.budget
        sending = [
            fragment
            for index, fragment in enumerate(fragments)
            if last or (step + index * design.steps // len(fragments)) % design.steps == 0
        ]
        if not exact and (sending or any(fragment.due == step for fragment in fragments)):
            weights = np.stack([pod.read() for pod in pods])
            for fragment in fragments:
                if fragment.due == step or (last and fragment.due):
                    fragment.merge(weights, step)
                if fragment in sending:
                    fragment.send(weights, step)
                    if last or not design.delay:
                        fragment.merge(weights, step + last)
            for pod, flat in zip(pods, weights, strict=True):
                pod.write(anchor if last else flat)
            if design.average_state and sending:
                for states in zip(*(pod.optimizer.state.values() for pod in pods), strict=True):
                    for key in states[0]:
                        average([state[key] for state in states])
        if step * EVALUATIONS // workload.budget > len(losses):
            own = pods[0].read()
            pods[0].write(own if exact else anchor)
            losses.append(float(f"{workload.held_out_loss(pods[0].model):.4g}"))
            pods[0].write(own)
    return {"name": name, "pods": count, "design": words, "seed": seed, "losses": losses}


def main(
    names: list[str],
    design: list[str] | None = None,
    pods: list[int] | None = None,
    seed: list[int] | None = None,
    processes: int = 1,
) -> None:
    if closed := SET_ASIDE.intersection(names):
        raise typer.BadParameter(f"{min(closed)} is set aside")
    cases = product(seed or [0], design or ["exact"], pods or [2], names)
    cases = [(name, count, words, each) for each, words, count, name in cases]
    with multiprocessing.get_context("spawn").Pool(processes, torch.set_num_threads, (1,)) as pool:
        for result in pool.imap_unordered(run, cases):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(main)
