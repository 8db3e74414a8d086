"""Turns a study file into a checked Study, without reference to any site."""

from collections import Counter
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from msgspec import UNSET
from msgspec.structs import astuple, replace

from fedeffect.study.derived import check_derived, sources
from fedeffect.study.grammar import folded_condition
from fedeffect.study.model import (
    IDENTIFIER,
    LARGEST_OUTCOME,
    LONGEST_HORIZON,
    Coverage,
    OnTreatment,
    SiteChoice,
    Study,
    StudyError,
)
from fedeffect.study.omop.checks import check_design_columns
from fedeffect.study.omop.exports import with_exported_sets
from fedeffect.study.omop.lowering import lowered, with_implied_keys
from fedeffect.study.roles import (
    check_conditions,
    conditions,
    formulas,
    measures,
    named,
    uses,
    without_unused,
)
from fedeffect.study.screens import is_screen
from fedeffect.study.spelling import unknown
from fedeffect.study.strict import convert, read_toml
from fedeffect.study.table import fold

# These limits are judgements: above ordinary use, and low enough to bound a site's work and a summary's size.
MAX_COVARIATES = 2000
MAX_MODIFIERS = 32
MAX_SUBGROUPS = 32
MAX_NEGATIVE_CONTROLS = 500
MAX_SECONDARY_OUTCOMES = 500
MAX_FEATURES = 4096
MAX_NOISE = 10
MAX_ROWS_PER_PATIENT = 10_000
MAX_NAME_LENGTH = 200
MAX_TITLE_LENGTH = 500
MAX_WAIT_S = 30 * 86_400


def read_study(path: Path | str) -> Study:
    return parse_study(read_document(Path(path)))


def read_document(path: Path) -> dict[str, Any]:
    """A study's or a series' file, with the concept sets that it keeps in files beside it."""
    return with_exported_sets(read_toml(path, StudyError), path.parent)


def parse_study(document: object) -> Study:
    study = parse_member(document)
    if isinstance(document, dict):
        check_placed(document, study.derived or ())
    return study


def check_placed(document: Mapping[str, Any], read: Collection[str]) -> None:
    """In TOML a line belongs to the section above it. `read` has the derived columns that are used."""
    for section in ("derived", "subgroups"):
        if "cohort" not in (*document, *read) and "cohort" in (document.get(section) or ()):
            raise StudyError(
                f"`cohort` is under [{section}]. Move it above the file's first section, or rename it."
            )


def parse_member(document: object) -> Study:
    """A study, whose derived columns may be for others of its series."""
    if isinstance(document, dict) and (document.keys() & {"outcomes", "variants"} or is_screen(document)):
        raise StudyError(
            "`arms`, [outcomes] and [variants] make a series. Submit it with `client.series`, or to "
            "/v1/series."
        )
    study = folded(convert(with_implied_keys(document), Study, StudyError))
    _check_formulas(study)
    if study.is_omop:
        _check_formulas(study := lowered(study))
    _check_sizes(study)
    _check_follow_up(study)
    _check_bounds(study)
    _check_trim(study)
    _check_design(study)
    study = without_unused(study)
    if study.is_omop:
        check_design_columns(study)
    _check_roles(study)
    _check_other_outcomes(study)
    _check_choice(study)
    if study.coverage:
        _check_coverage(study.coverage)
    return study


def _check_formulas(study: Study) -> None:
    """Comes before any step that follows derived columns, whose paths can double with each."""
    check_derived(study.derived or {}, formulas(study))
    check_conditions(study)


