package synth

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"lukechampine.com/blake3"
)

// A state is a 64-bit hash that stands in for a real model's hidden state. It changes whenever
// anything that was mixed into it changes.
type state uint64

// golden is 2^64 divided by the golden ratio. It is odd and has no pattern in its bits, which makes
// it a good multiplier for hashing.
const golden = 0x9e3779b97f4a7c15

// mix returns the state that results from mixing x into s, using SplitMix64's scrambler. If either
// input is fixed, the result is a one-to-one function of the other, so two different states never
// become equal by mixing in the same value.
func (s state) mix(x state) state {
	z := uint64(s)*golden + uint64(x) + 1
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return state(z ^ z>>31)
}

// digest hashes data into a state.
func digest(data []byte) state {
	sum := blake3.Sum256(data)
	return state(binary.LittleEndian.Uint64(sum[:]))
}

// A prng is a pseudo-random number generator whose output depends only on its seed.
type prng struct{ seed, draws state }

// below returns a uniformly distributed number in [0, n).
func (d *prng) below(n uint64) uint64 {
	d.draws++
	high, _ := bits.Mul64(uint64(d.seed.mix(d.draws)), n)
	return high
}

func (d *prng) chance(p fixed) bool { return d.below(one) < uint64(p) }

// fixed is a fixed-point number with 32 fractional bits. It is used instead of floats, whose
// logarithms and powers can differ in the last bit between processors.
type fixed uint64

const (
	point = 32
	one   = 1 << point
)

// toFixed converts a float to fixed point. The result is the same on every processor, since scaling
// by a power of two is exact.
func toFixed(x float64) fixed { return fixed(x * one) }

func (a fixed) times(b fixed) fixed {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return fixed(high<<(64-point) | low>>point)
}

// log2 returns the binary logarithm of n, which must be positive. It finds one fractional bit at a
// time, by squaring the mantissa, which doubles its logarithm.
func log2(n uint64) fixed {
	whole := bits.Len64(n) - 1
	log := fixed(whole) << point
	mantissa := fixed(n << (63 - whole) >> (63 - point))
	for bit := fixed(one / 2); bit > 0; bit /= 2 {
		mantissa = mantissa.times(mantissa)
		if mantissa >= 2*one {
			log |= bit
			mantissa /= 2
		}
	}
	return log
}

// zipfTotals returns the cumulative weights of a Zipf distribution over n ranks, in which each
// weight is proportional to rank^-exponent. No weight is zero.
func zipfTotals(n int, exponent fixed) []uint64 {
	// The weight of the first rank is 2^firstBits.
	const firstBits = 30
	totals := make([]uint64, n)
	total := uint64(0)
	for i := range totals {
		fall := exponent.times(log2(uint64(i + 1)))
		total += 1 + uint64(sort.Search(1<<firstBits, func(w int) bool {
			return log2(uint64(w+1))+fall >= firstBits*one
		}))
		totals[i] = total
	}
	return totals
}
