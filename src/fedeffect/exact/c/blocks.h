/* Columns in checked blocks, as data/omop/blocks.py defines them. */
#include <errno.h>
#include <unistd.h>

#define ALWAYS_INLINE static inline __attribute__((always_inline))
#define CHECK(is_sound)                                                                                       \
    if (__builtin_expect(!(is_sound), 0)) return OUT_OF_RANGE
#define IS_BELOW(index, limit) ((uint64_t)(index) < (uint64_t)(limit))

enum {
    BLOCK_WORDS = 64,
    BLOCK_BYTES = 8 * BLOCK_WORDS,
    READ_BLOCKS = 128, /* at most, by one call of the system */
    IDLE_BLOCKS = 5,   /* are read for nothing rather than make another call, which costs as much */
    DAMAGED = -1,
};

typedef struct {
    uint64_t words[BLOCK_WORDS], checksum;
} Sealed;

ALWAYS_INLINE uint32_t cell_at(const void *cells, const Size width, Size row) {
    return width == 2   ? ((const uint16_t *)cells)[row]
           : width == 4 ? ((const uint32_t *)cells)[row]
           : width == 1 ? ((const uint8_t *)cells)[row]
                        : 0;
}

static uint64_t checksum_of(const Sealed *block, uint64_t place, uint64_t seed) {
    const uint64_t odd = 0x9E3779B97F4A7C15u;
    uint64_t sum = place * odd + seed;
#pragma GCC unroll 64
    for (uint64_t i = 1; i <= BLOCK_WORDS; i++) {
        const uint64_t word = block->words[i - 1], keyed = word ^ i * i * i * odd;
        sum += word + (keyed & UINT32_MAX) * (keyed >> 32);
    }
    return sum;
}

FUNCTION(seal_cells, "Bc q1 Bo!") {
    const Size count = (SIZE('c') + BLOCK_BYTES - 1) / BLOCK_BYTES;
    Sealed *blocks = ARRAY(2);
    CHECK(SIZE('o') == count * (Size)sizeof *blocks && (uintptr_t)blocks % 8 == 0);
    for (Size at = 0; at < count; at++) {
        const Size left = SIZE('c') - at * BLOCK_BYTES;
        if (left < BLOCK_BYTES) memset(blocks + at, 0, BLOCK_BYTES);
        memcpy(blocks + at, (char *)ARRAY(0) + at * BLOCK_BYTES, left < BLOCK_BYTES ? left : BLOCK_BYTES);
        blocks[at].checksum = checksum_of(blocks + at, at, *(int64_t *)ARRAY(1));
    }
    return DONE;
}

typedef struct {
    int64_t first, rows, at, seed, width, base, step, has_blanks, first_word, stop_word;
} Layout;

#define DECODE(Cell, Value)                                                                                   \
    for (Size i = 0; i < count; i++) {                                                                        \
        const Cell cell = ((const Cell *)cells)[i];                                                           \
        ((Value *)values)[i] = cell | is_never_blank ? (Value)(cell + (Value)base) : (Value)blank;            \
    }
#define DECODE_TO(Value)                                                                                      \
    if (width == 2) DECODE(uint16_t, Value)                                                                   \
    else if (width == 4) DECODE(uint32_t, Value)                                                              \
    else if (width == 8) DECODE(uint64_t, Value)                                                              \
    else DECODE(uint8_t, Value)

static void decode_cells(const void *restrict cells, Size width, Size count, uint64_t base, uint8_t is_never_blank,
                         uint64_t blank, void *restrict values, Size value_width) {
    if (value_width == 2) { DECODE_TO(uint16_t) }
    else if (value_width == 8) { DECODE_TO(uint64_t) }
    else if (value_width == 4) { DECODE_TO(uint32_t) }
    else { DECODE_TO(uint8_t) }
}

