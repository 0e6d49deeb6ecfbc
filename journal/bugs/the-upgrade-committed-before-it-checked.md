# The upgrade from 0.4.0 committed before it checked

Ids: admin/6, admin/7. State: fixed.

A model found both from outside.

**The store overflowed.** One model and ten forks took 23 of 150 MiB under Garage, which kept equal blocks once. The move wrote each out in full, freed blocks as it went, and stuck with no way on or back.

- Objects with the same blocks are now hard links to one file. So are the copies that repair makes of them, or a replaced disk would overflow later. A ticket may not use their stamp, as a hash would then give it another job's bytes.
  Copies that 0.5.0 wrote out are linked again, which frees a store that forks had stuck.
- A frozen model's checkpoints share blocks without being equal, so they must grow. Each node's catalog now has its blocks' sizes, and every node works out what each needs: all that grows, and the largest object.
  That bound holds in any order, as repair copies objects meanwhile. Unless two nodes that are far enough apart have it, no node moves, frees or accepts anything.

Serving objects from Garage's blocks for good would need no room, but would leave two stores to keep sound.

**A job of 0.4.0 trained on, and never saved.** The new nodes hang up on its proof of copies. 0.5.0 has the same protocol version, so raising that would stop its jobs too.
But every heartbeat of 0.5.0 or later has the field `is_answer`. A lead whose heartbeat lacks it is refused by its release's name, unless the cluster has its own S3 service.

Cost: the same ten forks now end at 38 MiB. Each link reads its file once, and each start lists Garage's blocks; neither was timed. Linked forks share damage on one disk, as they did under Garage.
The bound gives no credit for shared blocks, so it can refuse a move that would just have fitted. It assumes hard links.

Tests: `test_forks_take_no_more_room_than_they_did`, `test_a_move_that_would_not_fit_is_refused_until_it_does`, `test_a_lead_that_could_never_save_is_refused_by_name`.
