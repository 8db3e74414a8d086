"""The error of every part of a study, which lies below the study's own type."""


class StudyError(ValueError):
    """A study that cannot be run as written. The message names the cause."""
