"""For each promise, an edit of the record that breaks it. The judge must notice every one."""

from benchmarks.audit.plan import FLEET_CAP
from benchmarks.audit.record import Record
from benchmarks.audit.samples import corners_of


def _entries(record: Record, job: str) -> list[dict]:
    entries = (entry for read in record.of("read") for entry in read["new"])
    return [entry for entry in entries if entry["configuration"]["job"] == job]


def one_configuration_a_round(record):
    record.of("sent", job="exact", rank=2)[9]["setting"] = [16.0, 1, 1]


def right_sum(record):
    gots = record.of("got", job="exact", rank=1, outcome="applied")
    gots[9]["sum"] = gots[8]["sum"]


def each_sample_once(record):
    sends = record.of("sent", job="exact", rank=1)
    sends[9]["samples"] = sends[8]["samples"]


def local_steps_add_up(record):
    """One sample is counted twice."""
    restore = record.of("restore", job="local")[-1]
    restore["corner"] = (restore["corner"] - corners_of([0])[0] / 8).tolist()


def no_step_done_again(record):
    """Three steps are taken back, with no fault to blame."""
    for event in record.of("sent", "got", job="exact"):
        event["step"] -= 3 * (event["step"] > 9)


def one_side_goes_on(record):
    """Other processes train from other weights meanwhile."""
    for event in record.of("launch", "start", "restore", "sent", "got", job="exact"):
        twin = event | {"process": -event["process"]}
        if event.get("loss"):
            twin |= {"loss": 2 * event["loss"], "before": "other"}
        record.add(twin)


def no_harm_by_default(record):
    _entries(record, "twice")[0]["configuration"] |= {"setting": [2.0, 1], "warrant": None}


def revoked_ticket_stops(record):
    step = record.of("got", outcome="applied")[0]
    record.add(step | {"job": "revoked", "at": record.of("revoke")[-1]["at"] + 30})


def saved_settings_only(record):
    """A switch lands one step early, on every worker alike."""
    sends = record.of("sent", job="wide")
    switch = next(sent for sent in sends if sent["setting"] != sends[0]["setting"])
    for sent in sends:
        if sent["step"] == switch["step"] - 1:
            sent["setting"] = switch["setting"]


def no_version_skipped(record):
    for entry in _entries(record, "wide"):
        if entry["configuration"]["version"] == 2:
            entry["configuration"]["setting"] = [32.0, 3, 1]


def trains_on_without_controller(record):
    for sent in record.of("sent", job="exact"):
        sent["setting"] = [16.0, 1, 1]


def restarts_from_newest(record):
    for restore in record.of("restore"):
        restore["step"] = max(0, restore["step"] - 1)


def checkpoints_can_be_read(record):
    record.of("export", job="exact")[-1]["step"] -= 1


def within_grant(record):
    for count in record.of("bytes", pod=1):
        count["sent"]["exact"] *= 1.3


def bad_settings_stay_ruled_out(record):
    """Its first good setting diverges, and every later version is at it."""
    gots = record.of("got", job="fragile", outcome="applied")
    for got in gots[:16]:
        got |= {"outcome": "skipped", "setting": [16.0, 3, 1]}
    for entry in _entries(record, "fragile"):
        entry["configuration"] |= {"setting": [16.0, 3, 1], "version": entry["number"]}


def pins_are_obeyed(record):
    for command in record.of("command"):
        if command["words"][0] == "pin":
            command["to"] = [32.0, 3, 1]


def every_job_finishes(record):
    record.of("finish")[-1]["step"] -= 1


def nothing_saved_is_lost(record):
    record.of("read")[-1]["heads"]["early"] -= 1


def within_fleet_cap(record):
    for entry in _entries(record, "exact"):
        entry["configuration"]["grant"]["ceiling"] += FLEET_CAP / 2


def commands_hold(record):
    for command in record.of("command"):
        if command["words"] == ["status"] and command["answer"]:
            command["answer"]["fleet"]["frozen"] = True


def nodes_stay_up(record):
    record.add({"kind": "crash", "at": 0.0, "text": "a node ended by itself"})
