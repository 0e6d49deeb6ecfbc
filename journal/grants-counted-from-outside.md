# Grants and herding, counted from outside

A model that wrote none of the fixes made these runs at 6ec4bccf. The machine was overloaded throughout.

## A router's count

Live training, on three pods with caps of 16 Mb/s. There were four jobs: a sum at 32 bits with two extra workers, a streaming one, a `Session` with eight kinds of collectives, and one under FSDP2.
They went through arrivals, joins, a partial cut, paused gateways, replaced leads, exports, signals, restores and second launches.
The router counted each job's bytes each way on each link. A breach is more than the saved ceiling allows in 2 or 5 s, plus a quarter of a second's bytes.

| store nodes' pods | seconds | worst job over its ceiling, in 2 s | all jobs over the cap | the store over its cap | breaches |
| --- | --- | --- | --- | --- | --- |
| 0, 0, 1, 1 | 237 | 1.02 | 0.91 | 0.86 | 0 |
| 0, 0, 0 | 243 | 1.00 | 0.94 | 0.80 | 0 |

The first run's judge crashed, so it was judged from its logs afterwards. In steady training, a job's fullest link was at 80% of its grant or more in 21 to 100% of the seconds. In saves for a signal that was 0 to 18%, so those are hardly tested.

## Herding

Live replay of 28 jobs for 240 s, once with a cap of 30% of the link and once without. Tenants made four spikes and a plateau, which reached 75 to 88% of the link. Six jobs arrived late.

| | cap | no cap |
| --- | --- | --- |
| most jobs that moved one way in 0.9 s | 2 | 2 |
| reversals in a job's minute | 0.12 | 0.38 |
| `swing` | 0.29 | 0.36 |
| floors that an arrival cut in one second | 24 | 20 |

Settings and ceilings did not herd. The swing is over the 0.25 of steady simulated fleets. Without the cap, the replay's scale made all jobs pause together every 31 s, which is a part of it.
