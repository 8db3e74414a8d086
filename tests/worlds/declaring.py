"""Answers a check's questions as an operator would: by pasting the line that it prints."""

import re
import tomllib

from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.study.model import StudyError
from tests.worlds.wards import run


def declaring(*lines):
    """Options for `run`."""
    return {"dictionary": parse_dictionary(tomllib.loads("\n".join(lines)))}


def lines_in(message):
    return re.findall(r"`((?:columns\.|row |identifier )[^`]*)`", message)


def questions(sites, *lines, **study):
    """Each refusal's reason by site, or the study's under None."""
    try:
        return {each.site: each.reason for each in run(sites, declaring(*lines), **study).non_contributors}
    except StudyError as error:
        return {None: str(error)}


def settled(sites, **study):
    """The estimate once each question has had its last line, which says that the table is right."""
    asked = questions(sites, **study)
    assert asked, "nothing was asked"
    lines = {lines_in(reason)[-1] for reason in asked.values()}
    finished = run(sites, declaring(*sorted(lines)), **study)
    assert not finished.non_contributors
    return finished.estimate
