"""How fast one core codes a gradient at each rung, in GB of fp32 values a second.

`encode` and `decode` are one payload's, chunk by chunk. `round` is all that one pod of two does in
a step: add the residual, encode, decode and add both payloads, and take its own from the residual.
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
from cotune.codecs.payloads import Format
from cotune.codecs.probe import probe

REPEATS = 7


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
    codecs = [Format(bits, chunk.shapes) for chunk in chunks]
    coders = [ladder.coder(bits, chunk.shapes, 0) for chunk in chunks]
    payloads = {}

    def encode(step):
        for codec, span in zip(codecs, spans, strict=True):
            payloads[codec] = codec.write(0, gradient[span], gradient[span], step)[1]

    def decode(_):
        for codec, span in zip(codecs, spans, strict=True):
            codec.add_up([payloads[codec]], out[span])

    def whole_round(step):
        for coder, span in zip(coders, spans, strict=True):
            coder.finish([coder.encode(gradient[span], step)] * 2, out[span])
            coder.commit()

    works = {"encode": encode, "decode": decode, "round": whole_round}
    speeds = {name: gradient.nbytes / seconds(work) / 1e9 for name, work in works.items()}
    return {"bits": bits, "wire_bits": ladder.wire_bits(bits, shapes)} | speeds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true")
    parser.add_argument("--width", type=int, default=512, help="of the transformer")
    parser.add_argument("--layers", type=int, default=8)
    options = parser.parse_args()
    shapes = transformer(options.width, options.layers)
    gradient = np.random.default_rng(0).standard_normal(split(shapes)[-1].stop, np.float32)
    result = {
        "native": kernels.NATIVE,
        "gradient_bytes": gradient.nbytes,
        "probe_s": seconds(lambda step: probe(gradient, shapes, ladder.RUNGS, step)),
        # At 32 bits a payload is the gradient itself, so there is nothing to time.
        "rungs": [measure(bits, shapes, gradient) for bits in ladder.RUNGS[1:]],
    }
    if options.json:
        print(json.dumps(result))
        return
    print(f"{gradient.nbytes / 1e6:.0f} MB; a probe takes {result['probe_s'] * 1e3:.1f} ms")
    print(*(f"{name:>10}" for name in result["rungs"][0]))
    for rung in result["rungs"]:
        print(*(f"{value:>10.3g}" for value in rung.values()))


if __name__ == "__main__":
    main()
