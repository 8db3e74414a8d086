"""Each check passes a sound record, and fails one that has been doctored to break its promise."""

import gzip
import subprocess
import sys
from functools import reduce

import pytest
from msgspec.structs import replace

from benchmarks.promises import outages, verdict
from benchmarks.promises.estimates import Counts, late_sites_only_add
from benchmarks.promises.history import rounds_never_go_back
from benchmarks.promises.record import (
    FILE,
    Answer,
    Audited,
    Began,
    Call,
    Cold,
    Content,
    Discarded,
    Episode,
    Figures,
    Member,
    Omission,
    Phase,
    Posed,
    Record,
    Seen,
    Sent,
    SiteEntry,
    Stalled,
    Standing,
    SubgroupEntry,
    TableOne,
    Totals,
    Transfer,
    read_lines,
)
from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.wire.decisions import SITS_OUT

ROWS = {"big": 7000, "mid": 2000, "small": 1000}
TRUTH = [Counts(ROWS, {"old": {"big": 700, "mid": 200, "small": 100}})]
RULE = {"min_patient_share": 0.8, "min_site_share": 0.5, "required": ["big"], "wait_s": 5}
HEADLINE = {"low": -0.1, "high": 0.1}
BIG, MID, SMALL = (
    SiteEntry(site=name, status="included", rows=rows, summary=f"hash of {name}", summary_bytes=64)
    for name, rows in ROWS.items()
)
ABSENT = SiteEntry(site="small", status="absent", reason="It did not answer.", expected_rows=1001)
WHOLE = Content(
    id="whole",
    round="r",
    rows=10_000,
    effect=HEADLINE,
    whole_network=HEADLINE,
    sites=(BIG, MID, SMALL),
    subgroups={"old": SubgroupEntry(rows=900, omitted=("small",))},
    table_one=TableOne(treated_rows=4000, control_rows=6000),
)
DECLINED = replace(ABSENT, status="declined", reason="Its policy does not allow it.")
EARLY = replace(
    WHOLE,
    id="early",
    rows=9000,
    whole_network={"low": -0.2, "high": 0.2},
    warnings=("One site is missing.",),
    sites=(BIG, MID, ABSENT),
    subgroups={"old": SubgroupEntry(rows=900)},
    table_one=TableOne(treated_rows=3000, control_rows=4000),
    omissions=(Omission(part="table_one", sites=("mid",)),),
)


STRICT = replace(
    WHOLE, id="strict", round="s", sites=tuple(replace(s, summary=f"{s.summary} in s") for s in WHOLE.sites)
)
CONTENTS = {content.id: content for content in (WHOLE, EARLY, STRICT)}


def sent(site, study, step, summary):
    return Sent(site=site, study=study, round=1 + (step == "score"), sha256=summary, note=step)


def seen(study, state="pending", versions=0, closed=False, version=None, content=None):
    facts = {"versions": versions, "closed": closed, "version": version, "content": content}
    return Seen(study=study, title=study, state=state, digest=content and f"sha {content}", **facts)


def call(verb, start, study=None, sees=None, **fields):
    fields = {"actor": "reader", "member": "ann", "end": start + 1, "status": 200} | fields
    fields.setdefault("answer", Answer(seen=(sees,) if sees else ()))
    return Call(verb=verb, start=start, study=study, **fields)


def table(verb, start, state, version=0, digest=None, name="main"):
    member = Member(
        name=name, study="late", state=state, version=version, figures=digest and Figures(digest=digest)
    )
    return call(verb, start, "series", answer=Answer(members=(member,)))


def dry_run(*counts, rows=9000):
    return replace(seen("dry", "published", closed=True), counts=counts, totals=Totals(rows=rows))


