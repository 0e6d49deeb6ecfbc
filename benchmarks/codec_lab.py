"""Trains with an experimental low-rank codec, simulated in floating point; see journal/low-rank.md.

python benchmarks/codec_lab.py model=wide-lm a=2 steps=480 bits=0.0625 fb=2
"""

import sys
from math import prod

import numpy as np
import torch

from cotune.codecs import factored, ladder
from cotune.core.configuration import Setting
from cotune.workloads.catalogue import find
from cotune.workloads.emulation import EmulatedJob

OPTIONS = dict(
    model="wide-lm", a=2, steps=480, seed=0, bits=0.0625, fb=2, shared=0, norm=0.0, source="owed",
    decay=1.0, gain=1.0, iters=1, warm=1, vb=2, alloc=0.0, lead=0.0, real=0, late=0.0, hist=0,
    mom=0.0, lr=1.0, beta=0.0, core=0.0, oracle=0, kmax=128, forget=0.98, every=8, mix="2", ilead=0.0,
    graded=0, ahead=0.0, passes=4, delay=0, comp=0.0, each=0, clip=0, memory=0.97, exact="", gamma=0.0, keep=0.9, floor=1e-3, small=0,
)  # fmt: skip
for argument in sys.argv[1:]:
    key, value = argument.split("=")
    OPTIONS[key] = type(OPTIONS[key])(value)
o = type("Options", (), OPTIONS)
VARIANCE = {1: 0.57, 2: 0.133, 4: 0.0115, 8: 0.0001}
SPACING = {1: 1.596, 2: 0.9957, 3: 0.586, 4: 0.3352, 6: 0.104, 8: 0.0308}


def rounded(factor, bits):
    """Each column to evenly spaced levels, with the scale of least error."""
    step = factor.square().mean(0).sqrt() * SPACING[bits] + 1e-30
    half = 2 ** (bits - 1)
    levels = (factor / step).floor().clamp(-half, half - 1) + 0.5
    return levels * ((levels * factor).sum(0) / levels.square().sum(0))


