"""Tells a hospital what is wrong with its table and policy before it joins. Nothing here leaves the site."""

import re
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.data.omop.sources import is_omop
from fedeffect.data.sources.source import TableError
from fedeffect.dictionary.fillers import codes_among
from fedeffect.dictionary.guesses import Guess
from fedeffect.identity.addresses import HomeError
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.copies import check_folder
from fedeffect.site.decisions.policies import NARROWED
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.declarations_file import FILE_NAME
from fedeffect.site.declaring import column_guesses, is_edited, loading_guesses, write_draft
from fedeffect.site.findings import Finding
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.loader import Loader
from fedeffect.site.tables import repeats
from fedeffect.site.tables.snapshots import Snapshot, Snapshots
from fedeffect.site.tasks.workspaces import threads
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.spelling import unknown
from fedeffect.study.table import Labels, spans

SAMPLE_ROWS = 200_000
"""The rows that are checked, by judgement. A snapshot is in hash order, so its first rows are a random
sample."""


def check_table(path: Path) -> list[Finding]:
    """Reads the source afresh into a scratch folder, so it is safe beside a running node."""
    home = SiteHome(path)
    try:
        source, policy = home.source(), DecisionStore(home).coming_policy()
        warnings = [Finding("warning", None, NARROWED)] * (policy != home.policy())
        if home.secret_file.exists():
            home.pin_secret()
        if home.record_folder.exists() and (warning := Loader(home, lambda: policy).warning()):
            warnings.append(Finding("warning", None, warning))
        with check_folder(home) as scratch:
            if is_omop(source):
                from fedeffect.site.omop.check import check_omop, recent_doubts  # which loads DuckDB

                found = check_omop(source, policy, scratch, partial(_drafted, home))
                return [*warnings, *found, *recent_doubts(home)]
            table = Snapshots(scratch, source, threads(policy.resources)).current()
            guesses = [*loading_guesses(table, source), *column_guesses(table, source, policy)]
            notes = (Finding("note", None, note) for note in table.notes)
            return [*warnings, *notes, *findings(table, policy), *_drafted(home, guesses)]
    except TableError as error:
        return [Finding("error", None, error.in_full)]
    except (HomeError, PolicyError) as error:
        return [Finding("error", None, str(error))]


def _drafted(home: SiteHome, guesses: Sequence[Guess]) -> Iterator[Finding]:
    try:
        draft = write_draft(home.path, guesses)
    except OSError as error:
        yield Finding("warning", None, f"The draft of {FILE_NAME} cannot be written: {error.strerror}.")
        return
    if draft:
        advice = f"Correct {draft}, and rename it to {FILE_NAME}. Until then, results list these as guesses."
        advice += " The draft has your edits, so delete it if you want a new one." * is_edited(home.path)
        settings = len({each.setting for each in guesses})
        yield Finding("note", None, f"Two readings fit the data in {settings:,} of its settings. {advice}")


def findings(table: Snapshot, policy: Policy) -> Iterator[Finding]:
    allowed = [column for column in sorted(table.kinds) if policy.columns.roles(column)]
    patients = sum(np.count_nonzero(first_rows(table.keys(*span))) for span in spans(table))
    size = f"{table.rows:,} rows of {patients:,} patients, and {len(table.kinds)} columns"
    yield Finding("note", None, f"The table has {size}; the policy allows {len(allowed)}.")
    if patients < 2 * policy.release.min_cell:
        yield Finding(
            "error", None, f"A study needs at least {policy.release.min_cell} patients in each arm."
        )
    roles = {role for column in allowed for role in policy.columns.roles(column)}
    for role in ("treatment", "outcome", "covariate"):
        if role not in roles:
            remedy = "List one under [columns] in policy.toml."
            yield Finding("error", None, f"No column is allowed as a study's {role}. {remedy}")
    for column in sorted(policy.columns.named() - {*table.kinds, IDENTIFIER}):
        yield Finding("warning", column, f"In policy.toml: {unknown('column', column, table.kinds)}")
    limits = Limits(min_cell=policy.release.min_cell)
    for column in repeats.suspects(table, allowed, table.kinds, limits):
        yield Finding("warning", column, repeats.doubt(column))
    for column in sorted({*allowed} - table.problems.keys()):  # the notes name those that are set aside
        values = table.read(column, 0, SAMPLE_ROWS)
        if table.kinds[column] == "blank":
            problem: str | None = "It is blank in every row."
        elif isinstance(values, Labels):
            problem = _text_problem(values)
        elif table.kinds[column] == "number":
            problem = _number_problem(values[~np.isnan(values)])
        else:
            continue
        if problem:
            yield Finding("warning", column, problem)


def _text_problem(values: Labels) -> str | None:
    counts = np.bincount(values.codes[values.codes >= 0], minlength=len(values.levels))
    numeric = pc.match_substring_regex(pa.array(values.levels, pa.string()), r"^[-+]?\d+([.,]\d+)?$")
    is_padded = any(re.match(r"0\d", level) for level in values.levels)
    if not is_padded and counts[numeric.to_numpy(zero_copy_only=False)].sum() > 0.9 * counts.sum():
        return (
            "It is nearly all numbers, but is read as text, so studies will treat it as categories. "
            "If it is a measurement, remove entries such as '<5' or 'pending', or declare them blank."
        )
    if np.count_nonzero(counts) > max(50, counts.sum() / 2):
        return "Most rows have a value of their own, like a name or a note. Do not allow it in policy.toml."
    return "It has one value only." if len(values.levels) == 1 else None


def _number_problem(values: NDArray[np.float64]) -> str | None:
    distinct = np.unique(values)
    if len(distinct) > 1000 and len(distinct) == len(values) and np.all(distinct == np.rint(distinct)):
        return (
            "Every row has a whole number of its own, like a record number. Do not allow it in policy.toml."
        )
    if distinct.tolist() == [1, 2]:
        return "It is coded 1 and 2. If it is a flag, map it to 0 and 1 in site.toml."
    if len(codes := codes_among(values)):
        return f"It holds {codes[0]:g}, apart from its other values. If that means unknown, make it blank."
    return "It has one value only." if len(distinct) == 1 else None
