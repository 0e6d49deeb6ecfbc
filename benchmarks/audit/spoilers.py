"""Edits of the record, each named after the promise that it breaks. The judge must notice all."""

from bisect import bisect_left

from benchmarks.audit.plan import FLEET_CAP, JOBS
from benchmarks.audit.record import JobRecord, Record, Round
from benchmarks.audit.samples import (
    MICRO_BATCH,
    SIDE,
    corner_in,
    corner_of,
    digest,
    gradient_of,
    mean_corner,
)


def _entries(record: Record, job: str) -> list[dict]:
    entries = (entry for read in record.of("read") for entry in read["new"])
    return [entry for entry in entries if entry["configuration"]["job"] == job]


def _job(record: Record, name: str) -> JobRecord:
    return JobRecord(record, next(job for job in JOBS if job.name == name))


def _summed(record: Record, name: str, rank: int) -> dict:
    """An early contribution that was part of a round, as an aborted one is not."""
    sends = (sent for each in _job(record, name).explained_rounds[9:] for sent in each.sends)
    return next(sent for sent in sends if sent["rank"] == rank and sent["samples"])


def _unsettled(record: Record) -> Round:
    """An early streamed round of all pods that no settling came just before, as for a save."""
    rounds = (each for each in _job(record, "thin").streamed_rounds[9:] if len(each.by_pod) > 1)
    return next(it for it in rounds if all(sent["own"] != sent["before"] for sent in it.sends))


def one_configuration_a_round_streamed(record):
    _summed(record, "thin", 2)["setting"] = [0.5, 1, "late"]


def one_configuration_a_round(record):
    _summed(record, "exact", 2)["setting"] = [16.0, 1, ""]


def right_sum(record):
    gots = record.of("got", job="exact", rank=1, outcome="applied")
    gots[9]["sum"] = gots[8]["sum"]


def right_sum_coded(record):
    gots = record.of("got", job="coded", outcome="applied", borrows=True)
    next(got for got in gots if got["setting"][0] == 2.7)["own_share"] = 0.85


def right_sum_in_shared_memory(record):
    record.of("got", job="sharded", outcome="applied", borrows=True)[9]["in_proportion"] = False


def left_out_values_arrive(record):
    """No coded sum moves these weights."""
    for plan in JOBS:
        for each in JobRecord(record, plan).explained_rounds:
            if not each.streams and each.got["setting"][0] < 16:
                each.got["latest_corner"] = each.sends[0]["shown_corner"]


def each_sample_once(record):
    _summed(record, "exact", 1)["samples"][0] -= 8


def each_sample_once_streamed(record):
    _summed(record, "thin", 1)["samples"][0] -= 8


def _mirrored(record: Record) -> Round:
    rounds = _job(record, "mirrored").explained_rounds[9:]
    return next(it for it in rounds if it.mirrors and len(it.gots) == 4)


def pods_repeat_the_batch(record):
    each = _mirrored(record)
    next(sent for sent in each.sends if sent not in each.counted)["samples"][0] -= 8


def right_sum_mirrored(record):
    """The last pod applies a sum of its own."""
    _mirrored(record).gots[-1]["sum"] = "other"


def right_sum_twinned(record):
    """All pods apply one sum, which has a wrong prediction."""
    rounds = _job(record, "twinned").explained_rounds[9:]
    for got in next(it for it in rounds if it.got["setting"][2] == "twin").gots:
        got["sum"] = "other"


def right_sum_rested(record):
    """The pod that computes leaves out the batch of the one that rests."""
    each = next(it for it in _job(record, "rested").explained_rounds[9:] if it.kind == "rest")
    for got in each.gots:
        got["sum"] = digest(gradient_of(each.samples[:-MICRO_BATCH]))


def no_gradient_crosses(record):
    """No prediction is ever used."""
    times = [each.got["at"] for each in _job(record, "twinned").rounds]
    for count in record.of("bytes", pod=0):
        count["sent"]["twinned"] += SIDE**2 * bisect_left(times, count["at"])


def one_model_between_steps(record):
    got = record.of("got", job="thin", rank=2, outcome="applied")[9]
    got["after"] = record.of("sent", job="thin", rank=2, step=got["step"] + 1)[0]["own"]


def one_model_between_steps_in_a_pod(record):
    _summed(record, "thin", 1)["own"] = "other"


def averages_follow(record):
    """One step begins it afresh."""
    rounds = (each for plan in JOBS for each in JobRecord(record, plan).explained_rounds)
    for got in [each for each in rounds if "average" in each.got][9].gots:
        got["average_corner"] = got["latest_corner"]


def averages_follow_into_exports(record):
    for export in record.of("export"):
        export.pop("average", None)


def pods_count_each_sample_once(record):
    """From some step on, one pod's weights hold a sample twice."""
    first = _unsettled(record).step
    for sent in record.of("sent", job="thin"):
        if sent["rank"] < 2 and sent["step"] >= first and "own" in sent:
            sent["own_corner"] = corner_of(corner_in(sent, "own") - mean_corner([0]) / 4)


def pods_stay_close(record):
    """Nothing lands for twenty steps, each of which adds a quarter."""
    for sent in record.of("sent", job="thin", step=25):
        sent["distance"] = 20 / 4


