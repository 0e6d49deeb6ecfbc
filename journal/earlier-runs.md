# Earlier runs

What [docs/figures.md](../docs/figures.md) no longer shows, as it is of older builds. The methods are there. [The page of 0.2.0](figures-0.2.0.md) has more, and
[an earlier version](large-model.md) ran a gradient of 1.5 GB beside PowerSGD and DiLoCo.

## The tuner

Larkspur, simulated at 0.2.0 with open models (`cotune compare scenarios/larkspur.toml`), where compute alone takes 287 s:

| hardware | `joint` | `best-fixed` | `best-per-job` | `oracle` | `untuned` |
| --- | --- | --- | --- | --- | --- |
| assumed: 100 Gb/s, a codec of 5 GB/s, a free update | 478 s | 512 s | 458 s | 406 s | 15,940 s |
| measured: 4 cores (`larkspur-measured.toml`) | 1,299 s | 1,334 s | 1,207 s | 1,162 s | 16,487 s |

## Releases side by side

In the headline fleet, 0.2.0 took 133 to 138 s in three runs, which is 7.6 times its compute, with worst losses of 1.005 to 1.014 of DDP's. 0.3.0 was 4.5 times as
fast. Two more runs of 0.3.0, on another machine, took 1.59 and 1.63 of compute, with worst losses of 1.032 and 1.022.

The own-share race, in turns with 0.3.0 (`--contenders joint joint@FOLDER`):

| | time over compute | final loss over DDP's |
| --- | --- | --- |
| 0.2.0 | 11.8 (6.9 to 15.3) | 0.98 to 1.01 |
| the first whole version | 2.3 (1.3 to 4.1) | 1.02 to 1.38 |

A first run of `losses.py minutely --torchrun`, on a busy machine's 4 cores, gave 1.16.
