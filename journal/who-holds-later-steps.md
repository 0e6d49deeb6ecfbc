# Who may hold later steps

**Problem.** A generation must not begin behind steps that a live process can still bring. The controller judged that from four doors, and took any refused call for a death.
So a lone pod was not awaited, which broke promise 3, resting pods gave up a pod behind a firewall, and a fifth worker was never asked.

## The rule

The job's record names **the holders:** up to 32 doors of the newest generation, and those of the one before until the newest has stepped or saved.
A request that would begin behind known steps waits until each holder is cleared, or until nobody has spoken for those steps for the whole wait. That is 120 s within a launch, and for a new launch as long as the steps took.

A holder is cleared when its process answers with nothing later, or when its door refuses a call. **A refusal is proof** only on the door's own machine, or after the asking worker has seen its lead's channel closed in good order. A firewall imitates neither.
Promise 3's wait for a lone pod, and the wait of resting pods, end early only on proof. The first also ends when that pod or its stash is back.

A new launch still takes any refusal. It can have no proof from other machines, and promise 3 lets a relaunch win over a launch that no leader hears.

## Options

| option | outcome |
| --- | --- |
| no refusal ever shortens the wait | Not built. Every relaunch after a kill would wait as long as its lost steps took, on top of doing them again |
| the closed connection to the controller is the second witness | It was. A firewall that resets connections gives that too |
| take out the lone pod's exception, and no more | Not enough. The pod that came back would have been awaited to the end of the 120 s |
| count silence from the highest step that any lead has claimed | Wrong. A group that cannot use its own last step then waited for itself for ever, in seed 7301741. Only claims that would hold the request up count |
| name the earlier generation's holders, and no more | Wrong. A relaunch saw a sleeper, whose own request then waited for that sighting. A sighting now holds up only the launch that made it, or a group that holds nothing |

`awaited_by` keeps its other cases, for going back and for a new leader. So this is one rule for the evidence, and not yet one for the whole wait.

## Costs

These are simulated, with steps of 0.3 s, from the fault or the end of the outage to the next generation's first step.

| | before | after |
| --- | --- | --- |
| a worker, or the lead, is killed | 1.6, 1.4 s | the same |
| all four, or all eight, are killed and relaunched | 2.5, 10.4 s | the same |
| the awake pod of a resting job is killed | 10.8 s | the same |
| the lead's pod of a mirroring job is killed | 2.8 s | the same |
| an outage of 40 s | 1.5 s | 1.3 s |
| the lone pod is killed in it, and replaced on its machines | 14.3 s | the same |
| the lone pod is killed in it, and not replaced | 14.1 s | **41.0 s** |

An awake pod whose lead dies with unread data resets its channels, which proves nothing. Its resting pods then wait 120 s, unless a replacement comes to one of its machines.
A request, its answer and the job's record grow by up to 28 addresses, and by 32 more until the generation has stepped. Replicas and leads of 0.6.0 pass over the new fields, and judge as before.

## What is left

- A job of over 32 workers has holders that are not on file. They get 7.5 s to speak up.
- [Half of a job that has slept](bugs/a-lone-sleeper-waits.md) waits for the other half. From other machines it can have no proof, and without one both halves could train.
