"""Who may enter a race, as a command line names them."""

import json
import re
from argparse import ArgumentTypeError
from pathlib import Path
from statistics import geometric_mean

from .suite import PEERS, stored, swept

HELP = (
    f"{', '.join(PEERS)}; peers, for those of them that are swept and can matter; joint, which is"
    " cotune with tolerance=0.02; default, with no option; fixed:BITS:ACCUMULATION[:LANDING]. To"
    " the last three add +OPTION=VALUE for each further option of the Job, and then @FOLDER for"
    " another checkout"
)
_SETTING = r"\d+(\.\d+)?:\d+(:(\d+|on-time|split|late|twin|mirror|rest))?"
FIXED = f"fixed:{_SETTING}"
FIXED_BY_TERMS = f"{FIXED}(/{_SETTING})*"
# cotune is stopped at this many times the owner's compute; a pin sooner, as most are poor.
GIVE_UP = {"joint": 30, "default": 60, "fixed": 6}
# A peer whose estimated time is more than this many times the best one's is not worth running.
OUT_OF_REACH = 1.5


def checked(text, ours=f"joint|default|{FIXED}"):
    if text == "peers" or text in PEERS:
        return text
    name, *options = text.partition("@")[0].split("+")
    if not re.fullmatch(ours, name) or not all(re.fullmatch(r"\w+=.+", it) for it in options):
        raise ArgumentTypeError(f"{text} is not a contender; see --help")
    # Without its compiled codecs a checkout still runs, but slowly, which would flatter the other.
    if checkout(text) and not any(Path(checkout(text), "src/cotune/codecs").glob("*.so")):
        raise ArgumentTypeError(f"{checkout(text)} is no built checkout: run scripts/setup in one")
    return text


def positive(text):
    if int(text) < 1:
        raise ArgumentTypeError(f"{text} is under 1")
    return int(text)


def is_ours(contender):
    return contender.startswith(tuple(GIVE_UP))


def checkout(contender):
    return contender.partition("@")[2] or None


def _value(text):
    try:
        return json.loads(text)
    except json.JSONDecodeError:
        return text


def name_and_options(contender):
    name, *given = contender.partition("@")[0].split("+")
    return name, {key: _value(value) for key, value in (each.split("=", 1) for each in given)}


def cotune_options(contender, compute_s):
    """What its `Job` is given beyond an owner's script, and when to give up on it."""
    name, job = name_and_options(contender)
    kind, *pin = name.split(":")
    job |= {"pin": [float(pin[0]), *map(_value, pin[1:])]} if pin else {}
    if kind == "joint" and "extra_training" not in job:
        job.setdefault("tolerance", 0.02)  # Or a job with a budget would not stream.
    return {"job": job, "give_up_s": round(GIVE_UP[kind] * compute_s, 1)}


def unswept(models, race):
    return [peer for peer in PEERS if any(race not in stored(model, peer) for model in models)]


def with_peers(contenders, models, race):
    """Each once, with `peers` replaced by those that a figure needs or that may be the best."""
    peers = [name for name in contenders if name in PEERS]
    if "peers" in contenders:
        peers += [peer for peer in PEERS if peer not in unswept(models, race)] or ["diloco"]
    found = {peer: [swept(model, peer, race) for model in models] for peer in peers}
    times = {
        peer: geometric_mean(
            each["trials"][0]["estimated_s"] / each["micro_batch_s"] for each in own
        )
        for peer, own in found.items()
    }
    close = [peer for peer in times if times[peer] <= OUT_OF_REACH * min(times.values())]
    close = ["ddp", *close] if race == "mid-curve" and "ddp" in times else close
    names = (each for name in contenders for each in (close if name == "peers" else [name]))
    return list(dict.fromkeys(names))
