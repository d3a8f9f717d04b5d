package synth

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"lukechampine.com/blake3"
)

// A state is a hidden state, or anything else that must differ whenever
// something that went into it does.
type state uint64

// golden is 2^64 over the golden ratio: odd, and with no pattern in its bits.
const golden = 0x9e3779b97f4a7c15

// mix returns s after it has absorbed x. With either one fixed it is a
// bijection of the other, so a difference that has entered a state stays in it.
// The scrambler is SplitMix64's.
func (s state) mix(x state) state {
	z := uint64(s)*golden + uint64(x) + 1
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return state(z ^ z>>31)
}

// digest depends on every byte of data.
func digest(data []byte) state {
	sum := blake3.Sum256(data)
	return state(binary.LittleEndian.Uint64(sum[:]))
}

// dice draws numbers that are a function of the state that it was made from.
type dice struct{ seed, rolls state }

// below returns a number in [0, n), evenly.
func (d *dice) below(n uint64) uint64 {
	d.rolls++
	high, _ := bits.Mul64(uint64(d.seed.mix(d.rolls)), n)
	return high
}

func (d *dice) chance(p fixed) bool { return d.below(one) < uint64(p) }

// fixed is a number with 32 bits after the point. Logarithms and powers of
// floats differ in their last bit between processors, and these do not.
type fixed uint64

const (
	point = 32
	one   = 1 << point
)

// toFixed is the same everywhere, since scaling by a power of two is exact.
func toFixed(x float64) fixed { return fixed(x * one) }

func (a fixed) times(b fixed) fixed {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return fixed(high<<(64-point) | low>>point)
}

// log2 returns the logarithm of n > 0. Squaring a mantissa doubles its
// logarithm, and so brings one more bit of that in front of the point.
func log2(n uint64) fixed {
	whole := bits.Len64(n) - 1
	log := fixed(whole) << point
	mantissa := fixed(n << (63 - whole) >> (63 - point))
	for bit := fixed(one / 2); bit > 0; bit /= 2 {
		mantissa = mantissa.times(mantissa)
		if mantissa >= 2*one {
			log = log | bit
			mantissa = mantissa / 2
		}
	}
	return log
}

// zipfTotals returns the running totals of n weights that are in proportion to
// rank^-exponent. None is zero.
func zipfTotals(n int, exponent fixed) []uint64 {
	const firstBits = 30 // the first weight is 2^firstBits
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
