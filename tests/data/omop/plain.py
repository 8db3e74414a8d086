"""The manual's rules for a cohort, one patient at a time and with sets of days. It shares no code with the
compiler."""

import datetime

from tests.data.omop.records import FEMALE, MALE, TABLES, date, lineage


def members(concepts):
    concepts = {"include": concepts} if isinstance(concepts, list) else concepts

    def holds(concept, kind):
        return concept in concepts.get(f"{kind}_only", ()) or {*lineage(concept)} & {*concepts.get(kind, ())}

    return lambda concept: holds(concept, "include") and not holds(concept, "exclude")


def patient(database, person, document):
    """Her columns and her history, or None if she has no day 0."""
    own = {name: [row[1:] for row in rows if row[0] == person] for name, rows in database.rows.items()}
    records = [(table, *row, None, None, None) for table in TABLES.values() for row in own.get(table, ())]
    sets = {name: members(concepts) for name, concepts in document["concepts"].items()}

    death = min((day for (day,) in own["death"]), default=None)

    def matching(name):
        rules = document["concepts"][name]
        rules = {} if isinstance(rules, list) else rules
        found = [each for each in records if sets[name](each[1])]
        if "results" in rules:
            tests = ("measurement", "observation")
            found = [each for each in found if each[0] not in tests or each[5] in rules["results"]]
        if rules.get("death") == "during" and death is not None:
            found.append(("death", None, death, None, None))
        if "during" in rules:
            found = [each for each in found if each[2] in covered_days(matching(rules["during"]))]
        if rules.get("death") is True and death is not None:
            found.append(("death", None, death, None, None))
        return found

    def days(name):
        return sorted(record[2] for record in matching(name))

    design = document.get("new_users") or document["entry"]
    landmark = design.get("landmark_days", 0)
    prior_days = design.get("prior_observation_days", 365)
    opens, closes = design.get("study_period", (datetime.date.min, datetime.date.max))
    observed = {day for first, last in own["observation_period"] for day in range(first, last + 1)}
    if "target" in design:
        arms = design["target"], design["comparator"]
        openers = matching(arms[0]) + matching(arms[1])
    else:
        arms = design["event"], design["treatment"]
        openers = matching(arms[0])
    starts = {record[2] for record in openers}
    if not starts or not own["person"]:
        return None
    eligible = [
        day
        for day in starts
        if "washout_days" in design
        and covered_days(each for each in openers if each[2] < day).isdisjoint(
            range(day - design["washout_days"], day + 1)
        )
        and observed >= {*range(day - prior_days, day + 1)}
        and opens <= date(day) <= closes
    ]
    day0 = min(eligible or starts)
    columns = {}
    if "target" in design:
        columns["one_drug_on_day_0"] = not (day0 in days(arms[0]) and day0 in days(arms[1]))
    observed = {day for day in observed if death is None or day <= death}
    columns["prior_observation"] = observed >= {*range(day0 - prior_days, day0 + 1)}
    if "study_period" in design:
        columns["in_study_period"] = opens <= date(day0) <= closes
    if not all(columns.values()):
        return columns, set()

    sex, born = own["person"][0]
    columns |= {"index_year": date(day0).year, "age": born and date(day0).year - born}
    columns["sex"] = {FEMALE: "female", MALE: "male"}.get(sex)
    if "study_period" in design:
        columns["study_day"] = (date(day0) - opens).days
    if "target" in design:
        columns["treated"] = day0 in days(arms[0])
        columns["days_to_treatment"] = 0 if landmark and columns["treated"] else None
    else:
        given = [day - day0 for day in days(arms[1]) if day0 <= day <= day0 + landmark]
        columns |= {"treated": bool(given), "days_to_treatment": min(given, default=None)}
        earlier = (each for each in matching(arms[1]) if each[2] < day0)
        columns["not_already_treated"] = day0 not in covered_days(earlier)

    end = day0
    while end + 1 in observed and end - day0 < document["follow_up"]["horizon"]:
        end += 1
    if (rule := design.get("on_treatment")) is not None:
        mine, other = arms if columns["treated"] else arms[::-1]
        end = min(end, era_end(matching(mine), day0, rule))
        end = min([end, *(day for day in days(other) if day > day0)]) if rule["censor_at_switch"] else end
    end = min([end, *(day for name in design.get("censor_at", ()) for day in days(name) if day > day0)])
    columns |= {"days_at_risk": end - day0, "died": end == death}

    outcomes = [document["outcome"], *document.get("negative_controls", ())]
    for name in sets:
        columns[f"prior_{name}" if name in outcomes else name] = any(day < day0 for day in days(name))
    for name in outcomes:
        first_at_risk = day0 + landmark + 1
        washout = design.get("outcome_washout_days", 10**6)
        earlier = [each for each in matching(name) if each[2] < first_at_risk and each[2] <= end]
        is_prior = any(each[0] == "death" or first_at_risk - each[2] <= washout for each in earlier)
        events = [day for day in days(name) if first_at_risk <= day <= end and not is_prior]
        columns[name] = None if is_prior else bool(events)
        columns[f"days_to_{name}"] = min([*events, end]) - day0
    columns["no_prior_outcome"] = columns[outcomes[0]] is not None

    for name, lookback in document.get("lookbacks", {}).items():
        first, last = lookback["days"]
        window = {*range(day0 + first, min(day0 + last, end) + 1)}
        found = [each for each in matching(lookback["concepts"]) if each[2] in window]
        different = {each[1:5] if each[0] == "measurement" else each[1:3] for each in found}
        different = {(*each[:3], each[3] or 0) if len(each) > 2 else each for each in different}
        takes = {"any": bool(found), "count": len(different), "latest": latest(found, lookback.get("unit"))}
        takes["days"] = len(window & covered_days(matching(lookback["concepts"])))
        columns[name] = takes[lookback["take"]]

    given, drugs = (arms[1:], ()) if "entry" in document else ((), arms)
    arms = drugs + tuple(
        document["concepts"][arm]["during"] for arm in given + drugs if "during" in document["concepts"][arm]
    )
    history, seen = set(), []
    for record in records:
        table, concept, day = record[:3]
        is_covariate = concept != 0 and not (day >= day0 and in_arms(sets, given, concept))
        if "covariate_days" not in design and day == day0:
            is_covariate &= table not in ("drug_exposure", "procedure_occurrence", "device_exposure")
        is_in_sight = observed >= {*range(day, day0)}
        for window, (first, last) in enumerate(design.get("covariate_days", [[-365, -1], [-30, -1], [0, 0]])):
            if (
                is_covariate
                and is_in_sight
                and first <= day - day0 <= last
                and not in_arms(sets, arms, concept)
            ):
                history |= {(each, window) for each in lineage(concept) if not in_arms(sets, arms, each)}
                seen.append(record)
    for concept, unit in {(each[1], each[4] or 0) for each in records if each[0] == "measurement"}:
        found = [each for each in seen if each[1] == concept]
        columns[f"measurement_{concept}_unit_{unit}"] = latest(found, unit)
    return columns, history


def in_arms(sets, arms, concept):
    return any(sets[name](concept) for name in arms)


def latest(records, unit):
    measured = [each for each in records if each[0] == "measurement" and each[3] is not None]
    return max(((each[2], each[3]) for each in measured if (each[4] or 0) == unit), default=(0, None))[1]


def covered_days(records):
    covered = set()
    for table, _, start, end, supply, *_ in records:
        if table not in ("drug_exposure", "visit_occurrence"):
            end = start
        elif end is None or end < start:
            end = start + max((supply or 0) - 1, 0)
        covered |= {*range(start, end + 1)}
    return covered


def era_end(exposures, day0, rule):
    covered = covered_days(exposures)
    last = day0
    while further := covered & {*range(last + 1, last + rule["gap_days"] + 2)}:
        last = max(further)
    return last + rule["lag_days"]
