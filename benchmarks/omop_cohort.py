"""Times each stage of compiling a study's cohort from a folder of OMOP tables, and gives the peak memory."""

import argparse
import resource
import tempfile
import time
from pathlib import Path

from fedeffect.data.omop import compiler, records, vocabulary
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import read_study

STAGES = (
    (vocabulary, "resolve"),
    (compiler, "find_matches"),
    (compiler, "find_patients"),
    (records, "gather"),
    (compiler, "_write_sparse"),
    (compiler, "write_history"),
    (records, "outcome_patients"),
    (compiler, "compile_cohort"),
)


def timed(stage):
    def run(*arguments):
        began, spent = time.monotonic(), time.process_time()
        found = stage(*arguments)
        print(
            f"{stage.__name__:16}{time.process_time() - spent:7.1f} core-s{time.monotonic() - began:7.1f} s"
        )
        return found

    return run


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("tables", type=Path)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--engine-mb", type=int, default=819, help="a site gives it 40%% of memory_mb")
    options = parser.parse_args()
    for module, name in STAGES:
        setattr(module, name, timed(getattr(module, name)))
    source, design = Source(path=str(options.tables.absolute())), design_of(read_study(options.study))
    with tempfile.TemporaryDirectory() as folder:
        compiler.compile_cohort(
            source, design, Access(), Allowance(options.threads, options.engine_mb), Path(folder)
        )
        size = sum(file.stat().st_size for file in Path(folder).iterdir())
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        print(f"{StoredCohort(Path(folder)).rows:,} rows in {size >> 20} MiB; peak memory {peak >> 10} MiB")


if __name__ == "__main__":
    main()
