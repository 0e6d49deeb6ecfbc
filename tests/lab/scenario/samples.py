"""Small scenarios and recordings whose results can be worked out by hand."""

from pathlib import Path

from cotune.lab.scenario.loading import load

RECORDINGS = sorted((Path(__file__).parents[3] / "scenarios" / "recordings").glob("*lm.csv"))

# The loss falls from 3 to 1 in a straight line, in 101 steps at accumulation 1 and 51 at 2.
# At 1 bit it stalls at 2, and at half a bit it diverges there.
RECORDING = """\
bits,accumulation,step,loss,noise_scale,codec_error
32,1,1,3,8,0
32,1,101,1,8,0
32,2,1,3,8,0
32,2,51,1,8,0
32,8,1,3,8,0
32,8,21,1,8,0
4,1,1,3,8,0.01
4,1,101,1,8,0.01
4,2,1,3,8,0.02
4,2,51,1,8,0.02
1,1,1,3,8,0.5
1,1,51,2,8,0.5
1,1,200,2,8,0.5
0.5,1,1,3,8,2
0.5,1,51,2,8,2
0.5,1,52,nan,,
"""

JOB = """
[[jobs]]
name = "{name}"
workers = 2
gradient = "1 GB"
compute = "1 s"
recording = "line.csv"
target_loss = 1.0
codec_speed = "1000 TB/s"
"""


def write(folder, top="", network="", job="", rest="", recording=RECORDING, name="a"):
    """One job on 1 GB/s links, with nothing to pay inside a pod. Arguments add lines."""
    (folder / "line.csv").write_text(recording)
    path = folder / "sample.toml"
    path.write_text(
        f'{top}\n[network]\nspine = "8 Gb/s"\nworker_link = "1000 TB/s"\n{network}\n'
        f"{JOB.format(name=name)}{job}\n{rest}\n"
    )
    return path


def sample(folder, **parts):
    return load(write(folder, **parts))


def background(*points, extra=""):
    listed = ", ".join(f'["{at} s", {load}]' for at, load in points)
    return f"[[background]]\nload = [{listed}]\n{extra}\n"


def fault(at, do, target, duration=None, extra=""):
    lasting = "" if duration is None else f'duration = "{duration} s"'
    return f'[[faults]]\nat = "{at} s"\ndo = "{do}"\ntarget = "{target}"\n{lasting}\n{extra}\n'
