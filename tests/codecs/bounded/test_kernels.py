"""Every build of the kernels against the numpy statement, on sound payloads and damaged ones."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import zstandard

from cotune.codecs.bounded import decoding, encoding, format, kernels, packing, payload, rule
from cotune.codecs.bounded.payload import Tag
from cotune.codecs.ladder import coder
from cotune.codecs.spec import CodecSpec, Form
from tests.codecs.bounded.samples import CAUTIOUS, SHAPES, SIZE, SPECS, Pods, gradient

STATEMENT = SimpleNamespace(
    measure=encoding.measure, encode=encoding.encode, decode=decoding.decode
)
KERNELS = {"numpy": STATEMENT} | kernels.BUILDS


def use(monkeypatch, name):
    for function in "measure", "encode", "decode":
        monkeypatch.setattr(kernels, function, getattr(KERNELS[name], function))


def odd_case(seed):
    """Any shapes and bound, with dead rows and columns, zeros, faint values and outliers."""
    random = np.random.default_rng(seed)
    shapes = tuple(tuple(random.integers(1, 90, n).tolist()) for n in random.choice([1, 2, 2], 3))
    form = random.choice([Form.CAUTIOUS, Form.BOLD])
    pods = Pods(CodecSpec(Form(form), 2 ** random.uniform(-7, 1), None, seed % 3 == 0), 1, shapes)
    masks = []
    for shape in shapes:
        odds = random.random(4) * (random.random(4) < 0.4) * [1, 1, 0.1, 0.01] + 1e-9
        mask = random.choice(
            [0, 0.1, 1e-15, 1e4, 1], shape, p=np.append(odds, 1) / (odds.sum() + 1)
        )
        for side in mask, mask.T:
            side[random.random(len(side)) < random.choice([0, 0, 0.1, 0.8])] = 0
        masks.append(mask.ravel() * random.choice([1, 1, 1e19, 1e-30, 1e-39]))
    values = [gradient((seed, step), shapes) * np.concatenate(masks) for step in range(5)]
    return pods, np.array(values, np.float32)


def opened(data):
    return payload.expand(data[payload.HEAD_BYTES : -payload.CHECKSUM_BYTES], 1 << 24)


def decoded_alike(shapes, payloads):
    """The bytes that all kernels decode, or None if all refuse."""
    sides, results = format.matrices(shapes), set()
    for each in KERNELS.values():
        out = np.full(sides.prod(axis=1).sum(), 7, np.float32)
        try:
            each.decode(sides, payloads, 9 * len(out) + 999, out)
            results.add(np.where(np.isnan(out), np.float32(np.nan), out).tobytes())
        except ValueError:
            results.add(None)
    assert len(results) == 1
    return results.pop()


@pytest.mark.parametrize("sender", KERNELS)
def test_every_build_decodes_what_any_sent_to_the_same_bits(monkeypatch, sender, cases=40):
    use(monkeypatch, sender)
    monkeypatch.setattr(rule, "LARGEST_FALL", np.inf)
    monkeypatch.setattr(rule, "LARGEST_TYPICAL_FALL", np.inf)
    for seed in range(cases):
        pods, steps = odd_case(seed)
        sent, owed = [], 0
        for values in steps:
            total = pods.round(values)
            # The sender must know what the receiver got, or errors would add up.
            left, owed = owed + values - total, pods.residual()
            assert (abs(left - owed) <= abs(left) / 200 + 1e-37).all()
            if pods.payloads[0][0] == Tag.CODED:
                sent.append(opened(pods.payloads[0]))
                assert decoded_alike(pods.shapes, sent[-1:]) == total.tobytes()
        assert decoded_alike(pods.shapes, sent[-3:])


@pytest.mark.parametrize("sender", KERNELS)
def test_a_sum_that_the_sender_begins_has_the_bits_of_a_receivers(monkeypatch, sender, cases=40):
    use(monkeypatch, sender)
    decode, decoded = kernels.decode, []
    monkeypatch.setattr(kernels, "decode", lambda *it: (decoded.append(it[4]), decode(*it)))
    for seed in range(cases):
        pods, steps = odd_case(seed)
        pods.coders.append(coder(pods.coders[0].spec, pods.shapes, 1))
        for step, sums in enumerate(zip(steps, -steps[::-1], strict=True)):
            *outs, plain = np.full((3, len(sums[0])), np.nan, np.float32)
            payloads = [it.encode(sums[n], step, outs[n]) for n, it in enumerate(pods.coders)]
            for each, out in zip(pods.coders, outs, strict=True):
                each.finish(payloads, out)
                each.commit()
            pods.coders[0].finish(payloads, plain)
            assert outs[0].tobytes() == outs[1].tobytes() == plain.tobytes()
    assert 0.5 < np.mean(decoded) <= 2 / 3


@pytest.mark.parametrize("spec", SPECS.values(), ids=SPECS)
def test_every_build_sends_as_few_bits_and_errs_as_little_as_the_statement(monkeypatch, spec):
    found = []
    for name in KERNELS:
        use(monkeypatch, name)
        pods, rounds = Pods(spec), []
        for step in range(12):
            error = np.abs(pods.round(gradient(step)) - gradient(step)).mean()
            usage = pods.coders[0].usage
            rounds.append((pods.bits, error, usage.noise / usage.sampled))
        found.append(np.mean(rounds, axis=0))
    np.testing.assert_allclose(found / found[0], 1, rtol=0.04)


def test_damage_behind_a_sound_checksum_is_refused_or_decoded_alike(cases=40):
    """rigs/sanitise.py runs many more cases, and watches each access to memory."""
    outcomes = []
    for seed in range(cases):
        (pods, steps), random = odd_case(seed), np.random.default_rng(seed)
        pods.round(steps[0])
        if pods.payloads[0][0] != Tag.CODED:
            continue
        dither, modes, sections = opened(pods.payloads[0])
        streams = packing.unpack(modes, sections, 1 << 24)

        def damaged(parts, random=random):
            parts = [np.frombuffer(part, np.uint8).copy() for part in parts]
            at = random.choice([random.integers(len(parts)), format.HEADS % len(parts)])
            if random.random() < 0.2 or not len(parts[at]):
                parts[at] = np.resize(parts[at], random.integers(2 * len(parts[at]) + 2))
            else:
                places = random.integers(len(parts[at]), size=random.integers(1, 3))
                parts[at][places] = random.choice([0, 255, *random.integers([9, 17, 256])])
            return parts

        # Spare symbols let a reader go on after a damaged head, deep into the tensor.
        spare = [np.append(it, random.choice(np.uint8([0, 1, 2, 255]), 8000)) for it in streams]
        for _ in range(8):
            bad_modes, *bad_sections = (part.tobytes() for part in damaged([modes, *sections]))
            repacked = (packing.pack(damaged(each)) for each in (streams, spare))
            for each in (bad_modes, bad_sections), *repacked:
                outcomes.append(decoded_alike(pods.shapes, [(dither, *each)]) is None)
    assert 0.2 < np.mean(outcomes) < 0.8


@pytest.mark.parametrize("mean", [0, 0.002, 0.1, 1, 4, 60])
@pytest.mark.parametrize("count", [0, 1, 255, 3001])
def test_packing_loses_nothing(mean, count):
    symbols = np.random.default_rng(0).geometric(1 / (1 + mean), count).clip(1, 256) - 1
    for stream in packing.unpack(*packing.pack([symbols.astype("u1")] * format.STREAMS), 1 << 20):
        np.testing.assert_array_equal(stream, np.pad(symbols, (0, len(stream) - count)))
        assert len(stream) <= count + 3


def test_a_damaged_cut_foreign_or_oversized_payload_is_refused():
    one, out = coder(CAUTIOUS, SHAPES, 0), np.empty(SIZE, np.float32)
    sound = bytes(one.encode(gradient(0), 0))
    bad = [b"", sound + b"\0", bytes(coder(CAUTIOUS, ((SIZE,),), 0).encode(gradient(0), 0))]
    for at in range(0, len(sound), 97):
        bad += [sound[:at], sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]]
    bomb = zstandard.compress(bytes(1 << 26))[4:]
    bodies = [[0, b"\x08", 1, [bomb]], [0, b"\x08", 1, [b"junk"]], [-1, b"", 0, []], [0]]
    bodies += [[0, b"\x01" + bytes(14), 0, [b"\xff" * 50_000]], [0, b"\x08" * 999, 0, [b"1"] * 999]]
    forged = [(Tag.CODED, msgspec.msgpack.encode(body)) for body in bodies]
    forged += [(Tag.CODED, sound[2:at]) for at in range(2, len(sound) - 5, 997)]
    forged += [(7, b""), (Tag.EXACT, bytes(8)), (Tag.EXACT, bytes(CAUTIOUS.largest_bytes(SHAPES)))]
    for each in bad + [payload.seal(*it, one._layout.key) for it in forged]:
        with pytest.raises(ValueError, match="a payload is refused"):
            one.finish([sound, each], out)


def test_a_thread_that_flushes_subnormal_numbers_decodes_the_same():
    torch = pytest.importorskip("torch")
    pytest.importorskip("cotune.codecs.bounded.native._plain")
    pods, out = Pods(CAUTIOUS), np.empty(SIZE, np.float32)
    total = pods.round(gradient(0) * np.float32(1e-38))
    assert ((total != 0) & (np.abs(total) < 2.0**-126)).any()
    torch.set_flush_denormal(True)
    try:
        coder(CAUTIOUS, SHAPES, 1).finish(pods.payloads, out)
    finally:
        torch.set_flush_denormal(False)
    assert out.tobytes() == total.tobytes()
