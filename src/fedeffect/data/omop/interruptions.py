"""Decides what each table's outages cost a study, by what the study reads from that table."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.outages import LEAST_DAYS, Outage, Witnesses, find_outages
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import Domain

_FEW, _MOST = 0.1, 0.5  # of the cohort; judgements


class Interruptions(NamedTuple):
    """Those that take no time out of observation."""

    gaps: dict[str, list[Outage]]  # of the other outcomes, so that they leave the main cohort alone
    unseen: set[Domain]  # which the history lacks for many patients


def note_outages(
    engine: Engine,
    tables: Tables,
    design: Design,
    resolved: Resolved,
    access: Access,
    witnesses: Witnesses,
) -> Interruptions:
    """Fills the table `outages (paused, resumed, hides_past, ends_follow_up)` with the rest."""
    main, *others = design.outcomes
    follows_arms = design.entry or (design.new_users and design.new_users.on_treatment)
    after = _tables_of(design, resolved, [main, *design.censoring, *(design.arms if follows_arms else ())])
    if design.from_discharge:
        after.add(cdm.EVENTS["visit"].name)
    own = _sets_of_the_main_study(design)
    idle = {*others, *(design.index.excluded_covariates or ())} - {main, *design.arms}
    before = _tables_of(design, resolved, own.intersection(design.named) - idle) - {cdm.DEATH.name}
    history = {cdm.EVENTS[domain].name: domain for domain in access.domains}
    of_others = {name: _tables_of(design, resolved, [name]) - after for name in others}
    [studied] = engine.arrays(f"SELECT concept FROM members WHERE {in_sets(design, own)}").values()
    [of_any] = engine.arrays("SELECT concept FROM members").values()
    left = Interruptions({name: [] for name in others}, set())
    for table in (
        each for each in cdm.TABLES if each.name in before.union(after, history, *of_others.values())
    ):
        if names := [name for name in others if table.name in of_others[name]]:
            gaps = find_outages(tables, table, witnesses, of_any)
            for name in names:
                left.gaps[name] += gaps
        for outage in find_outages(tables, table, witnesses, studied):
            hidden = _share_with_hidden_past(outage, witnesses)
            hides_past = hidden > 0 and table.name in before
            if hidden and not hides_past and table.name in history:
                # A feed that was added later, or serves only a minority, is as one that the site lacks.
                hides_past = bool(outage.paused >= witnesses.first_day.min()) and hidden <= _MOST
                if not hides_past and hidden > _FEW:
                    left.unseen.add(history[table.name])
            ends_follow_up = (
                table.name in after and witnesses._replace(first_day=witnesses.day0).days_in(outage).any()
            )
            if hides_past or ends_follow_up:
                engine.run(f"INSERT INTO outages VALUES {(*outage, int(hides_past), int(ends_follow_up))}")
    return left


def _sets_of_the_main_study(design: Design) -> set[str]:
    """All but those that only further outcomes read."""
    main, *others = design.outcomes
    earlier = (
        each.concepts for name, each in design.lookbacks.items() if name not in (design.measures or ())
    )
    rest = {*design.named} - design.with_settings(others)
    return design.with_settings({main, *design.arms, *design.censoring, *earlier, *rest})


def _tables_of(design: Design, resolved: Resolved, names: Iterable[str]) -> set[str]:
    found = set()
    for name in design.with_settings(names) & resolved.tallies.keys():
        found |= {
            cdm.EVENTS[domain].name for domain in resolved.tallies[name].homes or resolved.domains[name]
        }
        if design.definitions.reads_deaths(name):
            found.add(cdm.DEATH.name)
    return found


def _share_with_hidden_past(outage: Outage, witnesses: Witnesses) -> float:
    """A table may begin or end some weeks apart from the rest."""
    days = min(outage.resumed, witnesses.day0.max()) - max(outage.paused, witnesses.first_day.min())
    is_hidden = witnesses._replace(last_day=witnesses.day0).days_in(outage) > 0
    return float(np.mean(is_hidden)) if days > LEAST_DAYS else 0.0
