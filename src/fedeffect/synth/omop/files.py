"""Writing a network: a folder of tables for each hospital, with study files and their truths beside them."""

import json
import shutil
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from datetime import date
from functools import cache
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pyarrow as pa
import pyarrow.csv as csv
import pyarrow.parquet as pq

from fedeffect.synth.omop.network import Hospital, Network
from fedeffect.synth.omop.patients import chunks
from fedeffect.synth.omop.questions import QUESTIONS, Question
from fedeffect.synth.omop.records import Chart
from fedeffect.synth.omop.truth import NO_SUMS, Sums, Truth, chunk_sums
from fedeffect.synth.omop.vocabulary import INVENTED, REAL

# Marks a folder as this module's own, so that nobody's real tables are ever replaced.
MARK = ".synthetic-omop"
VOCABULARY_VERSION = "Synthetic 1"
_IDS_EACH = 10_000  # left for each earlier patient's records, when a table is written in parts


def write(
    network: Network,
    folder: Path,
    *,
    questions: Mapping[str, Question] | None = None,
    sites: Sequence[str] | None = None,
    progress: Callable[[int], object] = lambda patients: None,
) -> dict[str, Truth]:
    """Write each site's folder, NAME.toml for each question, and truth.json. Returns the truths by NAME.

    By default the questions are those of QUESTIONS whose treatments the network offers. Naming `sites` writes
    SITE.truth.json for each instead, so that a part is never taken for the whole.
    """
    if questions is None:
        offered = set(network.treatments)
        questions = {name: q for name, q in QUESTIONS.items() if {q.target, q.comparator} <= offered}
    chosen = network.chosen(sites)
    claim(network, folder)
    sums = {}
    for site in chosen:
        # An interrupted run leaves no short table.
        with TemporaryDirectory(prefix=".partial-", dir=folder) as scratch:
            partial = Path(scratch) / site.name
            partial.mkdir()
            write_vocabulary(site, partial)
            sums[site.name] = write_patients(
                network, site, partial, range(site.patients), questions, progress
            )
            if (folder / site.name).exists():
                shutil.rmtree(folder / site.name)
            partial.rename(folder / site.name)

    truths = {}
    for name, question in questions.items():
        (folder / f"{name}.toml").write_text(question.toml(), encoding="utf-8")
        truths[name] = Truth(question, {site: own[name] for site, own in sums.items()})
    files = {"truth.json": list(sums)} if sites is None else {f"{name}.truth.json": [name] for name in sums}
    for file, covered in files.items():
        document = {name: truth.over(covered).document() for name, truth in truths.items()}
        (folder / file).write_text(json.dumps(document, indent=2) + "\n", encoding="utf-8")
    return truths


def claim(network: object, folder: Path) -> None:
    """Takes an empty folder, or one with some of this very network, whose truths therefore still hold."""
    folder.mkdir(parents=True, exist_ok=True)
    mark = folder / f"{MARK}-{sha256(repr(network).encode()).hexdigest()[:16]}"
    if any(folder.iterdir()) and not mark.exists():
        raise ValueError(f"{folder} holds files that are not of this network. Choose an empty folder.")
    mark.touch()


def write_patients(
    network: Network,
    site: Hospital,
    folder: Path,
    people: range,
    questions: Mapping[str, Question] = {},
    progress: Callable[[int], object] = lambda patients: None,
) -> dict[str, Sums]:
    """Writes these people's tables, and returns their part of each truth."""
    sums = dict.fromkeys(questions, NO_SUMS)
    written = defaultdict[str, int](lambda: people.start * _IDS_EACH)
    with _appending(site, folder) as append:
        for patients in chunks(network, site, people):
            for name, table in Chart(patients).tables(written):
                append(name, table)
                written[name] += table.num_rows
            for name, question in questions.items():
                sums[name] += chunk_sums(patients, question)
            progress(len(patients.person_id))
    return sums


def write_vocabulary(site: Hospital, folder: Path) -> None:
    source = {
        "cdm_source_name": f"Synthetic {site.name}",
        "cdm_release_date": date(2026, 12, 1),
        "cdm_version": site.cdm_version,
        "vocabulary_version": VOCABULARY_VERSION,
    }
    with _appending(site, folder) as append:
        append("cdm_source", pa.Table.from_pylist([source]))
        for name, table in _vocabulary_tables().items():
            append(name, table)


@contextmanager
def _appending(site: Hospital, folder: Path) -> Iterator[Callable[[str, pa.Table], None]]:
    writers = {}
    with ExitStack() as stack:

        def append(name: str, table: pa.Table) -> None:
            if site.csv:
                table = table.rename_columns([column.upper() for column in table.column_names])
            if name not in writers:
                writers[name] = stack.enter_context(_writer(site, folder, name, table.schema))
            writers[name].write_table(table)

        yield append


def _writer(site: Hospital, folder: Path, name: str, schema: pa.Schema) -> Any:
    if site.csv:
        return csv.CSVWriter(folder / f"{name.upper()}.csv", schema)
    rising = [
        field.name
        for field in schema
        if field.name in ("person_id", f"{name}_id") and field.type == pa.int64()
    ]
    return pq.ParquetWriter(
        folder / f"{name}.parquet",
        schema,
        use_dictionary=[column for column in schema.names if column not in rising],
        column_encoding=dict.fromkeys(rising, "DELTA_BINARY_PACKED"),
    )


@cache
def _vocabulary_tables() -> dict[str, pa.Table]:
    concepts = []
    ancestry = []
    for concept in (*REAL, *INVENTED):
        concepts.append(
            {
                "concept_id": concept.id,
                "concept_name": concept.name,
                "domain_id": concept.domain,
                "vocabulary_id": concept.domain.replace("Unit", "UCUM") if concept in REAL else "Synthetic",
                "standard_concept": "S",
            }
        )
        for levels, ancestor in enumerate((concept.id, *concept.ancestors)):
            ancestry.append(
                {
                    "ancestor_concept_id": ancestor,
                    "descendant_concept_id": concept.id,
                    "min_levels_of_separation": levels,
                    "max_levels_of_separation": levels,
                }
            )
    version = [{"vocabulary_id": "None", "vocabulary_version": VOCABULARY_VERSION}]
    tables: dict[str, Any] = {"concept": concepts, "concept_ancestor": ancestry, "vocabulary": version}
    return {name: pa.Table.from_pylist(rows) for name, rows in tables.items()}
