// What the scan of 14.7 million calls could cost at best, under three choices:
// the size of buckets, how many scenarios share the pass, and whether the loop is compiled for its widths.
//
//   cc -O3 -march=native -mprefer-vector-width=512 -DSHARING=1 -DBUCKET=1024 [-DCOMPILED] scatter.c -lm && ./a.out
//   time cc -O3 -march=native -mprefer-vector-width=512 -DSHARING=1 -DBUCKET=1024 -DCOMPILED -DKERNEL_ONLY -c scatter.c
typedef unsigned u32;
typedef long Sums __attribute__((vector_size(16 * SHARING)));
enum { SHARDS = 8, BLOCKS = 1800, ROWS = BLOCKS * 1024, SLOTS = 75000, CODES = 1 << 14 };

#ifdef COMPILED
#define WIDTH static const int
#define UNROLLED _Pragma("GCC unroll 32")
#else
#define WIDTH volatile int
#define UNROLLED _Pragma("GCC unroll 1")
#endif
WIDTH slot_width = 17, code_width = 14;

static inline __attribute__((always_inline)) void unpack(const u32 *restrict bits, int width, u32 *restrict out) {
    UNROLLED for (int row = 0; row < 32; row++) {
        const u32 *low = bits + row * width / 32 * 32;
        int shift = row * width % 32;
        for (int lane = 0; lane < 32; lane++)
            out[row * 32 + lane] = (low[lane] >> shift | low[lane + 32] << 1 << (31 - shift)) & ((1u << width) - 1);
    }
}

__attribute__((noinline)) void scan(const u32 *slot_bits, const u32 *code_bits, const Sums *table, Sums *sums) {
    int a = slot_width, b = code_width;
    u32 slots[1024] __attribute__((aligned(64))), codes[1024] __attribute__((aligned(64)));
    __builtin_memset(sums, 0, SLOTS * sizeof(Sums));
    for (int block = 0; block < BLOCKS; block++, slot_bits += 32 * a, code_bits += 32 * b) {
        unpack(slot_bits, a, slots);
        unpack(code_bits, b, codes);
        for (int strip = 0; strip < 32; strip++) {
            __builtin_prefetch(slot_bits + (64 + strip) * a, 0, 2);
            __builtin_prefetch(code_bits + (64 + strip) * b, 0, 2);
            _Pragma("GCC unroll 8") for (int row = strip * 32; row < strip * 32 + 32; row++)
                sums[slots[row]] += table[codes[row]];
        }
    }
}

#ifndef KERNEL_ONLY
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static u32 *pack(const u32 *values, int width) {
    u32 *bits = calloc(ROWS, 4);
    for (long i = 0; i < ROWS; i++) {
        int bit = i % 1024 / 32 * width;
        unsigned long value = (unsigned long)values[i] << bit % 32;
        u32 *word = bits + i / 1024 * 32 * width + bit / 32 * 32 + i % 32;
        word[0] |= value, word[32] |= value >> 32;
    }
    return bits;
}

int main(void) {
    static u32 slots[ROWS], codes[ROWS], by_slot[ROWS], by_code[ROWS], slot_of[SLOTS], code_of[1 << 16];
    static Sums table[CODES], sums[SLOTS];
    u32 *slot_bits[SHARDS], *code_bits[SHARDS];
    for (int shard = 0; shard < SHARDS; shard++) {
        int slot_count = 0, code_count = 0, starts[SLOTS / BUCKET + 2] = {0};
        memset(slot_of, 0, sizeof slot_of), memset(code_of, 0, sizeof code_of);
        // Larkspur's skew, with codes given out in the order of first appearance.
        for (int i = 0; i < ROWS; i++) {
            int is_hot = drand48() < .3, customer = (int)(pow(drand48(), 2) * 312) * 20 + drand48() * (is_hot ? 7 : 20);
            int slot = customer * 12 + (is_hot ? 11 : drand48() * 12);
            int code = ((int)(-200 * log(1 - drand48())) * 4 + (int)(pow(drand48(), 2.5) * 4)) * 2 + (drand48() < .05);
            if (!slot_of[slot]) slot_of[slot] = ++slot_count;
            if (!code_of[code]) code_of[code] = ++code_count;
            slots[i] = slot_of[slot] - 1, codes[i] = code_of[code] - 1, starts[slots[i] / BUCKET + 1]++;
        }
        for (int bucket = 1; bucket < SLOTS / BUCKET + 2; bucket++) starts[bucket] += starts[bucket - 1];
        for (int i = 0; i < ROWS; i++) {
            int row = starts[slots[i] / BUCKET]++;
            by_slot[row] = slots[i], by_code[row] = codes[i];
        }
        slot_bits[shard] = pack(by_slot, slot_width), code_bits[shard] = pack(by_code, code_width);
    }
    memset(table, 1, sizeof table);
    double least_ms = 1e9;
    for (int run = 0; run < 21; run++) {
        clock_t started = clock();
        for (int shard = 0; shard < SHARDS; shard++) scan(slot_bits[shard], code_bits[shard], table, sums);
        least_ms = fmin(least_ms, (clock() - started) * 1e3 / CLOCKS_PER_SEC);
    }
    printf("%.1f ms\n", least_ms);
}
#endif
