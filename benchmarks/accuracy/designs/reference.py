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