def sweep():
    """Every line of the final phase, named by its verb, study, version and coordinator."""
    contents = {"late": ["early", "whole"], "strict": ["strict"], "twin": ["strict"], "dropped": []}
    last = {
        study: seen(study, "published" if ids else "cancelled", len(ids), True)
        for study, ids in contents.items()
    }
    dry = dry_run(BIG, MID, ABSENT)
    for via in "ab":
        yield f"list {via}", call("list", 100, via=via, answer=Answer(seen=(*last.values(), dry)))
        yield f"show dry {via}", call("show", 100, "dry", dry, via=via)
        for study, ids in contents.items():
            shown = last[study]
            for number, name in enumerate(ids, 1):
                shown = replace(shown, version=number, content=name, digest=f"sha {name}")
                where, of = f"{study} {number}", {"via": via, "version": number}
                canonical = Answer(file=f"sha {name}", content=name)
                yield f"show {where} {via}", call("show", 100, study, shown, **of)
                yield f"estimate {where} {via}", call("estimate", 100, study, answer=canonical, **of)
                yield f"export {where}", call("export", 100, study, answer=Answer(file=where), **of)
                due = {site.site: site.summary for site in CONTENTS[name].sites if site.summary}
                labels = {"study": study, "version": number, "digest": f"sha {name}"}
                yield f"audit {where}", Audited(file=where, due=due, **labels)
                for site, summary in due.items():
                    yield f"profile {study} {site}", sent(site, study, "profile", "any")
                    yield f"score {study} {site}", sent(site, study, "score", summary)
            yield f"show {study} {via}", call("show", 100, study, shown, via=via)
            yield (
                f"log {study}",
                call("exports", 102, study, answer=Answer(exports=(("ann", 1), ("ann", 2))[: len(ids)])),
            )


def sound():
    return {
        "began": Began(unix=0, coordinators=("a", "b")),
        "posed": Posed(title="late", key="k", question=0, seed=1, coverage=RULE),
        "posed rival": Posed(title="rival", key="k", question=0, seed=2),
        **{name: Posed(title=name, key=name, question=0, seed=3) for name in ("strict", "twin", "dropped")},
        "dry": Posed(title="dry", key="dry", question=0, seed=0, dry_run=True),
        "no series yet": call("series", 0, "series", status=404),
        "partly queued": table("series", 0, "unsubmitted"),
        "queued": table("submit-series", 0, "pending"),
        "compared": table("series", 12, "published", 1, "sha early"),
        "early": EARLY,
        "whole": WHOLE,
        "strict content": STRICT,
        "submit": call("submit", 0, sees=seen("late"), title="late"),
        "rival": call("submit", 0, title="rival", status=409),
        "retry": call("submit", 2, sees=replace(seen("late"), progress=Standing(round=2)), title="late"),
        "first": call("show", 10, "late", seen("late", "published", 1, False, 1, "early")),
        "overlapping": call("show", 10.5, "late", seen("late"), end=15),
        "unavailable": call("show", 12, "late", via="b", status=503),
        "cut": Episode("cut", ("b",), start=8, ended=18, whole=19),
        "gave up": call("show", 9.5, "late", status=0, end=19.5, answer=Answer(error="Unreachable")),
        "strict sent": call("submit", 25, title="strict", status=0),
        "second": call("show", 20, "late", seen("late", "published", 2, True, 2, "whole")),
        "timed-out cancel": call("cancel", 30, "dropped", status=0),
        "cancelled": call("show", 40, "dropped", seen("dropped", "cancelled", closed=True)),
        "cold": Cold(question=0, seed=3, digest="sha strict", content=STRICT),
        "phase": Phase(name="sweeping", at=100),
        **dict(sweep()),
    }


def change(name, **fields):
    return lambda lines: lines | {name: replace(lines[name], **fields)}


def change_seen(name, **fields):
    def doctor(lines):
        return change(name, answer=Answer(seen=(replace(lines[name].answer.seen[0], **fields),)))(lines)

    return doctor


def add(line):
    return lambda lines: lines | {"added": line}


def drop(name):
    return lambda lines: {key: line for key, line in lines.items() if key != name}


def rule(**keys):
    return change("posed", coverage=RULE | keys)


def serve_throughout(lines):
    early = lines["first"].answer.seen[0]
    return lines | {second: call("show", second, "late", early, via="a") for second in range(9, 19)}


def reverse_listing(lines):
    return change("list b", answer=Answer(seen=lines["list b"].answer.seen[::-1]))(lines)


def both(*doctors):
    return lambda lines: reduce(lambda lines, doctor: doctor(lines), doctors, lines)