def graded(factor):
    """More bits for the leading columns and fewer for the rest, about 3 on average."""
    if not o.graded:
        return rounded(factor, o.fb)
    rank = factor.shape[1]
    cuts = [-(-rank // 8), -(-rank // 2)]
    parts = zip(factor.tensor_split(cuts, 1), (6, 3, 2), strict=True)
    return torch.cat([rounded(part, bits) for part, bits in parts], 1)


def orthonormal(factor):
    return torch.linalg.qr(factor)[0]


def rotated(values, bits):
    """Stands in for rotated quantisation, by adding noise of the same size."""
    variance = VARIANCE[bits]
    return values + torch.randn_like(values) * (values.square().mean() * variance).sqrt()


class Matrix:
    def __init__(self, shape, rank):
        self.shape, self.rank = shape, rank
        self.right = [torch.randn(shape[1], rank) for _ in range(2)]
        self.rows, self.columns = torch.zeros(2, shape[0], 1), torch.zeros(2, 1, shape[1])
        self.history = []
        self.decoded = torch.full(shape, 1e-9)

    def scales(self, pod, owed, fresh):
        if not o.norm:
            return 1.0
        squares = (owed if o.source == "owed" else fresh).square()
        keep = 0.0 if o.source == "owed" else 0.98 if o.core else o.keep
        self.rows[pod] = keep * self.rows[pod] + squares.mean(1, keepdim=True)
        self.columns[pod] = keep * self.columns[pod] + squares.mean(0, keepdim=True)
        rows, columns = (
            s / (s.mean() + 1e-30) + o.floor for s in (self.rows[pod], self.columns[pod])
        )
        return rows ** (o.norm / 2) * columns ** (o.norm / 2)

    def own(self, pod, matrix):
        right = self.right[pod] if o.warm else torch.randn(self.shape[1], self.rank)
        for _ in range(o.iters - 1):
            right = matrix.T @ orthonormal(matrix @ orthonormal(right))
        left = graded(orthonormal(matrix @ orthonormal(right)))
        gram = left.T @ left + 1e-6 * torch.eye(self.rank)
        self.right[pod] = torch.linalg.solve(gram, left.T @ matrix).T
        return left, graded(self.right[pod])

    def code(self, owed, fresh):
        if o.shared:
            right = orthonormal(self.right[0])
            left = orthonormal(sum(rounded(m @ right, o.fb) for m in owed))
            rights = [rounded(m.T @ left, o.fb) for m in owed]
            self.right[0] = sum(rights)
            return [left @ right.T for right in rights]
        if o.hist and self.history:
            # Both pods know the factors of past steps, so a small core in their span is cheap.
            lefts, rights = (
                orthonormal(torch.cat(f, 1)[:, : min(self.shape) // 2])
                for f in zip(*self.history, strict=True)
            )
        sent, factors = [], []
        for pod in range(2):
            seen = self.decoded if o.source == "sent" else fresh[pod]
            scale, core = self.scales(pod, owed[pod], seen), 0.0
            if o.hist and self.history:
                core = lefts @ rotated(lefts.T @ owed[pod] @ rights, 1) @ rights.T
            left, right = self.own(pod, (owed[pod] - core) / scale)
            factors.append((left, right))
            sent.append(left @ right.T * scale * o.gain + core)
        self.decoded = sum(sent)
        self.history = (factors + self.history)[: o.hist]
        return sent


class Transform(Matrix):
    """Coefficients in the leading eigenvectors of past gradients, and a low-rank rest."""

    # Shares of the coefficients at 8, 4, 2 and 1 bits.
    MIXES = {"1": (0, 0.02, 0.08, 0.9), "2": (0.01, 0.09, 0.4, 0.5), "3": (0.03, 0.27, 0.7, 0)}

    def __init__(self, shape, rank, budget):
        super().__init__(shape, rank)
        self.k = [min(side, o.kmax) for side in shape]
        shares = np.array(self.MIXES[o.mix])
        count = min(prod(self.k), budget / (shares @ (8, 4, 2, 1) + 1 / 16))
        self.widths = np.repeat(
            (8, 4, 2, 1), np.diff(np.cumsum([0, *shares]) * count / 64 // 1).astype(int)
        )
        self.variance = torch.tensor([VARIANCE[w] for w in self.widths])[:, None]
        self.spent = 64 * self.widths.sum() + 4 * len(self.widths)
        order = torch.outer(*(torch.arange(k) + 2.0 for k in self.k)).flatten().argsort()
        self.order = order[: 64 * len(self.widths)]
        self.bases = [
            orthonormal(torch.randn(side, k)) for side, k in zip(shape, self.k, strict=True)
        ]
        self.covariances = [torch.zeros(side, side) for side in shape]
        self.steps, self.last, self.scale = 0, 0.0, 1.0

    def code(self, owed, fresh):
        lefts, rights = self.bases
        sent, late = [], 0
        for pod in range(2):
            matrix = owed[pod] / self.scale
            picked = (lefts.T @ matrix @ rights).flatten()[self.order].view(-1, 64)
            core = torch.zeros(self.k)
            core.view(-1)[self.order] = picked.flatten()
            left, right = self.own(pod, matrix - lefts @ core @ rights.T)
            noise = (
                torch.randn_like(picked)
                * (picked.square().mean(1, keepdim=True) * self.variance).sqrt()
            )
            core.view(-1)[self.order] += noise.flatten()
            rest = left @ right.T * o.gain * self.scale
            sent.append(lefts @ core @ rights.T * self.scale + rest)
            late = late + rest
        self.extra, self.last = o.ilead * (late - self.last), late
        seen = sum(fresh) if o.oracle else sum(sent)
        if o.norm:
            self.scale = self.scales(0, seen, seen)
        seen = seen / self.scale
        seen = seen / (seen.norm() + 1e-30)
        self.steps += 1
        for side, view in enumerate((seen, seen.T)):
            self.covariances[side].addmm_(view, view.T, beta=o.forget)
            if self.steps % o.every == 0 or self.steps < o.every:
                both = self.covariances[side] @ self.bases[side]
                self.bases[side] = orthonormal(both + 1e-6 * torch.randn_like(both))
        return sent


class LabSpine:
    def __init__(self, shapes):
        self.shapes = [(s[0], prod(s[1:])) for s in shapes]
        self.sizes = [prod(shape) for shape in shapes]
        self.residual = torch.zeros(2, sum(self.sizes))
        self.last, self.predicted = torch.zeros(sum(self.sizes)), torch.zeros(2, sum(self.sizes))
        self.matrices, spent = [], 0
        wide = [s for s in self.shapes if min(s) >= 16 and prod(s) > o.small]
        weight = sum(prod(s) ** (1 - o.alloc) for s in wide) / sum(map(prod, wide))
        for shape in self.shapes:
            if shape in wide:
                budget = o.bits * prod(shape) ** (1 - o.alloc) / weight
                rank = max(1, round((1 - o.core) * budget / (o.fb * sum(shape))))
                if o.core:
                    self.matrices.append(
                        Transform(shape, rank, max(512, budget - rank * o.fb * sum(shape)))
                    )
                    spent += self.matrices[-1].spent
                else:
                    self.matrices.append(Matrix(shape, rank))
                spent += rank * (o.fb * sum(shape) + 16) + (o.hist * rank) ** 2
            else:
                self.matrices.append(None)
                spent += prod(shape) * o.vb
        self.bits = spent / sum(self.sizes)

    def add(self, pod_sums, step, out):
        fresh = torch.from_numpy(pod_sums)
        self.residual += fresh
        if o.mom:
            self.residual -= o.mom * self.predicted
        total = torch.from_numpy(out)
        pieces = (t.split(self.sizes, -1) for t in (self.residual, fresh, total, self.predicted))
        for index, shape, matrix, owed, new, result, predicted in zip(
            range(len(self.shapes)), self.shapes, self.matrices, *pieces, strict=True
        ):
            if matrix is None:
                sent = [rotated(values, o.vb) for values in owed]
            elif f"{shape[0]}x{shape[1]}" in o.exact.split(",") or str(
                len(self.shapes) - index
            ) in o.exact.split(","):
                sent = owed.clone()
            else:
                sent = matrix.code(owed.view(2, *shape), new.view(2, *shape))
            result.zero_()
            for pod in range(2):
                values = sent[pod].flatten()
                owed[pod] -= values
                if o.mom:
                    values += o.mom * predicted[pod]
                    predicted[pod] = 0.9 * predicted[pod] + 0.1 * values
                result += values
            if o.ilead and matrix is not None:
                result += matrix.extra.flatten()
        self.residual *= o.decay
        if o.lead:
            now = total.clone()
            total += o.lead * (now - self.last)
            self.last = o.gamma * self.last + (1 - o.gamma) * now


def compensate(job):
    """Undoes what the codec's extra variance does to clipping and to Adam's step size."""
    gradients, sums = job._gradients, 0.0
    sizes = [p.numel() for p in gradients.parameters]
    if o.each:
        first = job.optimizer.param_groups[0]
        job.optimizer.param_groups = [first | {"params": [p]} for p in gradients.parameters]

    def update(count, used):
        nonlocal sums
        gradients.total /= count
        gradients.hand_to_optimizer(used)
        exact = torch.from_numpy(job._pod_sums.sum(0) / count).split(sizes)
        rows = []
        for p, true in zip(gradients.parameters, exact, strict=True):
            v = job.optimizer.state.get(p, {}).get("exp_avg_sq")
            weights = 1.0 if v is None else 1 / (v.flatten()[::7].sqrt() + 1e-6)
            rows.append([(g.flatten()[::7].square() * weights).sum() for g in (p.grad, true)])
        rows = torch.tensor(rows)
        sums = o.memory * sums + rows / rows[:, 1].sum()
        job.inflation = inflation = float(sums[:, 0].sum() / sums[:, 1].sum()) ** 0.5
        torch.nn.utils.clip_grad_norm_(gradients.parameters, inflation if o.clip else 1.0)
        factors = (sums[:, 0] / sums[:, 1]).sqrt().tolist() if o.each else [inflation]
        for group, factor in zip(job.optimizer.param_groups, factors, strict=True):
            group["lr"] = job._workload.rate_at(job.steps, o.a) * factor**o.comp
        job.optimizer.step()

    job._update = update


def look_ahead(job):
    """Keeps the weights `ahead` updates further on, and perhaps applies each gradient a step late."""
    parameters, step = list(job.model.parameters()), job.optimizer.step
    moves, held = ([torch.zeros_like(p) for p in parameters] for _ in range(2))

    @torch.no_grad()
    def stepped():
        for p, move, late in zip(parameters, moves, held, strict=True):
            move.copy_(p.sub_(move, alpha=o.ahead))
            if o.delay:
                fresh = p.grad.clone()
                p.grad.copy_(late)
                late.copy_(fresh)
        step()
        for p, move in zip(parameters, moves, strict=True):
            p.add_(torch.sub(p, move, out=move), alpha=o.ahead)

    job.optimizer.step = stepped


def main():
    factored.FACTOR_BITS, factored.PASSES = o.fb, o.passes
    workload = find(o.model)
    object.__setattr__(workload, "learning_rate", workload.learning_rate * o.lr)
    job = EmulatedJob(workload, Setting(o.bits if o.real else 32, o.a), o.seed)
    if o.beta:
        job.optimizer.param_groups[0]["betas"] = (o.beta, 0.99)
    if not o.real:
        job.spine = LabSpine(job.shapes)
    job.inflation = 1.0
    if o.comp or o.clip:
        compensate(job)
    look_ahead(job)
    job._lookahead.step = lambda bits: job.optimizer.step()
    losses = []
    while job.steps < o.steps:
        job.step()
        if job.steps % (o.steps // 40) == 0 and job.steps > o.steps * 0.4:
            losses.append(workload.held_out_loss(job.model))
    means = [f"{np.mean(part):.3f}" for part in np.array_split(losses, 4)]
    print(
        *sys.argv[1:],
        f"| sent {getattr(job.spine, 'bits', ladder.wire_bits(o.bits, job.shapes)):.4f} | x{job.inflation:.2f} |",
        *means,
    )


main()