/* The block at which a read from `row` should stop, so as to serve the ranges that follow closely. */
static int64_t read_ahead(const Layout *column, int64_t row, const int64_t *firsts, const int64_t *lengths, Size count) {
    int64_t stop = row * column->width / BLOCK_BYTES + 1;
    const int64_t limit = stop - 1 + READ_BLOCKS;
    for (Size i = 0; i < count && stop < limit; i++) {
        const int64_t from = i ? firsts[i] - column->first : row, to = firsts[i] - column->first + lengths[i];
        if (from < row || from >= column->rows || from * column->width > (stop + IDLE_BLOCKS) * BLOCK_BYTES) break;
        const int64_t end = ((to < column->rows ? to : column->rows) * column->width + BLOCK_BYTES - 1) / BLOCK_BYTES;
        stop = end > stop ? end : stop;
    }
    return stop < limit ? stop : limit;
}

typedef struct {
    int file, fault; /* which is 0, DAMAGED or the system's error */
    const Layout *held;
    int64_t first, stop;
    uint8_t is_checked[READ_BLOCKS];
    Sealed blocks[READ_BLOCKS];
} Reader;

/* The cells from that row to the end of its block, or NULL on a fault. The ranges are those still to be read. */
ALWAYS_INLINE const void *cells_at(Reader *reader, const Layout *column, int64_t row, const int64_t *firsts,
                                   const int64_t *lengths, Size count) {
    static const Sealed zeros;
    const int64_t place = row * column->width / BLOCK_BYTES;
    if (!column->width) return &zeros;
    if (column != reader->held || place < reader->first || place >= reader->stop) {
        reader->held = column, reader->first = place, reader->stop = read_ahead(column, row, firsts, lengths, count);
        const ssize_t size = (reader->stop - place) * sizeof(Sealed);
        ssize_t got;
        do got = pread(reader->file, reader->blocks, size, column->at + place * sizeof(Sealed));
        while (got < 0 && errno == EINTR);
        if (got != size) return reader->fault = got < 0 ? errno : DAMAGED, NULL;
        memset(reader->is_checked, 0, READ_BLOCKS);
    }
    const Sealed *block = reader->blocks + (place - reader->first);
    if (!reader->is_checked[place - reader->first] && block->checksum != checksum_of(block, place, column->seed))
        return reader->fault = DAMAGED, NULL;
    reader->is_checked[place - reader->first] = 1;
    return (const char *)block + row * column->width % BLOCK_BYTES;
}

/* -1 if the layout is not sound. */
static int64_t rows_of(const Layout *columns, Size count, Size words) {
    int64_t rows = 0;
    for (const Layout *each = columns; each < columns + count; rows += each++->rows)
        if (each->first != rows || !IS_BELOW(each->rows, 1ll << 40) || !IS_BELOW(each->width, 9) ||
            each->width & (each->width - 1) || !IS_BELOW(each->stop_word, words + 1) ||
            !IS_BELOW(each->first_word, each->stop_word + 1))
            return -1;
    return rows;
}

