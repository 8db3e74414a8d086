"""Times a study whose 20 outcomes are ATLAS definitions, beside one that has plain sets for them.

The definitions are drawn from LIBRARY, and their concept sets are replaced by a synthetic hospital's.
"""

import argparse
import json
import random
import tempfile
import time
from pathlib import Path

from benchmarks.atlas.tables import EVENTS, pairs
from fedeffect.data.omop.compiler import compile_cohort
from fedeffect.data.omop.loader import load
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.local.inprocess import run_study
from fedeffect.study.errors import StudyError
from fedeffect.study.omop.atlas import parse_export
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop
from fedeffect.synth.omop import vocabulary

ALLOWANCE = Allowance(threads=1, memory_mb=1600)
_LACKING = (
    "Era",
    "Source",
    "Range",
    "ValueAsConcept",
    "Device",
    "ObservationPeriod",
)  # in the synthetic tables


def rewritten(definition, place, draw):
    """Its first set of conditions is an outcome, and any other is a family of codes of the same domain."""
    outcome = None
    for each in definition["ConceptSets"]:
        domain = next((item["concept"].get("DOMAIN_ID") for item in each["expression"]["items"]), None)
        families = [x.id for x in vocabulary.INVENTED if x.domain == domain and len(x.ancestors) == 1]
        concept = vocabulary.INPATIENT_VISIT if domain == "Visit" else draw.choice(families or [1])
        if domain == "Condition" and not outcome:
            concept = outcome = int(vocabulary.ENDPOINT_IDS[place])
        each["expression"]["items"] = [{"concept": {"CONCEPT_ID": concept}, "includeDescendants": True}]
    return outcome


def studies(library, least, seed):
    draw, plain, defined = random.Random(seed), {}, {}
    for file in draw.sample(files := sorted(library.glob("*.json")), len(files)):
        definition = json.loads(file.read_text(errors="replace"))
        keys = [key for key, each in pairs(definition) if isinstance(key, str) and each not in ([], False)]
        is_lacking = any(
            word in key for key in {*keys} - {"EraPad", "CustomEra", "cdmVersionRange"} for word in _LACKING
        )
        if is_lacking or sum(key in EVENTS for key in keys) < least:
            continue
        try:
            if outcome := rewritten(definition, len(plain), draw):
                parse_export(json.dumps(definition), file.name)
                plain[f"o{file.stem}"], defined[f"o{file.stem}"] = (
                    [outcome],
                    {"atlas": json.dumps(definition)},
                )
        except StudyError:
            continue
        if len(plain) == 20:
            break
    base = omop.Question().document()
    base["secondary_outcomes"] = [*plain]
    return {
        name: base | {"concepts": base["concepts"] | sets}
        for name, sets in (("plain", plain), ("atlas", defined))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", type=Path)
    parser.add_argument("tables", type=Path, help="One synthetic hospital's folder.")
    parser.add_argument("--least", type=int, default=1, help="Events that a definition must name.")
    parser.add_argument("--draws", type=int, default=3)
    parser.add_argument("--compile-only", action="store_true")
    given = parser.parse_args()
    source = Source(path=str(given.tables))
    with tempfile.TemporaryDirectory() as scratch:
        (folder := Path(scratch) / "store").mkdir()
        store = load(source, folder, ALLOWANCE)[0]
        for seed in range(given.draws):
            for name, document in studies(given.library, given.least, seed).items():
                question, began = parse_study(document).question(), time.process_time()
                (folder := Path(scratch) / f"{name}-{seed}").mkdir()
                compile_cohort(source, design_of(question), Access(), ALLOWANCE, folder, store)
                cohort, compiled = StoredCohort(folder), time.process_time()
                if not given.compile_only:
                    run_study(question, {"site": cohort}).estimate  # noqa: B018
                people = [cohort.provenance.set_people[each] for each in question.secondary_outcomes]
                print(
                    f"{seed} {name}: {cohort.rows:,} rows; {len(people)} outcomes, of {sum(people):,} "
                    f"people; core-seconds to compile {compiled - began:.2f}, in all "
                    f"{time.process_time() - began:.2f}"
                )


if __name__ == "__main__":
    main()
