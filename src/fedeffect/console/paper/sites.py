"""Each hospital's effect, and whom it borrows from."""

import math
import re
from itertools import groupby

import numpy as np

from fedeffect.combining.estimate.types import Site
from fedeffect.console.exhibits import Forest, HeatMap, Line, TextTable, marks, with_columns
from fedeffect.console.paper.answer import Paper
from fedeffect.console.wording import CONTRIBUTED, NOTHING, RATIOS, count, figure, label, percent
from fedeffect.exact.maths import Floats

MOST_BANDS = 40  # about the most rows and columns in a heat map, by judgement, for legibility
_LEAST_WEIGHT = 0.0005  # anything less would read as 0.0%


def _by_urgency(paper: Paper) -> list[Site]:
    """Discordant sites, then those that did not contribute, then the rest; within each, the largest first."""
    rank = {"discordant": 0, "included": 2}
    return sorted(
        paper.estimate.sites, key=lambda s: (rank.get(s.status, 1), -(s.rows or s.expected_rows or 0))
    )


def not_included(paper: Paper) -> dict[tuple[str, str], list[str]]:
    """By status and reason, so that fifty absences take one line."""
    groups: dict[tuple[str, str], list[str]] = {}
    for site in _by_urgency(paper):
        if site.status != "included":
            groups.setdefault((site.status, site.reason or ""), []).append(site.site)
    return groups


def effects(paper: Paper) -> TextTable:
    estimate = paper.estimate
    scale = paper.difference
    cells = [count(estimate.rows), "", scale.text(estimate.effect), ""]
    lines = [Line("Network", cells, marks(overall=estimate.effect))]
    for (state, reason), names in not_included(paper).items():
        if state not in CONTRIBUTED:
            lines.append(Line(", ".join(names), is_flagged=True, state=state, remark=reason))
    lines += [_line(paper, site) for site in _by_urgency(paper) if site.status in CONTRIBUTED]
    notes = [
        "After borrowing, the thin line and the 95% interval hold for a hospital even if it is unlike all "
        "the others, and the thick bar holds on average. The shading is the network's interval."
    ]
    if paper.contributed < len(estimate.sites):
        notes.append(f"Allowing for the missing sites, the effect is {scale.text(estimate.whole_network)}.")
        notes.append(estimate.whole_network_assumes)
    legend = {"own": "Own patients alone", "main": "After borrowing"}
    headings = ["Site", f"{paper.row.title()}s", *legend.values(), "Extracted"]
    notes.append(
        "Where a hospital stated no date of extraction, that of its files or their reading is shown."
    )
    forest = Forest.of(lines, scale, estimate.effect, **legend)
    return TextTable(f"{scale.heading}, by hospital", headings, lines, notes, forest)


def _line(paper: Paper, site: Site) -> Line:
    date = paper.publication.extract_dates.get(site.site)
    intervals = map(paper.difference.text, (site.own, site.effect))
    return Line(
        site.site,
        [count(site.rows), *intervals, figure(date or NOTHING, value=date)],
        marks(own=site.own, thick=site.borrowed, main=site.effect),
        is_flagged=site.status != "included",
        state="" if site.status == "included" else site.status,
        remark=site.reason or "",
    )


def failed_checks(paper: Paper) -> TextTable:
    """By check. What it says at every one of several sites is said once, above them."""
    failed: dict[str, dict[str, list[str]]] = {}
    for site in _by_urgency(paper):
        for check in site.diagnostics:
            if check.verdict == "fail":
                sentences = re.split(r"(?<=\.) (?=[A-Z])", paper.named(check.sentence))
                failed.setdefault(check.name, {})[site.site] = sentences
    lines = []
    for name, by_site in failed.items():
        first, *others = by_site.values()
        shared = [each for each in first if others and all(each in other for other in others)]
        lines.append(Line(label(name), [" ".join(shared)]))
        for where, sentences in by_site.items():
            own = [each for each in sentences if each not in shared]
            lines.append(Line(where, [" ".join(own)], is_inset=True))
    return TextTable("Checks that failed at a hospital", ["Check and site", "Finding"], lines)


def ratios(paper: Paper) -> TextTable:
    sites = [site for site in _by_urgency(paper) if site.hazard_ratio]
    note = "Each is adjusted, and from the site's own patients alone. A site with too few events has none."
    table = TextTable("Ratios by hospital", ["Site"], [Line(site.site) for site in sites], [note])
    return with_columns(table, sites, RATIOS)


def transfer(paper: Paper) -> HeatMap | None:
    """The transfer matrix, with sites ordered by family and then by size.

    In a large network, neighbouring sites are merged into bands, none of which crosses two families. A cell
    is then what a site of one band takes from all of another, on average.
    """
    names = paper.estimate.transfer.sites
    if not names:
        return None
    sites = {site.site: site for site in paper.estimate.sites}
    family = [sites[name].family or 0 for name in names]
    order = sorted(range(len(names)), key=lambda i: (family[i], -(sites[names[i]].rows or 0)))
    size = math.ceil(len(order) / MOST_BANDS)
    bands: list[list[int]] = []
    family_starts = []
    for _, group in groupby(order, key=family.__getitem__):
        members = list(group)
        family_starts.append(len(bands))
        bands += [members[start : start + size] for start in range(0, len(members), size)]
    weights = np.vstack([*paper.estimate.transfer.blocks()])
    taken = np.array([weights[band].mean(axis=0) for band in bands])
    merged = np.array([taken[:, band].sum(axis=1) for band in bands]).T
    labels = [names[first] + (f" +{len(rest)}" if rest else "") for first, *rest in bands]
    note = (
        "Each row shows where that site's estimate comes from, and sums to 100%; orange is negative. "
        f"Sites are in order of family and size{', merged into bands' if size > 1 else ''}."
    )
    table = _borrowings(names, weights)
    return HeatMap(labels, merged.tolist(), family_starts[1:], title=table.title, notes=[note], table=table)


def _borrowings(names: tuple[str, ...], weights: Floats) -> TextTable:
    """The site that borrows most is first."""
    lines = []
    largest = np.argpartition(-weights, range(min(3, len(names))))[:, :3].tolist()
    for site in np.argsort(weights.diagonal(), kind="stable").tolist():
        row = weights[site]
        others = [other for other in largest[site] if other != site and row[other] >= _LEAST_WEIGHT]
        lenders = " and ".join(f"{names[other]} ({percent(row[other], 1)})" for other in others[:2])
        lines.append(Line(names[site], [figure(percent(row[site], 1), value=float(row[site])), lenders]))
    return TextTable("Who borrows from whom", ["Site", "From its own patients", "Borrows most from"], lines)
