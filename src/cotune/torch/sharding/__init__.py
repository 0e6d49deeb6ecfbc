"""The workers of one machine share a large model's update. journal/sharded-update.md says why.

The work is cut into *phases*. In each, a worker reads what all can see, writes its own shard of
some other buffer, and waits for the rest. No phase writes to what it or the phase before it reads,
unless a round has come between. So a worker whose wait fails still has that phase's inputs,
whatever the others have done or may do when they wake. It redoes the phase in its own memory.
"""
