# A deleted job's snapshot comes back under its name

Ids: store/6. State: open.

A model found it. A name is freed by a listing that is complete only for acknowledged objects. An absent node's snapshot then passes for that of a later fork,
and `export` gives it. No fix has been tried. The likely one is to free the name only once every node has answered.

Test, expected to fail: `tests/cluster/store/test_collecting.py`.
