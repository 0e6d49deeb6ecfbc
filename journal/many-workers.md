# Ten thousand worker processes on one machine

## Problem

The fullest fleet is 10,240 workers, each a process. A fresh Python process with numpy costs about a
second and tens of megabytes, and the same run must also survive on two cores.

## Starting them

| option | result |
| --- | --- |
| One fork server, with `gc.freeze()` | 8 MB a worker. But starting all 10,240 took about 190 s, when the scenario asks for 60. The server used a quarter of a core; its kernel stack was in `dup_mmap` and `anon_vma_clone`, waiting for locks that all its children share with the kernel's memory scanners |
| Run a job once in the server before forking, so that children touch less | 8.6 to 6.5 MB for a lone lead. Not kept: it leaves a used event loop and sockets in every child |
| Fill the allocator's free pools before forking | 0.1 MB less. Not kept |
| One fork server for each 1,000 processes | **Chosen**; it starts at least 170 a second |

## Sharing the cores

Larkspur on two cores (4,480 workers in about 900 processes, for three minutes, live replay):

| workers' niceness | result |
| --- | --- |
| 5 | the hundreds of workers outweighed the services: 6 needless elections, and the store missed its quorum |
| 19, from the number of processes a core | none of either. But in the full-size run, which has cores to spare, workers this nice straggled behind any busy neighbour: a crossing took 0.25 to 0.35 s against 0.10 to 0.17 |
| from how far the workers' CPU demand overfills the cores: 18 here, 5 at full size on 32 cores, 0 in the demo | **Chosen** |
