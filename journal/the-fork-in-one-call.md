# The fork in one native call

**Problem.** A twin was forked by Python code that imitated `os.fork`, and was contained afterwards. Models that tested 0.6.0 from outside found [six bugs](bugs/a-twins-fork-reached-the-script.md) in the moments between. All had one of two causes: code that was not ours ran in the copy before it was contained, or Python ran in the worker while the fork held its locks.

**Decision.** `fork_contained`, in `torch/_containment.c`, does all of this, in this order, and keeps the interpreter's lock from step 2 on.

| | in the worker | in the copy |
| --- | --- | --- |
| 1 | Python's `before` hooks, with signals held back | |
| 2 | waits for the script's other threads to sleep, blocks signals, and calls `clone` | |
| 3 | waits for one byte | replaces descriptors and shared mappings, installs the filter, and sends that byte. It allocates nothing |
| 4 | Python's `after_in_parent` hooks | native libraries' hooks, a second filter that refuses `fork`, and `PyOS_AfterFork_Child`, which runs finalizers and Python's hooks |

No native library's hook runs in the worker. Without the module or without seccomp there is no fork.

Forking a process that has only imported PyTorch took 10.5, 11.3 and 8.8 ms, against 17.0, 21.3 and 17.1 before (medians of 40, in turns, on a busy machine). Holding four signals back takes 5 to 8 µs, twice in each twinned step.

## Options

Only the chosen ones were built. The others were turned down by reading.

| question | option | verdict |
| --- | --- | --- |
| where Python's `before` hooks run | in the copy | No. The interpreter's lock is unusable there until `PyOS_AfterFork_Child`, if another thread was waiting for it. |
| | nowhere | No. Hooks come in pairs, and from Python 3.13 the child releases a lock that `PyOS_BeforeFork` took. |
| | **in the worker, as in `os.fork`** | Chosen. Libraries are written for that. |
| how handlers are kept out | block signals in this thread | That was the bug. Another thread takes the signal, and Python runs the handler on the main one. |
| | swap Python's handlers | No. One that is back in place can raise while the others are being put back. |
| | **swap the kernel's, and send each noted signal again** | Chosen. It covers all that `Twins` does on the script's thread, so an `except` there never meets a handler's exception. |
| GNU OpenMP's pool | end the worker's threads before the fork | That was a bug: new ones inherit `set_flush_denormal`. It also missed a second copy of the library. |
| | **reset the library's thread-local memory in the copy** | Chosen. It takes the thread for a new one, and starts a pool. |
| named pipes | an audit hook | It missed native code. |
| | **trap `openat`, and check the file's type** | Chosen. A twin's thread that blocks SIGSYS and opens a file ends the twin, which costs a miss. |
| SciPy's FFT, whose hook waits for its threads | run that hook in the worker | No. OpenBLAS's has hung a worker so. |
| | **one thread in a twin, by a public backend** | Chosen. The first fork of such a script waits half a second for the hook, as a copy that sleeps so long is given up. |

## Wrong guesses

- LLVM's OpenMP, which conda-forge's PyTorch uses, was taken to need nothing, as it has a hook. That hook forgets `torch.set_num_threads`, so a twin had one thread where its worker had two. The tests on Python 3.13 showed it.
- OpenBLAS was taken to let a copy say that it has no threads. NumPy's build of 0.3.34 hides that flag, so its hook hangs, and the copy then hung in a product. A copy that has run no hooks now uses one thread there. The tests on Python 3.15 showed it.
- Replacing descriptors was taken to free their locks. A mapping keeps its descriptor's `flock` too, so a shared mapping of an open file is now made again. A private one is not, as it may hold written pages.
