"""What each round of an OMOP study costs one large site: python -m benchmarks.omop_rounds [PATIENTS]"""

import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.accuracy.omop.worlds import PAIR, compiled
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop


def timed(ask, *arguments):
    start = time.process_time()
    (reply,) = map(ask, *arguments)
    print(f"{time.process_time() - start:6.2f} core-seconds, {len(reply) >> 10:5} KiB sent", flush=True)
    return [reply]


def main(patients):
    question = omop.Question()
    network = omop.make_network([patients], treatments=PAIR, events=280)
    with TemporaryDirectory() as tables, TemporaryDirectory() as folder:
        omop.write(network, Path(tables), questions={})
        cohorts = compiled(question.document(), Path(tables), Path(folder))
        run_study(parse_study(question.document()), cohorts, mapper=timed)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000)
