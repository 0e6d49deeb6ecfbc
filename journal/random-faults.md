# What random faults may do

## Problem

The first live campaign (260 overlapping faults, seed 1) ended with 51 breaches: saved entries were
gone, and a job restarted behind an acknowledged checkpoint.

## Cause

Within 31 s the draws wiped replica 0, rolled back replica 2, and rolled back replica 1, while the
first two were still rejoining. No disk anywhere held the last 50 s. The check was right, and no
system could have done better. The window was wider than it had to be, because a replica took 13 s to
join a lone seed; that is fixed, and a cold restart now takes about 2.5 s.

## Options

| option | why not, or why |
| --- | --- |
| Space the faults out, or forbid overlaps | Loses the cases that matter: a kill in mid-rejoin, a pause during a cold restart |
| Pick seeds that happen to pass | Proves nothing |
| Hold back only a drawn `wipe` or `rollback`, and only while it would leave a majority of its kind without a good disk | **Chosen.** That is the limit of the promise. Every other fault still overlaps with anything |

A held fault strikes as soon as the earlier victim says that it has caught up. If a node said so too
early, the campaign would lose data and show it. In review, "caught up" for a store was changed
from serving to healed against both peers.