def _names(names: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(map(fold, names))


def folded(study: Study) -> Study:
    """With names and conditions as tables hold them, so that their letter case cannot change a digest."""
    study = study.design.normalised(study)
    follow_up = study.follow_up
    if follow_up:
        start = follow_up.treatment_time
        competing = follow_up.competing and folded_condition(follow_up.competing)
        times = {folded_condition(text): fold(time) for text, time in (follow_up.times or {}).items()}
        follow_up = replace(
            follow_up,
            times=times or UNSET,
            time=fold(follow_up.time),
            treatment_time=start and fold(start),
            competing=competing,
            competing_time=fold(follow_up.competing_time or "") or UNSET,
            on_treatment=_folded_window(follow_up.on_treatment) if follow_up.on_treatment else UNSET,
        )
    fold_outcome = fold if study.outcome_type == "continuous" else folded_condition
    return replace(
        study,
        treatment=folded_condition(study.treatment),
        outcome=fold_outcome(study.outcome),
        secondary_outcomes=tuple(map(fold_outcome, study.secondary_outcomes or ())) or UNSET,
        secondary_bounds={fold(name): each for name, each in (study.secondary_bounds or {}).items()} or UNSET,
        cohort=study.cohort and folded_condition(study.cohort),
        negative_controls=tuple(map(folded_condition, study.negative_controls)),
        subgroups={name: folded_condition(text) for name, text in study.subgroups.items()},
        covariates=_names(study.covariates),
        modifiers=_names(study.modifiers),
        follow_up=follow_up,
        fit_cohort=UNSET,
        fit_horizon=UNSET,
        noise=UNSET if study.noise == 1 else study.noise,
        derived=_folded_formulas(study.derived or {}) or UNSET,
        cluster=UNSET if study.cluster is UNSET else fold(study.cluster),
        sites=UNSET if study.sites is UNSET else _in_order(study.sites),
    )


def _folded_window(window: OnTreatment) -> OnTreatment:
    return replace(
        window, stop=window.stop and fold(window.stop), switch=window.switch and fold(window.switch)
    )


def _folded_formulas(derived: dict[str, str]) -> dict[str, str]:
    found = {}
    for name, text in derived.items():
        if fold(name) in found:
            raise StudyError(f"[derived] defines {fold(name)!r} twice.")
        try:
            found[fold(name)] = folded_condition(text)
        except StudyError as error:
            raise StudyError(f"In the derived column {name[:100]!r}: {error}") from None
    return found


def _in_order(choice: SiteChoice) -> SiteChoice:
    return SiteChoice(only=tuple(sorted({*choice.only})), exclude=tuple(sorted({*choice.exclude})))


def _check_sizes(study: Study) -> None:
    lists = [
        ("covariates", study.covariates, MAX_COVARIATES),
        ("modifiers", study.modifiers, MAX_MODIFIERS),
        ("subgroups", tuple(study.subgroups), MAX_SUBGROUPS),
        ("negative_controls", study.negative_controls, MAX_NEGATIVE_CONTROLS),
        ("secondary_outcomes", study.secondary_outcomes or (), MAX_SECONDARY_OUTCOMES),
    ]
    for key, names, most in lists:
        if len(names) > most:
            raise StudyError(f"`{key}` has {len(names):,} entries, but must have 0 to {most:,}.")
        for name, count in Counter(names).items():
            if (
                key not in ("negative_controls", "secondary_outcomes")
                and not 0 < len(name) <= MAX_NAME_LENGTH
            ):
                raise StudyError(f"Each name in `{key}` must have 1 to {MAX_NAME_LENGTH} characters.")
            if count > 1:
                raise StudyError(f"`{key}` lists {name!r} twice.")
    if not all(0 < len(name) <= MAX_NAME_LENGTH for _, name in study.design.columns):
        raise StudyError(f"Each name in {study.design.title} must have 1 to {MAX_NAME_LENGTH} characters.")
    if study.features is not None and not 1 <= study.features <= MAX_FEATURES:
        raise StudyError(f"`features` is {study.features:,}, but must be from 1 to {MAX_FEATURES:,}.")
    if study.noise is not UNSET and not 1 <= study.noise <= MAX_NOISE:
        raise StudyError(f"`noise` must be from 1 to {MAX_NOISE}.")
    if study.rows_per_patient is not UNSET and not 1 <= study.rows_per_patient <= MAX_ROWS_PER_PATIENT:
        raise StudyError(f"`rows_per_patient` must be from 1 to {MAX_ROWS_PER_PATIENT:,}.")
    if not 0 <= study.seed < 2**63:
        raise StudyError("`seed` must be from 0 to 2**63 - 1.")
    if len(study.title) > MAX_TITLE_LENGTH:
        raise StudyError(f"`title` may have at most {MAX_TITLE_LENGTH} characters.")
    if study.labels and max(map(len, astuple(study.labels))) > MAX_NAME_LENGTH:
        raise StudyError(f"Each of the [labels] may have at most {MAX_NAME_LENGTH} characters.")


def _check_follow_up(study: Study) -> None:
    follow_up = study.follow_up
    if (study.outcome_type == "survival") != (follow_up is not None):
        raise StudyError('outcome_type = "survival" and a [follow_up] section need each other.')
    if follow_up is None:
        return
    if not 0 < follow_up.horizon <= LONGEST_HORIZON:
        raise StudyError(f"`follow_up.horizon` must be a positive number, up to {LONGEST_HORIZON:g}.")
    if (follow_up.treatment_time is None) != (follow_up.landmark is None):
        raise StudyError("`follow_up.treatment_time` and `follow_up.landmark` need each other.")
    if follow_up.competing_time and not follow_up.competing:
        raise StudyError("`follow_up.competing_time` dates the `competing` event, so it needs one.")
    if study.outcome == follow_up.competing and follow_up.competing_column != follow_up.time:
        raise StudyError(
            f"{study.outcome!r} is both the outcome and the `competing` event, but `follow_up.time` and "
            "`competing_time` date it differently."
        )
    if follow_up.landmark is not None and not 0 <= follow_up.landmark < follow_up.horizon:
        raise StudyError("`follow_up.landmark` must be at least 0, and before the horizon.")
    if follow_up.on_treatment:
        _check_window(follow_up.on_treatment)


def _check_window(window: OnTreatment) -> None:
    if not window.columns:
        raise StudyError(
            "[follow_up.on_treatment] needs a column of times in `stop`, in `switch` or in both."
        )
    if not 0 <= window.lag <= LONGEST_HORIZON:
        raise StudyError(f"`follow_up.on_treatment.lag` must be from 0 to {LONGEST_HORIZON:g}.")
    if window.lag and not window.stop:
        raise StudyError("`follow_up.on_treatment.lag` counts from the `stop`, so it needs one.")


def _check_bounds(study: Study) -> None:
    stated = {"outcome_bounds": study.outcome_bounds} if study.outcome_bounds else {}
    for name, bounds in (study.secondary_bounds or {}).items():
        if name not in (secondary := study.secondary_outcomes or ()):
            raise StudyError(f"In `secondary_bounds`: {unknown('secondary outcome', name, secondary)}")
        stated[f"secondary_bounds.{name}"] = bounds
    for key, (low, high) in stated.items():
        if study.outcome_type != "continuous":
            raise StudyError(f'`{key}` needs outcome_type = "continuous".')
        if not -LARGEST_OUTCOME <= low < high <= LARGEST_OUTCOME:
            raise StudyError(f"`{key}` must be [lowest, highest], and within {LARGEST_OUTCOME:g} of zero.")


def _check_trim(study: Study) -> None:
    if study.trim is UNSET:
        return
    if not 0 <= study.trim[0] < study.trim[1] <= 1:
        raise StudyError("`trim` must be the lowest and the highest propensity to keep, as in [0.05, 0.95].")


def _check_design(study: Study) -> None:
    if len(study.designs) > 1:
        first, second, *_ = (each.title for each in study.designs)
        raise StudyError(f"{first} cannot be used with {second}.")
    for fault in study.design.faults(study):
        raise StudyError(fault)


def _check_roles(study: Study) -> None:
    if study.cluster == "":
        raise StudyError("`cluster` must name a column.")
    if study.cluster in (study.derived or ()):
        raise StudyError(
            f"`cluster` must be a column of the sites' tables, and {study.cluster!r} is derived."
        )
    if study.cluster == IDENTIFIER:
        raise StudyError("One patient's rows are always taken together, so leave `cluster` out.")
    for modifier in study.modifiers:
        if modifier not in study.covariates:
            raise StudyError(
                f"Each modifier must be a covariate. {unknown('modifier', modifier, study.covariates)}"
            )
    if any(column == IDENTIFIER for _, column in uses(study)):
        raise StudyError(f"{IDENTIFIER!r} identifies patients, and no study may use it.")
    _check_adjustment(study)


def _check_adjustment(study: Study) -> None:
    """A formula may share some columns with the covariates, as a change from baseline does, but not all."""
    derived, used = formulas(study), uses(study)
    covariates = sources(study.covariates, derived)
    for role, column in named(study):
        if role == "proxy" and sources([column], derived) <= covariates:
            raise StudyError(f"Column {column!r} cannot be both a proxy and a covariate.")
    adjusted_for = {column: role for role, column in used if role in ("proxy", "covariate")}
    tested = [(role, column) for role, condition in conditions(study) for column in condition.columns()]
    for role, column in (*tested, *measures(study)):
        if role in ("treatment", "outcome") and (own := sources([column], derived)) <= adjusted_for.keys():
            name = min(own)
            within = "" if name in study.described else ", nor part of one"
            raise StudyError(
                f"Column {name!r} defines the {role}, so it cannot be a {adjusted_for[name]}{within}."
            )


def _check_other_outcomes(study: Study) -> None:
    secondary = study.secondary_outcomes or ()
    if study.outcome in study.negative_controls:
        raise StudyError(
            f"`negative_controls` cannot hold {study.outcome!r}, which is the outcome under study."
        )
    for text in secondary:
        if text == study.outcome:
            raise StudyError(f"{text!r} is the `outcome`, so it cannot be in `secondary_outcomes` too.")
        if text in study.negative_controls:
            raise StudyError(f"{text!r} cannot be both a secondary outcome and a negative control.")
    others = (*secondary, *study.negative_controls)
    for text in (study.follow_up and study.follow_up.times) or ():
        if text not in others:
            raise StudyError(f"In `follow_up.times`: {unknown('secondary outcome or control', text, others)}")


def _check_choice(study: Study) -> None:
    if study.sites is not UNSET and bool(study.sites.only) == bool(study.sites.exclude):
        raise StudyError("[sites] needs one of `only` and `exclude`, with at least one name.")
    for site in study.coverage.required if study.coverage else ():
        if not study.includes(site):
            raise StudyError(f"Site {site!r} is in `coverage.required`, but [sites] leaves it out.")


def _check_coverage(coverage: Coverage) -> None:
    shares = {"min_site_share": coverage.min_site_share, "min_patient_share": coverage.min_patient_share}
    for key, share in shares.items():
        if not 0 <= share <= 1:
            raise StudyError(f"`coverage.{key}` is {share:g}, but must be from 0 to 1.")
    if not 0 <= coverage.wait_s <= MAX_WAIT_S:
        raise StudyError(f"`coverage.wait_s` must be from 0 to {MAX_WAIT_S:,} (30 days).")