def everywhere(study, **fields):
    """Changes what every answer says of one study."""

    def alter(line):
        if not isinstance(line, Call):
            return line
        answers = tuple(replace(each, **fields) if each.study == study else each for each in line.answer.seen)
        return replace(line, answer=replace(line.answer, seen=answers))

    return lambda lines: {name: alter(line) for name, line in lines.items()}


def small_is(**fields):
    """In the strict studies, which are sent after it has contributed to another."""
    small = replace(ABSENT, status="not_estimable", **fields)
    return change("strict content", sites=(*STRICT.sites[:2], small))


SMALL_WAS_SILENT = both(drop("profile late small"), drop("score late small"))
LACKS_A_COVARIATE = "It has few or no values of 'lab'."

DOCTORED = [
    ("series_are_never_stale", add(table("series", 2, "unsubmitted"))),
    ("series_are_never_stale", add(table("series", 22, "published", 1, "sha early"))),
    ("series_are_never_stale", add(table("series", 5, "published", 1, "sha early"))),
    ("series_list_their_studies", change("no series yet", start=3, end=4)),
    ("series_list_their_studies", add(table("submit-series", 0, "unsubmitted"))),
    ("series_list_their_studies", add(table("series", 12, "published", 1, "sha whole"))),
    ("series_list_their_studies", add(table("series", 0, "pending", name="another"))),
    ("table_one_counts_once", change("early", omissions=())),
    ("table_one_counts_once", change("whole", table_one=None)),
    (
        "dry_runs_count_once",
        change_seen("show dry a", counts=(BIG, replace(MID, rows=2000, reason="?"), ABSENT)),
    ),
    ("dry_runs_count_once", everywhere("dry", counts=(BIG, MID))),
    ("dry_runs_count_once", everywhere("dry", counts=(BIG, MID, replace(ABSENT, reason=None)))),
    ("dry_runs_count_once", everywhere("dry", totals=Totals(rows=9001))),
    (
        "dry_runs_count_once",
        everywhere("dry", counts=(BIG, replace(MID, rows=4000), ABSENT), totals=Totals(rows=11_000)),
    ),
    ("never_partial", change_seen("show dry a", totals=None)),
    ("only_chosen_sites_answer", add(sent("stranger", "late", "profile", "any"))),
    ("the_cut_off_do_not_answer", change("first", via="b")),
    ("clients_fail_over", serve_throughout),
    (
        "faults_drop_no_site",
        change("early", sites=(BIG, MID, replace(DECLINED, reason="An unexpected fault"))),
    ),
    ("faults_drop_no_site", change("strict content", sites=(*STRICT.sites[:2], DECLINED))),
    ("sits_out_only_for_cause", small_is(reason=SITS_OUT)),
    ("waits_only_for_its_sites", change_seen("retry", waiting_for=("stranger",))),
    ("waits_only_for_its_sites", change_seen("second", waiting_for=("small",))),
    ("no_export_is_invented", change("log late", answer=Answer(exports=(("ann", 1), ("ann", 2), ("bo", 1))))),
    ("listings_agree", reverse_listing),
    ("listings_agree", lambda lines: lines | {f"again {via}": lines[f"list {via}"] for via in "ab"}),
    ("only_a_full_queue_refuses", change("rival", status=429)),
    ("rounds_are_not_mixed", change("strict content", round="r")),
    ("rounds_are_not_mixed", change("strict content", sites=(BIG, *STRICT.sites[1:]))),
    ("one_summary_a_site", change("early", transfer=Transfer(sites=tuple(ROWS)))),
    ("rows_count_once", change("early", subgroups={})),
    ("absences_are_marked", change("early", whole_network={"low": 0.0, "high": 0.2})),
    ("never_lost", add(call("show", 50, "late", status=404))),
    ("never_lost", change("list b", answer=Answer())),
    ("rounds_never_go_back", change_seen("submit", progress=Standing(round=3))),
    ("never_stale", change("overlapping", start=11.5)),
    ("never_stale", add(call("show", 22, "late", seen("late", "published", 1, False, 1, "early")))),
    ("never_stale", add(call("show", 22, "late", seen("late", "published", 2, False, 2, "whole")))),
    ("never_stale", add(call("show", 42, "dropped", seen("dropped")))),
    ("one_study_a_key", change_seen("retry", study="double")),
    ("one_study_a_key", change_seen("retry", title="rival")),
    ("one_study_a_key", change("rival", status=200, answer=Answer(seen=(seen("late"),)))),
    ("one_study_a_key", change("retry", status=409, answer=Answer())),
    ("one_ending", change_seen("cancelled", state="failed")),
    ("one_ending", drop("timed-out cancel")),
    ("one_ending", change("timed-out cancel", status=409)),
    ("one_ending", change_seen("first", closed=True)),
    ("one_ending", add(call("cancel", 3, "late", seen("late")))),
    ("one_ending", add(call("close", 12, "late", seen("late", "published", 1)))),
    ("every_study_ends", add(call("submit", 0, sees=seen("rival"), title="rival"))),
    ("every_study_ends", add(call("show", 0, "rival", seen("rival", "failed")))),
    ("every_study_ends", add(call("show", 0, "rival", seen("rival", "published", 1)))),
    ("exports_are_logged", change("log late", answer=Answer(exports=(("ann", 1),)))),
    ("only_documented_errors", change("unavailable", status=500)),
    ("only_documented_errors", change("timed-out cancel", answer=Answer(error="TimeoutError"))),
    ("never_partial", change_seen("first", content=None)),
    ("never_partial", change_seen("overlapping", digest="sha early")),
    ("never_partial", change_seen("second", version=1, content="early", digest="sha early")),
    ("never_partial", change("early", lacks=("transfer",))),
    ("versions_never_change", change_seen("show late 1 b", digest="other")),
    ("versions_never_change", change_seen("show late 1 b", content="whole")),
    (
        "versions_never_change",
        change_seen("show late 1 b", guesses=(ListedGuess(setting="row", sentence=""),)),
    ),
    ("versions_never_change", change("estimate late 1 a", answer=Answer(file="other", content="early"))),
    ("late_sites_only_add", change("early", round="other")),
    ("late_sites_only_add", change("early", sites=(BIG, replace(MID, summary="other"), ABSENT))),
    ("late_sites_only_add", change("early", sites=WHOLE.sites)),
    ("open_to_late_sites", change_seen("first", closed=True)),
    ("one_summary_a_site", change("early", sites=(BIG, replace(MID, summary=BIG.summary), ABSENT))),
    ("one_summary_a_site", change("early", sites=(BIG, replace(MID, summary=None), ABSENT))),
    ("one_summary_a_site", change("early", sites=(BIG, MID, replace(ABSENT, summary="any")))),
    ("summaries_are_one_size", change("early", sites=(replace(BIG, summary_bytes=65), MID, ABSENT))),
    ("stragglers_get_their_time", rule(wait_s=12)),
    ("faults_change_no_digest", change_seen("show twin 1 a", digest="other")),
    ("cold_runs_agree", change("cold", digest="other")),
    ("summaries_recompute", change("audit late 1", due={"big": BIG.summary, "mid": "another"})),
    ("summaries_recompute", change("audit late 1", due={})),
    ("sites_log_what_they_sent", drop("score late mid")),
    ("sites_log_what_they_sent", change("score late mid", sha256="another")),
    ("sites_log_what_they_sent", add(sent("mid", "late", "score", "a second one"))),
    (
        "sites_log_what_they_sent",
        both(add(Episode("shrink", ("a",), 0, 0, 0)), add(sent("mid", "late", "score", "a second one"))),
    ),
    (
        "sites_keep_sealing",
        both(change("began", coordinators=("a", "b", "c")), everywhere("late", unsealed=("mid",))),
    ),
    ("missed_planning_is_told", drop("profile twin small")),
    ("waits_only_for_its_sites", everywhere("late", missed_planning=("stranger",))),
    ("versions_never_change", change_seen("second", missed_planning=("small",))),
    ("faults_drop_no_site", small_is(reason="Its outcome is the other way round.")),
    ("faults_drop_no_site", both(small_is(reason=LACKS_A_COVARIATE), drop("score strict small"))),
    ("every_version_audits", change("audit late 1", error="It differs in: effect.")),
    ("every_version_audits", change("audit late 1", digest="sha whole")),
    ("every_version_audits", drop("audit late 1")),
    ("the_sweep_is_whole", change("show late 1 b", status=503, answer=Answer())),
    ("the_sweep_is_whole", drop("export late 2")),
    ("the_sweep_is_whole", drop("phase")),
    ("the_sweep_is_whole", lambda lines: {"began": lines["began"]}),
    ("absences_are_marked", change("early", sites=(BIG, MID))),
    ("absences_are_marked", change("early", sites=(BIG, MID, MID, ABSENT))),
    ("absences_are_marked", change("early", sites=(BIG, MID, replace(ABSENT, reason=None)))),
    ("absences_are_marked", change("early", warnings=())),
    ("absences_are_marked", change("early", whole_network=HEADLINE)),
    ("absences_are_marked", change("whole", whole_network=EARLY.whole_network)),
    ("coverage_is_honoured", change("posed", coverage=None)),
    ("coverage_is_honoured", rule(required=["small"])),
    ("coverage_is_honoured", rule(min_site_share=0.7)),
    ("coverage_is_honoured", rule(min_patient_share=0.905)),
    ("coverage_is_honoured", both(SMALL_WAS_SILENT, rule(min_patient_share=0.901))),
    ("coverage_is_honoured", change("early", sites=(BIG, MID, replace(ABSENT, expected_rows=950)))),
    (
        "coverage_is_honoured",
        both(SMALL_WAS_SILENT, change("early", sites=(BIG, MID, replace(ABSENT, expected_rows=999)))),
    ),
    (
        "coverage_is_honoured",
        both(
            SMALL_WAS_SILENT,
            change("early", sites=(BIG, MID, replace(ABSENT, status="not_estimable", expected_rows=999))),
        ),
    ),
    ("coverage_is_honoured", small_is(reason="It has too few patients.", expected_rows=0)),
    (
        "rows_count_once",
        both(
            *(
                change(name, sites=tuple(replace(s, rows=s.rows + 25) for s in content.sites), rows=10_075)
                for name, content in (("whole", WHOLE), ("strict content", STRICT))
            )
        ),
    ),
    ("rows_count_once", change("early", sites=(BIG, replace(MID, rows=2050), ABSENT), rows=9050)),
    ("rows_count_once", change("early", rows=9001)),
    ("rows_count_once", change("early", subgroups={"old": SubgroupEntry(rows=1100)})),
]


