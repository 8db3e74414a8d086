"""What a study's arms, outcome and units are called where its [labels] do not say."""

import re

from msgspec import structs

from fedeffect.study.model import Study, Terms

TIME_UNITS = ("hours", "days", "weeks", "months", "years")

# After a number, as in `time_to_death_5_years`, the word is a horizon's and may not be the column's.
_UNIT = re.compile(rf"(?<!\d_)(?<![^\W_])({'|'.join(TIME_UNITS)})(?![^\W_])")


def terms_of(study: Study) -> Terms:
    treated, control = _arms(study)
    usual = Terms(treated=treated, control=control, outcome=study.outcome, time_unit=_time_unit(study))
    given = structs.asdict(study.labels or Terms())
    return structs.replace(usual, **{key: text for key, text in given.items() if text})


def _arms(study: Study) -> tuple[str, str]:
    if study.new_users:
        return study.new_users.target, study.new_users.comparator
    name = study.entry.treatment if study.entry else study.treatment
    if name.isidentifier() and len(name) > 2 and not name.endswith("ed"):
        return name, f"no {name}"
    return "treatment", "control"


def _time_unit(study: Study) -> str:
    if study.follow_up is None:
        return ""
    units = ["days"] if study.is_omop else _UNIT.findall(study.follow_up.time)
    return units[0] if len(units) == 1 else f"units of {study.follow_up.time}"
