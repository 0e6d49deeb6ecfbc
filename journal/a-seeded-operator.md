# A seeded operator

Testers found most of the store's bugs by mixing an operator's commands with faults, which no test did. `rigs/operating.py` now does, on real nodes under a job that saves twice a second.
It kills, pauses, wipes, overrides, replaces and drains nodes or whole pods, makes disks dead, full or hung, and kills the leader. Meanwhile it forks, deletes and revokes.
During and after each fault, every job that is still kept must export the same bytes, and the running job must save wherever the manual says that it can.

Ten faults take over two minutes, so the suite shares them out among three nodes, 2+1, 2+2 and 2+2+2. That takes 135 s in one process. Each layout has also passed all ten once.

It caught two builds that were broken on purpose, in the suite's case for 2+2. One took two copies in one pod for safe, and lost a fork with that pod. The other waited for overridden nodes, and ran out of time.

One early run failed, as `add-store` found too few nodes. The rig had begun over a dozen exports on the same event loop. In a trial, that stalled the loop for up to 1.2 s, and a poll with a limit of 2 s took up to 1.9 s, against 0.1 s without them.
It now exports three at a time.

It has no network cuts, restores or `rotate`. Its disks fail only in `pwrite`. The seed fixes the faults and commands, but not their timing.
