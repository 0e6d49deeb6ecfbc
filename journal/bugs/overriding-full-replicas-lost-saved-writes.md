# Overriding full replicas lost saved writes

Ids: stores/1. State: fixed, before any release.

A model found it from outside, trying to break the fix that lets a full replica be overridden. With two replicas full and the third stale, `override` of both was accepted, and a saved `freeze` was gone.

A full replica answers, so it counted towards the majority that must remain, though its copy is dropped. It no longer counts, so the operator is told to make room.

Test: `tests/cluster/test_overriding.py`.
