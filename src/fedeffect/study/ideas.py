"""Where a study file says what other software, or the literature, has another word for."""

_ADVICE = {
    "comparator control reference target": (
        "For OMOP tables, `target` and `comparator` go under [new_users]. For a flat table, `cohort` keeps "
        "both arms, `treatment` picks out the first, and [labels] names them."
    ),
    "exposure intervention drug": "That is `treatment`, or for OMOP tables `target` under [new_users].",
    "confounders adjust adjust_for adjustment": "List what to adjust for in `covariates`.",
    "population eligibility inclusion exclusion criteria filter where": (
        "State who is eligible in `cohort`, as conditions joined by AND."
    ),
    "endpoint primary_outcome": "The main outcome is `outcome`.",
    "measure effect_measure hazard_ratio risk_ratio odds_ratio": (
        "Every result has the difference and each ratio that its `outcome_type` allows. Remove this key."
    ),
    "match caliper ratio": "To match on the propensity score, give `ratio` and `caliper` under [matching].",
    "weights weighting iptw propensity_score": (
        "Patients are weighted by their propensity. `estimand` chooses the weights, and `trim` their range."
    ),
    "time_at_risk risk_window": "Time at risk is set by `horizon`, under [follow_up].",
    "per_protocol as_treated": "Use [follow_up.on_treatment], or for OMOP tables [new_users.on_treatment].",
    "competing_risk competing_event": "The competing event is `competing`, under [follow_up].",
    "washout": "For OMOP tables, set `prior_observation_days` or `washout_days` under [new_users].",
    "strata stratify interactions": (
        "Give each group under [subgroups], or list covariates in `modifiers`. For strata of the propensity "
        "score, give `strata` under [matching]."
    ),
}

ADVICE = {key: sentence for keys, sentence in _ADVICE.items() for key in keys.split()}