/* It takes the file, the value of a blank and the width of a value. It gives the reader's fault. */
FUNCTION(read_cells, "q3 qpl qw qr qr Bo! ?f!") {
    const int64_t *given = ARRAY(0), *words = ARRAY(2), *firsts = ARRAY(3), *lengths = ARRAY(4), value_width = given[2];
    const Layout *column = ARRAY(1);
    uint8_t *values = ARRAY(5), *filled = SIZE('f') ? ARRAY(6) : NULL;
    CHECK(SIZE('l') * 8 == sizeof *column && IS_BELOW(value_width - 1, 8) && !(value_width & (value_width - 1)));
    int64_t rows = rows_of(column, SIZE('p'), SIZE('w')), total = 0;
    CHECK(rows >= 0 && (uintptr_t)values % value_width == 0);
    for (Size i = 0; i < SIZE('r'); total += lengths[i++])
        CHECK(IS_BELOW(firsts[i], rows + 1) && IS_BELOW(lengths[i], rows - firsts[i] + 1));
    CHECK(total * value_width == SIZE('o') && (!filled || SIZE('f') == total));
    Reader reader;
    reader.file = given[0], reader.held = NULL;
    for (Size i = 0; i < SIZE('r'); i++)
        for (int64_t next = firsts[i], stop = next + lengths[i], count; next < stop; next += count) {
            while (next < column->first) column--;
            while (next >= column->first + column->rows) column++;
            const int64_t row = next - column->first, listed = column->stop_word - column->first_word;
            const void *cells = cells_at(&reader, column, row, firsts + i, lengths + i, SIZE('r') - i);
            if (!cells) return call->result = reader.fault, DONE;
            count = (BLOCK_BYTES - row * column->width % BLOCK_BYTES) >> __builtin_ctzll(column->width | 8);
            count = stop - next < count ? stop - next : count;
            count = column->rows - row < count ? column->rows - row : count;
            if (filled || listed || column->step) {
                uint64_t *own = (uint64_t *)values;
                CHECK(value_width == 8);
                decode_cells(cells, column->width, count, 0, 1, 0, own, 8);
                for (Size at = 0; at < count; at++) {
                    const int is_filled = own[at] || !column->has_blanks;
                    CHECK(!listed || IS_BELOW(own[at], listed));
                    const uint64_t value = listed ? (uint64_t)words[column->first_word + own[at]] : own[at] + column->base;
                    own[at] = is_filled ? value + column->step * (row + at) : (uint64_t)given[1];
                    if (filled) *filled++ = is_filled;
                }
            } else
                decode_cells(cells, column->width, count, column->base, !column->has_blanks, given[1], values, value_width);
            values += count * value_width;
        }
    return DONE;
}

/* Which of 64 cells are wanted. A cell of two bytes needs no check. */
ALWAYS_INLINE uint64_t marks_of(const void *cells, const Size width, const uint8_t *wanted, Size known) {
    uint64_t marks = 0;
#pragma GCC unroll 16
    for (int at = 0; at < 64; at += 4) {
#define WANTED(i) (cell_at(cells, width, at + i) < known || width == 2 ? wanted[cell_at(cells, width, at + i)] : 0)
        marks |= (uint64_t)(WANTED(0) + 2 * WANTED(1) + 4 * (WANTED(2) + 2 * WANTED(3))) << at;
    }
    return marks;
}

/* It takes the file, and leaves in its place how many rows it found. It gives the reader's fault. */
FUNCTION(find_cells, "q1! qpl ?w i2n!") {
    const Layout *columns = ARRAY(1);
    const uint8_t *wanted = ARRAY(2);
    int32_t *restrict rows = ARRAY(3), *restrict found = rows + SIZE('n');
    CHECK(SIZE('l') * 8 == sizeof *columns && SIZE('w') > UINT16_MAX && SIZE('n') <= INT32_MAX);
    CHECK(rows_of(columns, SIZE('p'), 0) == SIZE('n'));
    Reader reader;
    reader.file = *(int64_t *)ARRAY(0), reader.held = NULL;
    Size count = 0;
    for (const Layout *column = columns; column < columns + SIZE('p'); column++) {
        const Size width = column->width, known = SIZE('w');
        const char *cells = NULL;
        CHECK(width == 2 || width == 4);
        for (int64_t row = 0; row < column->rows; row += 64, cells += 64 * width) {
            if (row * width % BLOCK_BYTES == 0 && !(cells = cells_at(&reader, column, row, &column->first, &column->rows, 1)))
                return call->result = reader.fault, DONE;
            uint64_t marks = width == 2 ? marks_of(cells, 2, wanted, known) : marks_of(cells, 4, wanted, known);
            if (column->rows - row < 64) marks &= (1ull << (column->rows - row)) - 1;
            for (; marks; marks &= marks - 1, count++) {
                rows[count] = column->first + row + __builtin_ctzll(marks);
                found[count] = cell_at(cells, width, __builtin_ctzll(marks));
            }
        }
    }
    *(int64_t *)ARRAY(0) = count;
    return DONE;
}
