"""Puts studies to a site's budget as its node does, with no rounds."""

from fedeffect.disclosure.cost import expected_cost
from fedeffect.site.access.budget import Check
from fedeffect.site.access.exposure import Exposures, Reading
from fedeffect.site.access.influence import Column
from fedeffect.site.access.patient_sets import PatientSets
from fedeffect.site.access.policy import Policy


def exposure(column, studies, table):
    """The largest of any patient of a flat table."""
    return exposure_of([Reading(each, Column(table, column)) for each in studies])


def exposure_of(readings):
    return Exposures(PatientSets(), 11).of(readings[-1], readings[:-1]).largest()


def put(ledger, key, analyst, question, table, cost=None, series_size=1):
    """Gives the verdict. An answer costs what a small study's does, unless a `cost` is given."""
    verdict = ledger.admission(analyst, question, Check(table, Policy()), series_size)
    if verdict.action == "answer":
        ledger.charge(key, analyst, question, cost or expected_cost(question), Policy(), verdict.noise)
    return verdict
