# Which checkpoints a job keeps

A job kept its newest three. A model, testing, made one rank's gradients finite garbage from step 60 of 200. The job read `finished`, and all three
were ruined. At the default interval they span twenty minutes, so any harm that is noticed later than that left nothing to fork.

## How far apart

Simulated, with evenly spaced checkpoints. Each cell has the most that were ever kept, the newest three included, and the worst ratio between the ages of
two kept neighbours. That ratio bounds what a fork must do again, over the steps since the run went bad.

| a checkpoint goes once its neighbours are within | after 144 (a day) | after 1,008 (a week) | after 10,000 |
| --- | --- | --- | --- |
| any ratio, the least first, with four older ones kept | 7; 6.0 | 7; 15.8 | 7; 43.7 |
| twice in age | 13; 2 | 19; 2 | 25; 2 |
| eight times in age | 7; 8 | 8; 8 | 10; 8 |
| four times in age, with at most nine older ones | 8; 4 | 11; 4 | 12; 5.2 |
| **the same, and four times in steps trained too** | 9; 4 | 11; 4 | 12; 5.7 |

We first built the fourth row, which kept a job's very first checkpoint for good. That was a poor use of its place. In a long run it is worth little more than a fresh
start, and age alone lets all between it and three quarters of the run go. So steps count from both ends, and the oldest moves on, though never past the first quarter.
After a day a job keeps its 16th, 46th, 106th, 130th and 136th checkpoints. The limit of nine first loosens the ratio at the 2,125th.

A job's manifests are one value in the ledger, whose writes are limited to 4 MiB. So the older ones' names may take 1 MiB.

## When the store is short of room

An older checkpoint must not cost a new one.

| option | why not, or what it gives |
| --- | --- |
| give way only when an upload is refused | Garage frees bytes 610 s after a deletion, so the job would save nothing for that long |
| give way when the disk is mostly full | a laptop with a full disk and tiny models would keep none. And the disk stays full for 610 s, so all would go at once |
| **take no more than stays free,** less two uploads for each running job | they shrink as the store fills, well ahead of need, and bytes that are yet to be freed are not asked for twice |

The job whose older checkpoints take most room gives first. One that failed or was stopped gives none, as nobody may have looked at it yet.
Another S3 service does not say what is free, but frees at once. There a job that is refused an upload tells the leader, and its own older checkpoints go. A
last checkpoint then gets through, and otherwise the next does. No job's word may cost another anything, so those of ended jobs stay.
To make room files no new record in the store, which may be full. So after a restore the leader drops from a backup's list those that the store no longer has.

Live, on three disks of 100 MB, a job that saved 3 MB every 2 s kept up to six checkpoints, and then three. But the store had filled by then, with deleted ones that Garage had yet to free. The leader
hears of the room up to 15 s late, so it is ahead of need only if jobs save less often than that.
