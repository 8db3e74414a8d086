"""One map from several sites' proposals.

Sites seldom propose the very same term, but they agree on which covariates act together. So they vote on
sets of covariates, and an interaction too faint for any one small site stands out by being named at many.
A vote is the logarithm of a term's worth, so a site with bad data cannot outvote the rest.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

from fedeffect.messages.learner.terms import Source, Term

Proposal = Sequence[tuple[Term, int]]
"""A site's terms, best first, each with the bit length of its Wald statistic, or 0 if it is a guess."""

_GUESS_VOTE = 2
"""A guess counts as a term with a Wald statistic of 2 or 3."""
_MOST_VOTE = 16  # so that no one site's term outweighs many sites' agreement


def merge(proposals: Sequence[Proposal]) -> dict[Term, int]:
    """Terms and their worth, best first.

    A lone site's guesses are left out, since the fit would judge them on the very rows that suggested them.
    """
    if len(proposals) == 1:
        proposals = [[(term, worth) for term, worth in proposals[0] if worth]]
    votes: Counter[tuple[Source, ...]] = Counter()
    offers: dict[tuple[Source, ...], list[tuple[int, int, int, Term]]] = defaultdict(list)
    for site, proposal in enumerate(proposals):
        ballot: dict[tuple[Source, ...], int] = {}
        for place, (term, worth) in enumerate(proposal):
            subject = tuple(atom.source for atom in term)
            ballot.setdefault(subject, min(worth, _MOST_VOTE) or _GUESS_VOTE)
            offers[subject].append((-worth, place, site, term))
        votes.update(ballot)
    ranked = [
        (-votes[subject] / (1 + earlier) * (1 + bool(worth)), worth, place, site, term)
        for subject, group in offers.items()
        for earlier, (worth, place, site, term) in enumerate(sorted(group))
    ]
    merged: dict[Term, int] = {}
    for _, worth, _, _, term in sorted(ranked):
        merged.setdefault(term, -worth)
    return merged