def failed(lines):
    found = verdict.violations(Record.of(lines.values()), TRUTH)
    return {name for name, sentences in found.items() if sentences}


def test_a_sound_record_passes():
    assert failed(sound()) == set()


@pytest.mark.parametrize(("check", "doctor"), DOCTORED, ids=[check for check, _ in DOCTORED])
def test_a_doctored_record_fails(check, doctor):
    assert check in failed(doctor(sound()))


def test_an_unsealed_rival_to_a_sealed_summary_is_excused_only_if_the_coordinators_changed():
    envelopes = replace(sent("mid", "late", "score", "parcel"), kind="envelopes")
    began, *rest = sound().items()
    lines = dict([began, ("envelopes", envelopes), *rest, ("rival", sent("mid", "late", "score", "open"))])
    assert "sites_log_what_they_sent" in failed(lines)
    assert "sites_log_what_they_sent" not in failed(add(Episode("shrink", ("a",), 0, 0, 0))(lines))
    after_it_closed = Episode("shrink", ("a",), 50, 50, 50)
    assert "sites_log_what_they_sent" in failed(add(after_it_closed)(lines))


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_recovered_rival_is_excused_only_if_a_bundle_shows_it_sealed(is_sealed):
    lines = add(Episode("shrink", ("a",), 0, 0, 0))(sound())
    lines["rival"] = replace(sent("mid", "late", "score", "rival"), recovered=True)
    lines["its bundle"] = Audited(file="another", sealed=("rival",) * is_sealed)
    assert ("sites_log_what_they_sent" in failed(lines)) != is_sealed


