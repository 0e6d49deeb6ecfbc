"""Whole runs that note, at every step, what each candidate measurement of harm would need.

python benchmarks/harm_lab.py OUT.npz NAME BITS LOCAL_STEPS SEED BUDGET_SHARE [SWITCH_SHARE]
"""

import copy
import sys
import time
from dataclasses import replace

import numpy as np
import torch

from cotune.codecs import ladder
from cotune.codecs.chunks import split
from cotune.collective.core.norms import survey
from cotune.lab.workloads.catalogue import SET_ASIDE, find
from cotune.torch.clipping import Clipping
from cotune.torch.gradients import Gradients
from cotune.torch.lookahead import Lookahead

BUDGETS = {"deep-lm": 600, "wide-lm": 400, "glyphs": 1000, "tiny-lm": 1000}
MEMORIES = np.array([4, 16, 64, 256])
WIDE, NARROW, BRANCH = 1 << 16, 2048, 48


class Replica:
    def __init__(self, workload, model, state=None):
        self.workload, self.model = workload, copy.deepcopy(model)
        self.optimizer = workload.optimizer(self.model.parameters())
        if state:
            self.optimizer.load_state_dict(copy.deepcopy(state))
        self.gradients = Gradients(self.model, self.optimizer)
        self.lookahead, self.clipping = Lookahead(self.optimizer), Clipping(workload.max_grad_norm)

    def gradient(self, batch):
        self.gradients.begin()
        with self.gradients.collected_during_backward():
            loss, count = self.workload.loss(self.model, batch)
            self.gradients.backward(loss, ready=None)
        self.gradients.end()
        return self.gradients.local.copy(), loss.item(), int(count)

    def update(self, total, count, step, bits=32, sketch=None, lead_bits=None):
        self.gradients.total[:] = total
        sketch = np.zeros(0, np.float32) if sketch is None else sketch
        self.clipping.apply(self.gradients.total, count, sketch, bits, step)
        self.gradients.hand_to_optimizer(np.ones_like(self.gradients.used))
        for group in self.optimizer.param_groups:
            group["lr"] = self.workload.rate_at(step, 1)
        self.lookahead.step(lead_bits or bits)

    def weights(self):
        return torch.cat([p.detach().reshape(-1) for p in self.gradients.parameters]).numpy()

    def lead(self):
        leads = self.lookahead._offsets
        parts = [leads[p] if p in leads else torch.zeros_like(p) for p in self.gradients.parameters]
        return torch.cat([p.detach().reshape(-1) for p in parts]).numpy()

    def set(self, flat):
        self.gradients.total[:] = flat
        self.gradients.adopt_weights()

    def fork(self):
        return Replica(self.workload, self.model, self.optimizer.state_dict())


class Spine:
    def __init__(self, bits, shapes):
        self.chunks = split(shapes)
        self.coders = [
            [ladder.coder(bits, c.shapes, pod, c.start) for pod in (0, 1)] for c in self.chunks
        ]

    def add(self, parts, step):
        out = np.empty_like(parts[0])
        for chunk, coders in zip(self.chunks, self.coders, strict=False):
            span = slice(chunk.start, chunk.stop)
            payloads = [coder.encode(parts[pod][span], step) for pod, coder in enumerate(coders)]
            for coder in coders:
                coder.finish(payloads, out[span])
                coder.commit()
        return out

    def scale(self, share):
        if share < 1:
            for coders in self.coders:
                for coder in coders:
                    coder.scale_residuals(share)

    def residual(self, pod):
        return np.concatenate(
            [
                np.zeros(c.stop - c.start, np.float32)
                if k[pod].own.residual is None
                else k[pod].own.residual
                for c, k in zip(self.chunks, self.coders, strict=False)
            ]
        )


