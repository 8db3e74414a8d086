"""Studies that differ only in subgroups or modifiers share every round but Census and Score, and its fitted
models."""

from fedeffect.messages.sections import essence
from fedeffect.planning.planner import first_step
from tests.site.harness import Hospital, patients, question

NOTES_EACH_ROUND = """
import fedeffect.site.answers as e
real = e.answer
def answer(request, *rest):
    print("computed", request.meta["step"], file=sys.stderr, flush=True)
    return real(request, *rest)
e.answer = answer
import fedeffect.learner.site.paged_fit as c
fit = c.fit_site
c.fit_site = lambda *given: print("computed models", file=sys.stderr, flush=True) or fit(*given)
"""
NEAR_REPEAT = question(subgroups={"old": "age > 60"}, modifiers=("lab",))


async def answers(folder, *questions):
    """The last study's summaries, and the rounds that were computed for it."""
    folder.mkdir()
    async with Hospital(folder) as site:
        site.replace_table(patients(3000))
        site.home.secret_file.write_bytes(b"the secret of one and the same hospital")
        site.start(NOTES_EACH_ROUND)
        for number, asked in enumerate(questions):
            earlier = len(site.events)
            rounds = await site.script.run(f"s{number}", asked)
        lines = site.events[earlier:].splitlines()
    computed = [line.split()[1] for line in lines if line.startswith("computed")]
    return [(step.name, call.body) for step, call in rounds], computed


async def test_a_near_repeat_computes_only_its_scores_and_sends_the_same_bytes(tmp_path):
    cold, every_round = await answers(tmp_path / "cold", NEAR_REPEAT)
    warm, computed = await answers(tmp_path / "warm", question(), NEAR_REPEAT)
    assert {"profile", "learn", "census", "score", "models"} <= set(every_round)
    assert (warm, computed) == (cold, ["census", "score"])


def test_any_other_change_is_a_different_request():
    changes = [
        {},
        {"seed": 1},
        {"cohort": "n > 99"},
        {"covariates": ("age",)},
        {"negative_controls": ("n > 9",)},
    ]
    essences = {essence(first_step(question(**each)).request) for each in changes}
    assert len(essences) == len(changes)
