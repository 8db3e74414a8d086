from benchmarks.accuracy.figures import Figure
from benchmarks.accuracy.markdown import tables


def test_worlds_with_the_same_figures_share_a_table_and_misses_stand_out():
    figures = [
        Figure("coverage", "mild", "network", 0.955, at_least=0.93, draws=200),
        Figure("coverage", "steps", "network", 0.8, at_least=0.93, draws=50),
        Figure("rare", "rare", "false positives", 0.04, at_most=0.06),
    ]
    assert tables(figures).splitlines()[:6] == [
        "| `coverage` | Draws | network |",
        "|---|---|---|",
        "| mild | 200 | 0.955 |",
        "| steps | 50 | **0.8** |",
        "",
        "| `rare` | Draws | false positives |",
    ]