def test_a_client_may_give_up_only_while_its_web_proxy_is_down():
    def is_blamed(start, ended):
        outage = Episode("proxy", (), start, ended, ended)
        return "clients_fail_over" in failed(add(outage)(serve_throughout(sound())))

    assert [is_blamed(9, 20), is_blamed(9, 15), is_blamed(20, 30)] == [False, True, True]


@pytest.mark.parametrize(("verb", "ended"), [("cancel", 20), ("cancel", 15), ("show", 20)])
def test_only_a_write_may_give_up_while_every_disk_is_full(verb, ended):
    lines = change("gave up", verb=verb)(serve_throughout(sound()))
    is_blamed = "clients_fail_over" in failed(add(Episode("full-disk-all", (), 9, ended, ended))(lines))
    assert is_blamed == ((verb, ended) != ("cancel", 20))


@pytest.mark.parametrize(
    ("missed_first", "missed_again", "sites", "logged", "is_sound"),
    [
        (("small",), (), STRICT.sites, {"late"}, True),
        (("small",), (), STRICT.sites, set(), False),
        ((), (), STRICT.sites, {"late"}, False),
        (("small",), ("small",), STRICT.sites, {"late"}, False),
        (("small",), ("mid",), STRICT.sites, {"late"}, False),
        (("small",), (), (STRICT.sites[0], replace(DECLINED, site="mid"), STRICT.sites[2]), {"late"}, False),
    ],
)
def test_a_version_may_change_round_only_for_a_logged_misfit_and_with_every_earlier_site(
    missed_first, missed_again, sites, logged, is_sound
):
    def shown(at, version, content, missed):
        published = seen("late", "published", version, False, version, content)
        return call("show", at, "late", replace(published, missed_planning=missed))

    lines = [sound()["began"], sound()["posed"], EARLY, replace(STRICT, sites=sites), Discarded(logged)]
    lines += [shown(10, 1, "early", missed_first), shown(20, 2, "strict", missed_again)]
    assert (not any(late_sites_only_add(Record.of(lines)))) == is_sound


