# The targets of 0.6

Each floor is met, missed or not measured. [The manual](../docs/figures.md) has the figures and their methods. *Earlier* marks a verdict from a build of 0.6 before the last, which was not repeated.

| target | floor | verdict |
| --- | --- | --- |
| no harm by default, over paired seeds | 2% | not measured so. Single jobs passed 2% in the headline fleet and the mixed one |
| no harm with a tolerance; pinned | 2%; 12% | **missed** on some small recipes; **missed** by a script that masks its gradient |
| an idle link | 1.05 | **missed,** but for `Job` and Lightning; earlier |
| the headline fleet, no option | 2.2 | **missed** at two seeds of three, and in their mean |
| the same over `one-pod`; on other pods | 1.10 | **missed**; **missed** with `mirror=True`, earlier |
| the same after `cotune place` | 1.15 | not measured. Four padded jobs met it, earlier |
| the headline fleet with a tolerance | 1.8 | **missed** at two seeds of three |
| the same with `--four-pods` | 2.4 | **missed** in one run |
| swept DiLoCo over that fleet | 0.6 | not measured in turns |
| the forty-job fleet; scarce | 0.95; 1.1 | **missed** in one run on a busy host; **missed,** earlier |
| swept DiLoCo over it | 1.0; 1.05 | not measured |
| the mixed fleet over compute | 1.8 | **missed** |
| a single knob; `best-fixed`; `mirror-knob` over it | 1.7; 1.05; 0.99 | met in the simulator, earlier; not measured live |
| `one-pod` over it; its worst job | 1.3; 1.15 | **missed**; **missed** |
| a step of 375M values | 2.5 | met, earlier. The streamed run ran out of memory after its power cut |
| gateways over TCP | 0.7; 0.35 | **missed,** earlier |
| processor time at 100M values | 0.6; 0.8 | not measured |
| peak memory there | 1.15 | not measured. At 50M values, on two workers, it was well above that |
| streaming's time in a small step | 7 ms | **missed,** earlier |
| a checkpoint's save; its stall | 4; 0.3 s | met; **missed**; earlier |
| the survivors' next step; a kill every minute; a lost leader | | not measured |
| the spine down; flooded | 0.8; 2 | met, earlier |
| the lead at 1,024 workers: a round; its heir | 5 ms; 2 s | **missed,** earlier |
| a planning pass | 250 ms | met, earlier |
| `joint` over `informed`; settling | 1.08; 30 s | not measured |
| tenants kept, with `protect_tenants = false` | 0.98; 0.90 | not measured |
| `largest_move`; reversals and `swing` under steady load | 0.25; 0.5; 0.25 | met in both forty-job runs, but for the mixed fleet's `swing` of **1.64** in its 80 steady seconds |
| returns to a failed setting; violations | 0 | met in both forty-job runs. The [audit on ten machines](last-outside-check-of-0.6.md#the-results) failed |
| the simulator against live training | 15% | met on the mixed fleet, earlier |
| lines in `src`; in `torch` and the connectors | 90,494; 26,000 | **missed:** 97,668; 29,538 |
| words in `docs` | 25,000 | met |
