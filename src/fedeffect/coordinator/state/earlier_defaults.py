"""A key that is used again is checked against a stored study, in which its release filled in the defaults."""

from msgspec.structs import replace

from fedeffect.study.model import Study

_WINDOWS_UP_TO_060 = ((-365, -1), (-30, -1))


def as_stored_up_to_060(study: Study) -> Study:
    for name in ("new_users", "entry"):
        if (section := getattr(study, name)) and not section.covariate_days:
            return replace(study, **{name: replace(section, covariate_days=_WINDOWS_UP_TO_060)})
    return study
