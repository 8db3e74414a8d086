"""Checks one version of an estimate against the rows. Each yields a sentence for each violation."""

from collections.abc import Iterator, Mapping
from typing import Any

from benchmarks.promises.estimates import CONTRIBUTED, COUNT_NOISE, SIGMAS
from benchmarks.promises.unlike.hospitals import EFFECT

MOST_ERRORS = 4.5
"""In standard errors. A run has some 500 intervals, so a sound one fails about once in 300 runs."""

Result = Mapping[str, Any]


def holds_the_truth(result: Result) -> Iterator[str]:
    intervals = {"the headline": result["effect"]} | {
        site["site"]: site.get("own") for site in result["sites"]
    }
    for name, found in intervals.items():
        if found and abs(found["estimate"] - EFFECT) > MOST_ERRORS * (found["high"] - found["low"]) / 3.92:
            yield "{} has {estimate:.4f} ({low:.4f} to {high:.4f}) for {}".format(name, EFFECT, **found)


def counts_truly(result: Result, rows: Mapping[str, int], least_share: float) -> Iterator[str]:
    """`rows` has each site's cohort in the extract whose date the result gives."""
    noise, covered = SIGMAS * COUNT_NOISE, 0
    for site in result["sites"]:
        name, truth = site["site"], rows[site["site"]]
        if site["status"] in CONTRIBUTED:
            covered += truth
            if abs(site["rows"] - truth) > noise:
                yield f"{name} has {site['rows']} rows, and the extract of its date has {truth}"
        elif site["expected_rows"] < truth - noise:
            yield f"{name} counts at {site['expected_rows']} rows, and it holds {truth}"
    if covered + noise < least_share * sum(rows.values()):
        yield f"it covers {covered} of {sum(rows.values())} patients, and must cover {least_share:.0%}"


def is_whole(result: Result) -> bool:
    return not result["missed_planning"] and all(site["status"] != "absent" for site in result["sites"])