def run(name, bits, local, seed, share, switch=0.0):
    assert name not in SET_ASIDE
    workload = find(name)
    budget = round((workload.budget or BUDGETS[name]) * share)
    workload = replace(workload, budget=budget)
    random = np.random.default_rng(seed)
    half = max(1, workload.batch_size // 2)
    epochs = (budget + BRANCH) * 2 * half // workload.samples + 1
    order = np.concatenate([random.permutation(workload.samples) for _ in range(epochs)])

    def batches(step):
        return [
            workload.batch(order[(2 * step - 2 + pod) * half :][:half].tolist()) for pod in (0, 1)
        ]

    def exact_step(replica, step):
        sums, losses, counts = zip(*map(replica.gradient, batches(step)), strict=True)
        replica.update(sums[0] + sums[1], sum(counts), step)
        return sum(losses) / sum(counts)

    main = Replica(workload, workload.seeded_model(seed))
    probe = workload.batch(random.integers(workload.samples, size=2 * half).tolist())
    marks = set(np.linspace(0, budget, 25).round().astype(int) // local * local) | {budget}
    notes = {key: [] for key in ("held_out", "loss", "probe", "wide", "narrow", "branches", "rate")}
    notes["held_out"].append((0, workload.held_out_loss(main.model)))
    first = int(switch * budget) // local * local + 1
    forks = {int(budget * at) // local * local + 1 for at in ((switch,) if switch else (0.15, 0.5))}
    plain = bits == 32 and local == 1
    pods = shadow = None
    for step in range(1, budget + 1):
        if step in forks and not plain:
            with torch.random.fork_rng():
                branch = main.fork()
                notes["branches"].append(
                    [step] + [exact_step(branch, s) for s in range(step, step + BRANCH)]
                )
        if plain or step < first:
            loss = exact_step(main, step)
        else:
            if shadow is None:
                shadow, spine = main.fork(), Spine(bits, main.gradients.shapes)
                pods = [main, main.fork()] if local > 1 else [main, main]
                base = now = main.weights()
                size = len(now)
                picks = np.sort(random.permutation(size)[:WIDE])
                narrow = random.permutation(len(picks))[:NARROW]
                # errors and exact updates at each memory; gradients, lead, residuals, decoded
                rows = np.zeros((14, len(picks)), np.float32)
                keep = (1 - 1 / MEMORIES).astype(np.float32)[:, None]
            sums, losses, counts = zip(
                *(pod.gradient(b) for pod, b in zip(pods, batches(step), strict=False)), strict=True
            )
            count, loss = sum(counts), sum(losses) / sum(counts)
            rows[8], rows[9] = sums[0][picks] / count, sums[1][picks] / count
            notes["wide"].append(rows @ rows.T * (size / len(picks)))
            notes["narrow"].append(rows[:, narrow] @ rows[:, narrow].T * (size / NARROW))
            shadow.set(now)
            shadow.update(sums[0] + sums[1], count, step)
            exact = shadow.weights()[picks] - now[picks]
            if local == 1:
                sketch = survey(sums[0], bits, step)[1] + survey(sums[1], bits, step)[1]
                decoded = spine.add(sums, step)
                main.update(decoded, count, step, bits, sketch)
                spine.scale(main.clipping.take_residual_share())
                after = main.weights()
                rows[13] = decoded[picks] / count
            else:
                for pod, total, n in zip(pods, sums, counts, strict=False):
                    pod.update(total, n, step, lead_bits=bits)
                if step % local == 0 or step == budget:
                    base = after = base + spine.add([p.weights() - base for p in pods], step) / 2
                    for pod in pods:
                        pod.set(base)
                else:
                    after = (pods[0].weights() + pods[1].weights()) / 2
            lead = (
                main.lead()[picks] if local == 1 else (pods[0].lead() + pods[1].lead())[picks] / 2
            )
            rows[0:4] = rows[0:4] * keep + (after[picks] - now[picks] - (lead - rows[10]) - exact)
            rows[4:8] = rows[4:8] * keep + exact
            rows[10] = lead
            rows[11], rows[12] = (
                spine.residual(pod)[picks] / (count if local == 1 else 2) for pod in (0, 1)
            )
            now = after
        notes["loss"].append(loss)
        notes["rate"].append(workload.rate_at(step, 1))
        if not np.isfinite(loss):
            break
        if step % 8 == 0:
            with torch.no_grad():
                main.model.eval()
                total, n = workload.loss(main.model, probe)
                main.model.train()
            notes["probe"].append(float(total / n))
        if step in marks:
            notes["held_out"].append((step, workload.held_out_loss(main.model)))
    upper = np.triu_indices(14)
    for key in ("wide", "narrow"):
        grams = np.array(notes[key], np.float32).reshape(-1, 14, 14)[:, upper[0], upper[1]]
        notes[key] = grams[: len(grams) // 8 * 8].reshape(-1, 8, len(upper[0])).mean(axis=1)
    return notes


if __name__ == "__main__":
    torch.set_num_threads(1)
    out, name, bits, local, seed, *shares = sys.argv[1:]
    began = time.time()
    np.savez_compressed(out, **run(name, float(bits), int(local), int(seed), *map(float, shares)))
    print(*sys.argv[2:], f"{time.time() - began:.0f} s")
