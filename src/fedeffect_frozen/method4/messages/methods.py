"""What each method does that the one before it did not.

A published estimate must recompute bit for bit, so a change to a bit or a word of one opens a new method,
and the older ones stay computable. Code asks this table, and never compares a method's number itself.
"""

from dataclasses import dataclass

METHOD = 4
"""The newest, which every new study uses."""


@dataclass(frozen=True)
class MethodChange:
    since: int

    def applies(self, method: int) -> bool:
        return method >= self.since


JOINT_DISCORDANCE = MethodChange(2)
"""Discordance is judged for all sites jointly, and an influential discordant site is kept out of the fit that
replaces it."""
LEAST_SPREAD = MethodChange(2)
"""While families are fitted, the between-site spread has a floor that keeps the median site in the core."""
STEIN_LIMIT = MethodChange(2)
"""Each third of the sites, by size, borrows less if its predictions miss. A site's variance is at least the
part of its own that borrowing did not remove."""
OFF_BASIS = MethodChange(2)
"""Sites measure how much of the effect's variation the basis misses, and profiles allow for it."""

# Method 3
BOUNDED_OVERLAP = MethodChange(3)
"""Where one arm lacks some kind of patient, intervals allow for any outcome in that arm, and say so."""
OMISSIONS = MethodChange(3)
"""Every part of the result lists the sites that it leaves out. Contrasts use only the sites that have both
sides, and calibration only the negative controls that cover most patients."""
SPANS_CALIBRATED = MethodChange(3)
"""When the negative controls fail, the headline's interval spans the calibrated one."""
LACKING_COLUMNS = MethodChange(3)
"""A site that lacks a covariate is corrected by what the others measure, or is set aside."""
SIGNED_BIAS = MethodChange(3)
"""The bias that each site expects of its models is taken out, and intervals allow for its error."""
FACTORED_WEIGHTS = MethodChange(3)
"""A large network's transfer matrix is never formed, and is stored as two factors."""
SHARP_SITES = MethodChange(3)
"""A site's posterior interval is cut to its frequentist one, so that `effect` need not be widened to span
it."""
BLOCKED_CHAIN = MethodChange(3)
"""In a large network, the Markov chain of family labels is filtered in blocks, which is quicker."""
UNSEEN_PROFILES = MethodChange(3)
"""A profile unlike any patient in the study gets no effect."""
FEWER_WARNINGS = MethodChange(3)
"""A check that fails only at sites with few of the patients stays in those sites' diagnostics. The check of
the models' bias fails only where that bias could change the conclusion."""
FOURIER_CURVES = MethodChange(3)
"""The effect along a numeric modifier comes from the Fourier features, where the study has them."""
NOISE = MethodChange(3)
"""Every number of a Score summary has keyed noise, whose variance is in every interval."""
DESCRIPTIONS = MethodChange(3)
"""An estimate has a Table 1, attrition by criterion, each subgroup's arms, and crude rates."""

# Method 4
BIAS_ONLY_WIDENS = MethodChange(4)
"""The evidence of the models' bias moves no estimate. Intervals allow for it, and for what a search of the
study's size cannot find."""
UNOBSERVED = MethodChange(4)
"""Where some kind of patient never has the outcome recorded, or is never followed to the horizon, intervals
allow for any outcome of theirs, and a check says so."""
UNASSIGNED = MethodChange(4)
"""A warning names the sites at which many of the cohort's patients are left out for a blank treatment."""
CARRIED_LACK = MethodChange(4)
"""The bias of a lacking covariate is pooled by its noise, and allowed for in the lacking site's own mix and
in each subgroup. No site is set aside over one that confounds little."""
POSSIBLE_FIGURES = MethodChange(4)
"""No figure is outside its possible range, and sums that are far outside it fail the study. A ratio is null
where the allowance for bias could take an arm's risk to nothing."""
CLUSTERED_TABLE = MethodChange(4)
"""Table 1's margins allow for a site's sample being one of whole patients."""
SEEN_POINTS = MethodChange(4)
"""A modifier's curve, like `predict`, has only values that patients had, and a number's are rounded by their
spacing. Profiles allow for the few patients whom a site hides in the reference level."""
EVERYONES_CURVES = MethodChange(4)
"""Curves and profiles are for the mix of all the patients, whatever weight each site has in their fit."""
SICKER_PATIENTS = MethodChange(4)
"""A site is not discordant if it has the others' odds ratio, at a risk that its covariates can explain.
Intervals allow for that ratio at a site that is replaced."""
UNSHRUNK = MethodChange(4)
"""The variance of an effect in some of the patients is restored from the pooled noisy squares."""
LOCAL_BIAS = MethodChange(4)
"""A profile's allowance for bias is that of such patients, however flat the curve is."""
CALIBRATED_RISKS = MethodChange(4)
"""Calibration corrects the control arm's risk too, as well as the ratio."""
UNSEEN_FEW = MethodChange(4)
"""A subgroup allows for the few outside it where a whole cohort stands for it. A small site's variance allows
for the rare large outcomes that the network shows."""
OFF_SCALE = MethodChange(4)
"""A site that has a modifier on a scale or numbering of its own is left out of curves and profiles."""
MIRRORS = MethodChange(4)
"""Intervals allow for the opposite effect at a site whose arms may be swapped, or its outcome reversed.
One of two that planned a study is set aside, if later sites show that its outcome is reversed."""
MEASURED_VARIANCE = MethodChange(4)
"""Sites measure how their scores' variance varies with the modifiers. Curves, profiles, the test of variation
and the transfer between sites allow for it."""
ODD_TERMS = MethodChange(4)
"""A profile's interval also reaches what a fit gives that does not shrink the modifiers' own terms."""
SITES_OWN_MIX = MethodChange(4)
"""A subgroup that a profile at one site leaves open is filled in from that site's patients."""
WHOLE_LEVELS = MethodChange(4)
"""The mean effect in a level has little variance for what the basis omits, which averages out in it."""
DECLARED_STEPS = MethodChange(4)
"""A number's curve has the step of each subgroup that the number alone decides."""
UNSEEN_PAIRS = MethodChange(4)
"""A profile allows for the joint effect of two flags whose product the basis lacks, or sites withhold."""
SITES_TRAITS = MethodChange(4)
"""A site that has one level of a modifier is not said to be left out of a curve that compares such sites."""
ROW_BY_ROW = MethodChange(4)
"""A profile's last bits do not depend on the other profiles that are asked for with it."""