def pods_keep_their_work(record):
    """With no fault, a pod takes the agreed weights for its own."""
    for sent in _unsettled(record).by_pod[1]:
        sent |= {"own": sent["before"], "own_corner": sent["shown_corner"], "distance": 0.0}


def rank_state_is_exact(record):
    _summed(record, "varied", 1)["trails"]["own"][0] = 0


def rank_state_is_exact_but_old(record):
    _summed(record, "varied", 1)["trails"]["own"][1] = 0


def no_step_done_again_streamed(record):
    for event in record.of("sent", "got", job="thin"):
        event["step"] -= event["step"] // 10


def no_step_done_again(record):
    """Three steps in ten are taken back, and not always with a fault to blame."""
    for event in record.of("sent", "got", job="exact"):
        event["step"] -= 3 * (event["step"] // 10)


def one_side_goes_on(record, job="exact", before="other"):
    """Other processes train from other weights meanwhile."""
    for event in record.of("launch", "start", "restore", "sent", "got", job=job):
        twin = event | {"process": -event["process"], "at": event["at"] + 1e-3}
        if event.get("loss"):
            twin |= {"loss": 2 * event["loss"], "before": before or event.get("before")}
        record.add(twin)


def one_side_goes_on_from_the_same_weights(record):
    one_side_goes_on(record, before="")


def one_side_goes_on_mirrored(record):
    one_side_goes_on(record, "mirrored")


def no_harm_by_default(record):
    _entries(record, "twice")[0]["configuration"] |= {"setting": [4.0, 1], "warrant": None}


def no_harm_by_default_streamed(record):
    for entry in _entries(record, "twice"):
        entry["configuration"] |= {"setting": [0.25, 1, 1, "split"], "warrant": "evidence"}


def no_harm_by_default_mirrored(record):
    for entry in _entries(record, "exact"):
        entry["configuration"]["setting"] = [32.0, 1, 1, "mirror"]


def no_harm_by_default_twinned(record):
    """Its owner has forbidden that."""
    for entry in _entries(record, "coded"):
        entry["configuration"]["setting"] = [32.0, 1, 1, "twin"]


def no_harm_by_default_pinned(record):
    for entry in _entries(record, "thin"):
        entry["configuration"]["setting"] = [0.5, 1, 1, "late"]


def revoked_ticket_stops(record):
    step = record.of("got", outcome="applied")[0]
    record.add(step | {"job": "revoked", "at": record.of("revoke")[-1]["at"] + 30})


def saved_settings_only(record):
    """A switch lands one step early, on every worker alike."""
    for plan in JOBS:
        sends = record.of("sent", job=plan.name)
        switch = next((it for it in sends if it["setting"] != sends[0]["setting"]), None)
        for sent in sends if switch else ():
            if sent["step"] == switch["step"] - 1:
                sent["setting"] = switch["setting"]


def saved_settings_only_streamed(record):
    for sent in record.of("sent", job="thin", step=9):
        sent["setting"] = [0.5, 1, "late"]


def no_version_skipped(record):
    for entry in (entry for plan in JOBS for entry in _entries(record, plan.name)):
        if entry["configuration"]["version"] == 2:
            entry["configuration"]["setting"] = [32.0, 3]


def trains_on_without_controller(record):
    for sent in record.of("sent"):
        sent["setting"] = [16.0, 3, ""]


def restarts_from_newest(record):
    for restore in record.of("restore"):
        restore["step"] = max(0, restore["step"] - 1)


def checkpoints_can_be_read(record):
    record.of("export", job="exact")[-1]["step"] -= 1


def checkpoints_can_be_read_streamed(record):
    """They hold the agreed weights, which just after a settling would be right."""
    export = record.of("export", job="thin")[-1] | {"newest": False}
    for sent in record.of("sent", job="thin", rank=2)[19:80:10]:
        agreed = {"weights": sent["before"], "weights_corner": sent["shown_corner"]}
        record.add(export | agreed | {"step": sent["step"] - 1})


def within_grant_streamed(record):
    for count in record.of("bytes", pod=1):
        count["sent"]["three"] *= 1.3


def within_grant(record):
    for count in record.of("bytes", pod=1):
        count["sent"]["heavy"] *= 1.3


def bad_settings_stay_ruled_out(record):
    """Its first good setting diverges, and every later version is at it."""
    gots = record.of("got", job="fragile", outcome="applied")
    for got in gots[:16]:
        got |= {"outcome": "skipped", "setting": [16.0, 3, ""]}
    for entry in _entries(record, "fragile"):
        entry["configuration"] |= {"setting": [16.0, 3], "version": entry["number"]}


def pins_are_obeyed(record):
    for command in record.of("command"):
        if command["words"][0] == "pin":
            command["to"] = [32.0, 3, ""]


def every_job_finishes(record):
    record.of("finish")[-1]["step"] -= 1


def every_job_finishes_streamed(record):
    """With one pod's weights, not the mean."""
    own = record.of("sent", job="thin")[-1]["own_corner"]
    for end in record.of("finish", job="thin"):
        end["weights_corner"] = own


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
