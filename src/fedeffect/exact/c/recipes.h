/* How each feature of a map is made with the least arithmetic.
 *
 * Steps, indicators and the arm are *gates*: atoms that are only ever 0 or 1, or only -1 or 1. Multiplying by one
 * commutes with rounding. So a feature is the bytes of its *base*, which is the product of its other atoms, masked
 * or negated by its gates. A gate takes a quarter of the room and work of a float, and many features share a base. */

enum {
    DEPTH = 8, /* vectors in a tile */
    TILE = DEPTH * LANES,
};

typedef struct {
    Floats part[DEPTH];
} Tile;

typedef struct {
    Bytes part[DEPTH / 4];
} Marks;

enum { ALL_SET, NONE_SET, FIRST_MARKS }; /* places in `marks`; the first two stand for an absent gate */

/* Its marks are set where the code lies from low to low + span, or with `flip` where it does not. */
typedef struct {
    int32_t covariate, place;
    int16_t low, blank; /* what a blank counts as */
    uint16_t span;
    int8_t flip, is_sign; /* a sign's marks are set where it is -1 */
} Gate;

typedef struct {
    int32_t atoms[3];         /* of the base, in their order, then zeros */
    float gain;
    int32_t masks[3], sign;   /* places in `marks` */
    int32_t base;             /* its place in `marks` if it is shared, or 0 */
    int8_t is_made, is_gated; /* an earlier feature has made the base; there are masks or a sign */
} Recipe;

typedef struct {
    int32_t column;
    float weight;
} Term;

typedef struct {
    const FeatureMap *map;
    Tile *sources;   /* the columns, the directions, then the stored atoms */
    Marks *marks;    /* the gates and the shared bases */
    int32_t *stored; /* for each atom, its place in `sources`, or -1 */
    int8_t *is_read; /* for each column and direction, whether any base needs it */
    Term *terms;     /* the directions' weights that are not zero */
    Size *ends;      /* where each direction's terms end */
    Gate *gates;
    Recipe *recipes;
    int32_t *wanted;                /* features */
    Size count, gate_count, places; /* of those features; of gates; in `marks` */
} Work;

KERNEL void release(Work *work) {
    free(work->sources), free(work->marks), free(work->stored), free(work->is_read), free(work->terms);
    free(work->ends), free(work->gates), free(work->recipes), free(work->wanted);
}

INLINE float straight_atom(const FeatureMap *map, Size at, float source) {
    const float t = (source - map->start[at]) * map->slope[at], low = map->shape[at] == LINE ? -1 : 0;
    return t < low ? low : t > 1 ? 1 : t;
}

/* Whether the atom that entry `at` describes is a gate. */
INLINE int as_gate(const FeatureMap *map, Size at, Gate *gate) {
    const Size column = map->source[at];
    if (column >= map->columns || (map->shape[at] != RAMP && map->shape[at] != LINE)) return 0;
    const int32_t covariate = map->covariate[column];
    if (map->level[column] != NUMBER) {
        const float off = straight_atom(map, at, 0), on = straight_atom(map, at, INDICATOR);
        const int is_sign = off * on == -1, is_mask = (off == 0 && on == 1) || (off == 1 && on == 0);
        *gate = (Gate){covariate, 0, (int16_t)map->level[column], BLANK, 0, -(on != (is_sign ? -1 : 1)), is_sign};
        return is_sign || is_mask;
    }
    const float start = map->start[at], slope = map->slope[at];
    if (map->shape[at] != RAMP || !(fabsf(slope) >= 1 && fabsf(start) < INT16_MAX) || start != (int)start) return 0;
    const int low = slope > 0 ? (int)start + 1 : INT16_MIN, high = slope > 0 ? INT16_MAX : (int)start - 1;
    *gate = (Gate){covariate, 0, (int16_t)low, 0, (uint16_t)(high - low), 0, 0};
    return 1;
}