def test_a_discarded_plan_is_read_from_a_coordinators_log(tmp_path):
    script = "log_as_json('coordinator', 'a', 'info'); log.info('plan discarded', extra={'study': 'late'})"
    imports = "from fedeffect.support.logs import *; from fedeffect.coordinator.scheduling.stages import log"
    with (tmp_path / "a.log").open("wb") as file:
        subprocess.run([sys.executable, "-c", f"{imports}; {script}"], stderr=file, check=True)
    (tmp_path / FILE).write_bytes(gzip.compress(b""))
    assert read_lines(tmp_path) == [Discarded(frozenset({"late"}))]


def test_every_check_has_a_doctored_record():
    checks = verdict.OF_THE_RECORD + verdict.AGAINST_THE_TRUTH
    assert {check.__name__ for check in checks} == {check for check, _ in DOCTORED}


def test_an_absent_site_cannot_be_counted_as_smaller_than_it_is():
    belittled = change("early", sites=(BIG, MID, replace(ABSENT, expected_rows=1)))
    assert "coverage_is_honoured" in failed(belittled(rule(min_patient_share=0.95)(sound())))


@pytest.mark.parametrize("rows", [0, 1])
def test_an_absent_site_widens_the_range_unless_it_truly_has_nobody(rows):
    record = Record.of(change("early", whole_network=HEADLINE)(sound()).values())
    truth = [Counts(ROWS | {"small": rows}, TRUTH[0].subgroups)]
    assert len(verdict.violations(record, truth)["absences_are_marked"]) == rows


SMALL_ARM = (
    "The site has only one arm, or too few patients with a recorded outcome in an arm. "
    "It needs 11, and at random a few more."
)


