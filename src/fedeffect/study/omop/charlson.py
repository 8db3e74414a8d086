"""The Charlson index, as concept sets and a formula that an analyst could have written.

The weights are Charlson's own (J Chronic Dis 1987;40:373-83), and the concepts are those that OHDSI's studies
give its conditions.
"""

from msgspec.structs import replace

from fedeffect.study.model import Study
from fedeffect.study.roles import reads

NAME = "charlson"
_DISEASES: tuple[dict[str, tuple[int, tuple[int, ...]]], ...] = (
    {"heart_attack": (1, (4329847,))},
    {"heart_failure": (1, (316139,))},
    {"peripheral_vascular": (1, (321052,))},
    {"cerebrovascular": (1, (381591, 434056))},
    {"dementia": (1, (4182210,))},
    {"chronic_lung": (1, (4063381,))},
    {"rheumatic": (1, (80800, 80809, 134442, 255348, 256197, 257628))},
    {"peptic_ulcer": (1, (4247120,))},
    {"mild_liver": (1, (4064161, 4212540)), "severe_liver": (3, (24966, 192680, 4029488, 4245975))},
    {"diabetes": (1, (201820,)), "complicated_diabetes": (2, (442793, 443767))},
    {"paralysis": (2, (192606, 374022))},
    {"kidney": (2, (4030518,))},
    {"cancer": (2, (443392,)), "metastasis": (6, (432851,))},
    {"aids": (6, (439727,))},
)
"""Each one's grades, with their weights and concepts. Only a patient's worst grade counts."""
_SETS = {f"{NAME}_{grade}": ids for disease in _DISEASES for grade, (_, ids) in disease.items()}


def _term(disease: dict[str, tuple[int, tuple[int, ...]]]) -> str:
    grades = [f"{weight} * {NAME}_{grade}" for grade, (weight, _) in disease.items()]
    return f"greatest({', '.join(grades)})" if grades[1:] else grades[0]


_FORMULA = " + ".join(map(_term, _DISEASES))


def with_charlson(study: Study) -> Study:
    """If it reads that name and does not define it. A set that it does define is kept."""
    concepts, derived = study.concepts or {}, study.derived or {}
    defined = {*concepts, *derived, *(study.lookbacks or ()), *(study.measures or ())}
    if NAME in defined or all(column != NAME for _, column in reads(study)):
        return study
    sets = {name: ids for name, ids in _SETS.items() if name not in defined}
    return replace(study, concepts=concepts | sets, derived=derived | {NAME: _FORMULA})


def without_charlson(study: Study) -> Study:
    """Without what `with_charlson` would add again."""
    derived = dict(study.derived or {})
    if derived.pop(NAME, None) != _FORMULA:
        return study
    concepts = {name: each for name, each in (study.concepts or {}).items() if _SETS.get(name) != each}
    return replace(study, concepts=concepts, derived=derived)
