"""How fast one core codes a gradient at each rung, in GB of fp32 values a second.

`encode` and `decode` are one payload's, chunk by chunk. `round` is all that one pod of two does in
a step: add the residual, encode, decode and add both payloads, and take its own from the residual.

With `--streaming`: milliseconds for one core to code all shards of a model, and to land two pods'
pieces, beside plain passes over the same memory. The best of the repeats counts.
"""

import argparse
import json
import os
import time
from statistics import median

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from cotune.codecs import kernels, ladder
from cotune.codecs.chunks import split
from cotune.codecs.streaming import Stream
from cotune.core.configuration import Setting

REPEATS = 7
# On time, and late.
STREAMED_BITS = [(0.06, 0), (0.5, 0), (0.06, 0.2), (4, 0)]


def transformer(width, layers):
    layer = [(width, 4 * width), (4 * width, width), (width, width), (3 * width, width)]
    return tuple(each for shape in layer * layers for each in (shape, shape[:1]))


def seconds(work):
    times = []
    for step in range(REPEATS):
        began = time.perf_counter()
        work(step)
        times.append(time.perf_counter() - began)
    return median(times)


def measure(bits, shapes, gradient):
    chunks, out = split(shapes), np.zeros_like(gradient)
    spans = [slice(chunk.start, chunk.stop) for chunk in chunks]
    coders = [ladder.coder(ladder.spec_of(Setting(bits, 1)), chunk.shapes, 0) for chunk in chunks]
    payloads = {}

    def encode(step):
        for coder, span in zip(coders, spans, strict=True):
            payloads[coder] = coder.encode(gradient[span], step)
            coder.commit()

    def decode(_):
        for coder, span in zip(coders, spans, strict=True):
            coder.finish([payloads[coder]], out[span])

    def whole_round(step):
        for coder, span in zip(coders, spans, strict=True):
            coder.finish([coder.encode(gradient[span], step)] * 2, out[span])
            coder.commit()

    works = {"encode": encode, "decode": decode, "round": whole_round}
    speeds = {name: gradient.nbytes / seconds(work) / 1e9 for name, work in works.items()}
    return {"bits": bits, "sent_bits": 8 * sum(map(len, payloads.values())) / len(out)} | speeds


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
    parser.add_argument("--streaming", type=float, nargs="+", metavar="MILLIONS", help="of values")
    parser.add_argument("--tensors", type=int, default=50, help="of a streamed model")
    options = parser.parse_args()
    if options.streaming:
        sizes = [round(millions * 1e6) for millions in options.streaming]
        rows = [row for values in sizes for row in measure_streaming(values, options.tensors)]
        print(json.dumps(rows)) if options.json else print_table(rows)
        return
    shapes = transformer(options.width, options.layers)
    gradient = np.random.default_rng(0).standard_normal(split(shapes)[-1].stop, np.float32)
    result = {
        "native": kernels.NATIVE,
        "gradient_bytes": gradient.nbytes,
        # At 32 bits a payload is the gradient itself, so there is nothing to time.
        "rungs": [measure(bits, shapes, gradient) for bits in ladder.RUNGS[1:]],
    }
    if options.json:
        print(json.dumps(result))
        return
    print(f"{gradient.nbytes / 1e6:.0f} MB")
    print_table(result["rungs"])


if __name__ == "__main__":
    main()
