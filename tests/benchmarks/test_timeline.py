import pytest

from benchmarks.speed import timeline
from benchmarks.speed.activity import Activity


def stage(time, number, **facts):
    return {"event": "stage", "study": "s", "time": time, "number": number, **facts}


def answer(site, time, seconds, computed_s, sending_s):
    facts = {"seconds": seconds, "computed_s": computed_s, "sending_s": sending_s, "bytes": 1}
    return {"event": "summary", "study": "s", "round": 1, "site": site, "time": time, **facts}


EVENTS = [
    {"event": "submitted", "study": "s", "time": 99},
    stage(100, 1, step="score"),
    answer("quick", 102, 2, 1, 1),
    answer("frozen", 110, 4, 3, 1),
    stage(115, 2, version=1, closing_s=3),
    answer("late", 130, 5, 4, 1),
    stage(131, 3, version=2),
]


def test_a_study_is_timed_to_its_first_version_without_late_answers():
    admission, score = timeline.studies_of(EVENTS, 0, 200)["s"]
    assert admission.marks().tolist() == [0, 0, 0, 1, 1]
    assert score.marks().tolist() == [2, 10, 10, 12, 15]
    assert not timeline.studies_of(EVENTS, 120, 200)


def test_each_second_of_a_sites_round_has_one_use(tmp_path):
    (path := tmp_path / "frozen.activity").write_text("90 S\n101 T\n104 R\n108 D\n109 S\n")
    _, score = timeline.studies_of(EVENTS, 0, 200)["s"]
    uses = timeline.uses_of(score, score.answers[-1], 112, Activity.read(path))
    assert +uses == pytest.approx(
        {
            "awaiting the request": 1,
            "stopped by a fault": 3,
            "behind other work": 2,
            "computing": 2,
            "on disk": 1,
            "sending": 1,
            "awaiting other sites": 2,
        }
    )