@pytest.mark.parametrize(
    ("causes", "rows", "arm", "share", "is_excused"),
    [
        (f"small: {SMALL_ARM}", 2245, 20, "79.9", True),
        (f"small: {SMALL_ARM}", 2235, 20, "79.9", False),
        (f"small: {SMALL_ARM}", 2245, 21, "79.9", False),
        (f"mid, small: {SMALL_ARM}", 2245, 20, "79.9", False),
        (f"small: {SMALL_ARM} mid: It has withdrawn from the network.", 2245, 20, "79.9", False),
        ("small: The site met an unexpected fault, which its own log locates.", 2245, 20, "79.9", False),
        ("small: The study needs more memory than the site allows.", 2245, 20, "79.9", False),
        *((f"small: {SMALL_ARM}", 2245, 20, share, False) for share in ("3", "79.5", "80", "95")),
    ],
)
def test_a_study_may_fail_only_where_the_noise_on_a_small_arms_refusal_breaks_its_rule(
    causes, rows, arm, share, is_excused
):
    reason = (
        f"The coverage rule cannot be met: the sites that can contribute hold {share}% of patients, "
        f"and it needs 80%. {causes}"
    )
    lines = add(call("show", 0, "rival", replace(seen("rival", "failed"), reason=reason)))(sound())
    truth = [Counts(ROWS | {"small": rows}, TRUTH[0].subgroups, {"big": 900, "mid": 900, "small": arm})]
    assert (not verdict.violations(Record.of(lines.values()), truth)["every_study_ends"]) == is_excused


def test_a_twin_may_differ_only_if_it_says_that_a_site_missed_planning():
    differs = everywhere("twin", digest="other")
    excused = both(differs, everywhere("twin", missed_planning=("small",)))
    assert "faults_change_no_digest" in failed(differs(sound()))
    assert "faults_change_no_digest" not in failed(excused(sound()))


def test_the_combiner_may_set_aside_a_site_that_sent_its_summary():
    assert "faults_drop_no_site" not in failed(small_is(reason=LACKS_A_COVARIATE)(sound()))
    assert "one_summary_a_site" not in failed(small_is(reason=LACKS_A_COVARIATE, summary="its")(sound()))
    assert "one_summary_a_site" in failed(small_is(reason="Too few patients.", summary="its")(sound()))


def test_a_site_with_too_few_patients_counts_neither_way():
    tiny = replace(ABSENT, status="not_estimable", expected_rows=0)
    lines = both(change("early", sites=(BIG, MID, tiny)), rule(min_site_share=1))(sound())
    truth = [Counts(ROWS | {"small": 9}, TRUTH[0].subgroups)]
    found = verdict.violations(Record.of(lines.values()), truth)
    assert not found["coverage_is_honoured"]
    assert found["only_chosen_sites_answer"], "its log has a Score summary"


@pytest.mark.parametrize(
    ("plan", "round", "logged", "is_sound"),
    [(1, 7, (), True), (1, 0, ("late",), False), (2, 0, ("late",), True), (2, 0, (), False)],
)
def test_a_pending_study_goes_back_to_the_queue_only_for_a_new_plan(plan, round, logged, is_sound):
    def shown(at, **place):
        return call("show", at, "late", replace(seen("late"), progress=Standing(**place)))

    lines = [sound()["began"], sound()["posed"], Discarded(logged)]
    lines += [shown(10, plan=1, round=7), shown(20, plan=plan, round=round)]
    assert (not any(rounds_never_go_back(Record.of(lines)))) == is_sound


def test_overlapping_slow_probes_are_one_gap():
    spans = [(1, 1.1), (2, 5), (2.5, 2.6), (3, 5.5), (9, 9.9)]
    probes = [call("show", start, actor="probe", end=end) for start, end in spans]
    record = Record.of([Began(unix=1000, coordinators=("a",)), *probes, Stalled(start=5, end=6)])
    assert outages.gaps(record) == [outages.Gap("reads", 1002, 3.5, 3, pytest.approx(2.4), 0.5)]


@pytest.mark.parametrize(("ended", "is_excused"), [(0, True), (-20, False)])
def test_a_site_must_seal_again_once_the_accepted_coordinators_are_back(ended, is_excused):
    resize = Episode("shrink", ("a",), -30, ended, ended)
    doctor = both(
        change("began", coordinators=("a", "b", "c")), everywhere("late", unsealed=("mid",)), add(resize)
    )
    assert ("sites_keep_sealing" not in failed(doctor(sound()))) == is_excused
