"""Catching up, against a stand-in for Garage's admin API."""

import asyncio

from cotune.cluster import healing


class BusyPeers:
    """Their comparisons never end. This node lacks a row until it has asked a few times."""

    def __init__(self):
        self.counts_asked = self.comparisons_queued = 0

    async def call(self, operation, body=None, *, node):
        answer = None
        if operation == "GetNodeStatistics":
            self.counts_asked += node == "self"
            rows = 1 if node == "self" and self.counts_asked < 3 else 2
            answer = {"freeform": "".join(f"  {table}  {rows} \n" for table in healing._TABLES)}
        elif operation == "ListWorkers":
            answer = [{"id": 1, "name": "object sync", "queueLength": 200}]
        elif operation == "LaunchRepairOperation":
            self.comparisons_queued += 1
        return {"error": {}, "success": {node: answer}}


def test_a_node_stops_waiting_once_it_lacks_no_row_and_queues_nothing_on_a_busy_peer():
    garage = BusyPeers()
    asyncio.run(asyncio.wait_for(healing._fetch_rows(garage, ["peer"], healing._TABLES), 60))
    assert (garage.counts_asked, garage.comparisons_queued) == (3, 0)
