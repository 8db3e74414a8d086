"""Textbook analyses of pooled rows, which share no code with the product. Each has its standard error."""

import numpy as np
from scipy.special import expit


def columns(rows, names):
    """These, and each hospital's intercept."""
    sites = rows.site.to_numpy()
    return np.column_stack([rows[list(names)].to_numpy(float), sites[:, None] == np.unique(sites)])


def log_odds(terms, labels, among=slice(None)):
    fitted, labels, slopes = terms[among], np.asarray(labels, float)[among], np.zeros(terms.shape[1])
    for _ in range(12):
        chance = expit(fitted @ slopes)
        curvature = (fitted.T * (chance * (1 - chance))) @ fitted + 1e-3 * np.eye(len(slopes))
        slopes += np.linalg.solve(curvature, fitted.T @ (labels - chance) - 1e-3 * slopes)
    return terms @ slopes


def mean_of(scores):
    return scores.mean(), scores.std() / np.sqrt(len(scores))


def doubly_robust(terms, treated, outcome):
    """With weights for the outcomes that are NaN."""
    is_seen, chance, scores = ~np.isnan(outcome), expit(log_odds(terms, treated)), []
    for in_arm, of_arm in ((~treated, 1 - chance), (treated, chance)):
        used = in_arm & is_seen
        mean = terms @ np.linalg.lstsq(terms[used], outcome[used], rcond=None)[0]
        seen = expit(log_odds(terms, is_seen, in_arm))
        scores.append(mean + np.where(used, outcome - mean, 0) / (of_arm * seen))
    return mean_of(scores[1] - scores[0])


def two_stage(terms, treated, outcome, instrument, regressor):
    """Proximal two-stage least squares."""
    first, second = (np.column_stack([treated, each, terms]) for each in (instrument, regressor))
    inverse = np.linalg.inv(first.T @ second)
    slopes = inverse @ first.T @ outcome
    return slopes[0], np.linalg.norm(first @ inverse[0] * (outcome - second @ slopes))


def nearest(scores, treated, ratio, caliper):
    """Each row's matched set, or -1. The treated choose in the order of their rows."""
    sets, free = np.full(len(scores), -1), np.where(treated, np.inf, scores)
    for row in np.tile(np.flatnonzero(treated), ratio):
        gaps = np.abs(free - scores[row])
        if gaps[best := gaps.argmin()] <= caliper:
            sets[[row, best]], free[best] = row, np.inf
    return sets


def _clustered(influences, clusters):
    return np.linalg.norm(np.bincount(np.unique(clusters, return_inverse=True)[1], influences))


def weighted_difference(treated, outcome, weights, clusters, strata=None):
    """With `strata`, the error is that within them."""
    influences, means = np.zeros(len(outcome)), []
    for arm, sign in ((~treated, -1), (treated, 1)):
        means.append(np.average(outcome[arm], weights=weights[arm]))
        centre = means[-1]
        if strata is not None:
            cells = np.unique(strata[arm], return_inverse=True)[1]
            centre = (np.bincount(cells, outcome[arm]) / np.bincount(cells))[cells]
        influences[arm] = sign * weights[arm] * (outcome[arm] - centre) / weights[arm].sum()
    return means[1] - means[0], _clustered(influences, clusters)


def cox(treated, times, events, weights, clusters, by_time=1.0):
    """The log hazard ratio, with Breslow's ties and a robust error. `by_time` weights each distinct time."""
    place, slope = np.unique(times, return_inverse=True)[1], 0.0
    at_risk = [np.bincount(place, weights * arm)[::-1].cumsum()[::-1] for arm in (~treated, treated)]
    events = events * (by_time * np.ones(place.max() + 1))[place]
    struck = np.bincount(place, weights * events)
    for _ in range(8):
        total = at_risk[0] + np.exp(slope) * at_risk[1] + 1e-300
        share = np.exp(slope) * at_risk[1] / total
        information = struck @ (share * (1 - share))
        slope += ((weights * events) @ treated - struck @ share) / information
    expected = treated * np.cumsum(struck / total)[place] - np.cumsum(share * struck / total)[place]
    residuals = weights * (events * (treated - share[place]) - np.exp(slope * treated) * expected)
    return slope, _clustered(residuals, clusters) / information


def true_log_hazard_ratio(control_risks, treated_risks, ended=None):
    """From each arm's cumulative risks over time, which begin with 0, had nobody been censored.

    With a competing event, `ended` has the same for either.
    """
    risks = np.array([control_risks, treated_risks])
    struck, at_risk, slope = np.diff(risks), 1 - (risks if ended is None else ended)[:, :-1], 0.0
    for _ in range(8):
        share = np.exp(slope) * at_risk[1] / (at_risk[0] + np.exp(slope) * at_risk[1])
        slope += (struck[1].sum() - struck.sum(0) @ share) / (struck.sum(0) @ (share * (1 - share)))
    return slope


def incidence(times, endings, weights):
    """Aalen and Johansen's risk of ending 1, against ending 2, and each row's influence on it.

    `weights` are (days, rows).
    """
    days = np.arange(len(weights))[:, None]
    at_risk = weights * (times >= days)
    ended = np.array([at_risk * (times == days) * (endings == each) for each in (1, 2)])
    hazards = ended.sum(2) / at_risk.sum(1)
    staying = 1 - hazards.sum(0)
    before = np.cumprod(staying) / staying
    risks = np.cumsum(before * hazards[0])
    later = (risks[-1] - risks) / staying
    slopes = np.array([before - later, -later]) / at_risk.sum(1)
    return risks[-1], (slopes[..., None] * (ended - at_risk * hazards[..., None])).sum((0, 1))
