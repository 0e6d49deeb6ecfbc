"""The nanoseconds of one core that a sum takes for each value, at each rung.

    python benchmarks/codec_speed.py
    python benchmarks/codec_speed.py --rank 24 --bits 1.9
    python benchmarks/codec_speed.py --width 16 --layers 3750 --bits 1.9    # 30,000 tensors

`encode` and `finish` are all that one pod of two does in a step: it codes its own gradient, and
then decodes and adds both payloads. `copy` is a plain copy of the gradient. The gradients are
noise, plus `--rank` directions that hold nine tenths of each matrix's energy.

With `--streaming`: milliseconds for one core to code all shards of a model, and to land two pods'
pieces, beside plain passes over the same memory. The best of the repeats counts.
"""

import argparse
import json
import os
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.bounded.kernels import BUILDS
from cotune.codecs.chunks import split
from cotune.codecs.streaming import Stream
from cotune.core.configuration import Setting

WARM_UP, REPEATS = 10, 8
# On time, and late.
STREAMED_BITS = [(0.06, 0), (0.5, 0), (0.06, 0.2), (4, 0)]


def transformer(width, layers):
    layer = [(width, 4 * width), (4 * width, width), (width, width), (3 * width, width)]
    return tuple(each for shape in layer * layers for each in (shape, shape[:1]))


def gradient(shapes, rank, random):
    parts = []
    for shape in shapes:
        parts.append(part := random.standard_normal(shape, np.float32))
        if rank and len(shape) == 2:
            left, right = (random.standard_normal((rank, side), np.float32) for side in shape)
            part += left.T @ right * (9 / rank) ** 0.5
    return np.concatenate(parts, axis=None)


def measure(bits, shapes, gradients):
    chunks, spec = split(shapes), ladder.spec_of(Setting(bits, 1))
    coders = [ladder.coder(spec, it.shapes, 0, it.start, None, it.typical) for it in chunks]
    out, last, steps = np.zeros_like(gradients[0]), {}, []
    for step in range(WARM_UP + REPEATS):
        values, spent = gradients[step % len(gradients)], np.zeros(3)
        for coder, chunk in zip(coders, chunks, strict=True):
            span, began = slice(chunk.start, chunk.stop), time.thread_time()
            payload = coder.encode(values[span], step)
            encoded = time.thread_time()
            # The last step's payload stands for the other pod's.
            coder.finish([payload, last.get(coder, payload)], out[span])
            coder.commit()
            spent[:2] += encoded - began, time.thread_time() - encoded
            last[coder] = payload
        began = time.thread_time()
        np.copyto(out, values)
        spent[2] = time.thread_time() - began
        steps.append(spent / len(out) * 1e9)
    times = zip(("encode", "finish", "copy"), np.mean(steps[WARM_UP:], axis=0), strict=True)
    return {"bits": bits, "sent_bits": 8 * sum(map(len, last.values())) / len(out)} | dict(times)


def measure_streaming(values, tensors):
    memory = np.random.default_rng(0).random(3 * values + 16, np.float32) - np.float32(0.5)
    # As PyTorch does, it starts each tensor on a cache line.
    own, agreed, gradient = memory[-memory.ctypes.data % 64 // 4 :][: 3 * values].reshape(3, -1)
    cuts = np.linspace(0, values // 16, tensors + 1, dtype=int)[1:-1] * 16
    agreed *= 0.05
    own[:] = agreed + gradient * 1e-3
    stream = Stream(np.split(own, cuts), np.split(agreed, cuts), 0)

    def timed(times, name, work, *arguments):
        began = time.thread_time()
        result = work(*arguments)
        times[name] = min(times.get(name, np.inf), (time.thread_time() - began) * 1e3)
        return result

    def code(bits, seed):
        shards = range(stream.shards)
        return [piece for shard in shards for piece in stream.code(shard, gradient, *bits, seed, 1)]

    def read():
        # Three arrays' worth, as `code` must read.
        return own @ agreed, gradient @ gradient

    def rewrite():
        for weights in own, agreed:
            np.negative(weights, out=weights)

    for bits in STREAMED_BITS:
        times, flying = {}, []
        for step in range(max(3, min(200, 10**8 // values))):
            # Like the other pod's, each step's pieces name other blocks than the last step's.
            theirs = code(bits, step)
            own += np.roll(gradient, 999 * step) * np.float32(1e-3)
            ours = timed(times, "code", code, bits, step)
            pieces = ours + [piece._replace(pod=1) for piece in theirs]
            due = flying + [piece for piece in pieces if not piece.late]
            flying = [piece for piece in pieces if piece.late]
            leaving = [piece for piece in ours if piece.late]
            timed(times, "land", stream.land, due, leaving, {0: 0.5, 1: 0.5})
            timed(times, "read", read)
            timed(times, "rewrite", rewrite)
        stream.recall()
        yield {"values": values, "on_time": bits[0], "late": bits[1]} | times


def print_table(rows):
    print(*(f"{name:>10}" for name in rows[0]))
    for row in rows:
        print(*(f"{value:>10.3g}" for value in row.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--width", type=int, default=512, help="of the transformer")
    parser.add_argument("--layers", type=int, default=8)
    parser.add_argument("--rank", type=int, default=0)
    parser.add_argument("--bits", type=float, nargs="+", default=[16, 4, 2.7, 1.9, 0.9, 0.125])
    parser.add_argument("--streaming", type=float, nargs="+", metavar="MILLIONS", help="of values")
    parser.add_argument("--tensors", type=int, default=50, help="of a streamed model")
    options = parser.parse_args()
    if options.streaming:
        sizes = [round(millions * 1e6) for millions in options.streaming]
        rows = [row for values in sizes for row in measure_streaming(values, options.tensors)]
        print(json.dumps(rows)) if options.json else print_table(rows)
        return
    shapes = transformer(options.width, options.layers)
    random = np.random.default_rng(0)
    gradients = [gradient(shapes, options.rank, random) for _ in range(WARM_UP)]
    result = {
        "kernels": next(iter(BUILDS), "numpy"),
        "gradient_bytes": gradients[0].nbytes,
        "rungs": [measure(bits, shapes, gradients) for bits in options.bits],
    }
    if options.json:
        print(json.dumps(result))
        return
    print(f"{gradients[0].nbytes / 1e6:.0f} MB")
    print_table(result["rungs"])


if __name__ == "__main__":
    main()
