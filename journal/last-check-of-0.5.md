# The last check of 0.5

The audit had [never passed on this release](outside-check-of-0.5.md#the-audit). A model that wrote none of the product ran it again, with seeds that were fixed beforehand.

## The question for several machines

**Does an acknowledged checkpoint, a ledger entry or a stash outlast a real power cut, and do the promises hold while clocks disagree and jump?** The store is new in this release,
and has never lost unsynced writes. One machine cannot answer that, as a killed process keeps its page cache and all processes share one time of day. The audit has ten hosts, each with its own address,
disk and clock, so ten small machines are the fewest that serve.