/* `gate_of` has for each atom 0 if it is not yet known, -1 if it is no gate, or 1 + its place in `gates`. */
INLINE Recipe recipe_of(Work *work, Size feature, int32_t *gate_of) {
    Recipe recipe = {.gain = work->map->gain[feature], .sign = NONE_SET};
    for (int k = 0, atoms = 0; k < 3; k++) {
        const int32_t atom = work->map->factors[3 * feature + k];
        if (!atom) continue;
        if (!gate_of[atom]) {
            Gate *next = work->gates + work->gate_count;
            gate_of[atom] = as_gate(work->map, atom - 1, next) ? (next->place = work->places++, ++work->gate_count) : -1;
        }
        const Gate *gate = gate_of[atom] > 0 ? work->gates + gate_of[atom] - 1 : NULL;
        if (!gate || (gate->is_sign && recipe.sign != NONE_SET)) recipe.atoms[atoms++] = atom;
        else *(gate->is_sign ? &recipe.sign : recipe.masks + k) = gate->place, recipe.is_gated = 1;
    }
    return recipe;
}

/* Find the first recipe with the same base as the latest, in a hash table of 1 + their numbers. */
INLINE void share_base(Work *work, int32_t *table, Size size) {
    Recipe *latest = work->recipes + work->count - 1;
    uint32_t hash = 0;
    EACH(k, 3) hash = (hash + (uint32_t)latest->atoms[k]) * 2654435761u;
    Size at = (Size)((uint64_t)hash * size >> 32);
    for (; table[at]; at = at + 1 < size ? at + 1 : 0) {
        Recipe *first = work->recipes + table[at] - 1;
        if (first->gain == latest->gain && !memcmp(first->atoms, latest->atoms, sizeof first->atoms)) {
            if (!first->base) first->base = (int32_t)work->places++;
            latest->base = first->base, latest->is_made = 1;
            return;
        }
    }
    table[at] = (int32_t)work->count;
    EACH(k, 3) work->stored[latest->atoms[k]] += k ? 2 : 1;
}

/* Decide which atoms are stored and which sources are read. Returns the number of places in `sources`. */
INLINE Size place_sources(Work *work) {
    const FeatureMap *map = work->map;
    Size places = map->columns + map->directions, end = 0;
    for (Size atom = 1; atom <= map->atoms; atom++) {
        work->is_read[map->source[atom - 1]] |= work->stored[atom] > 0;
        work->stored[atom] = work->stored[atom] > 1 ? places++ : -1;
    }
    for (Size d = 0; d < map->directions; work->ends[d++] = end)
        for (Size j = 0; work->is_read[map->columns + d] && j < map->mixes; j++) {
            const int weight = map->weights[d * map->mixes + j];
            work->terms[end] = (Term){map->mixed[j], (float)weight / WEIGHT_UNIT};
            end += weight != 0, work->is_read[map->mixed[j]] |= weight != 0;
        }
    return places;
}

/* With `coefficients`, a feature that has only zeros among them is not wanted, nor its atoms. */
KERNEL Status prepare(Work *work, const FeatureMap *map, const int16_t *coefficients, Size models) {
    *work = (Work){
        .map = map,
        .stored = zeros((map->atoms + 1) * sizeof(int32_t)),
        .is_read = zeros(map->columns + map->directions),
        .terms = scratch((map->directions * map->mixes + 1) * sizeof(Term)),
        .ends = scratch(map->directions * sizeof(Size)),
        .gates = scratch((map->atoms + 1) * sizeof(Gate)),
        .recipes = scratch(map->features * sizeof(Recipe)),
        .wanted = scratch(map->features * sizeof(int32_t)),
        .places = FIRST_MARKS,
    };
    const Size slots = 2 * map->features;
    int32_t *table = zeros((slots + map->atoms + 1) * sizeof *table);
    const int ready = table && work->stored && work->is_read && work->terms && work->ends && work->gates &&
                      work->recipes && work->wanted;
    for (Size f = 0; ready && f < map->features; f++) {
        int wanted = !coefficients;
        for (Size m = 0; m < models; m++) wanted |= coefficients[m * map->features + f] != 0;
        if (!wanted) continue;
        work->wanted[work->count] = (int32_t)f;
        work->recipes[work->count++] = recipe_of(work, f, table + slots);
        share_base(work, table, slots);
    }
    free(table);
    if (!ready) return NO_MEMORY;
    work->sources = scratch(place_sources(work) * sizeof(Tile));
    work->marks = scratch(work->places * sizeof(Marks));
    if (!work->sources || !work->marks) return NO_MEMORY;
    memset(work->marks + ALL_SET, -1, sizeof(Marks)), memset(work->marks + NONE_SET, 0, sizeof(Marks));
    return DONE;
}
