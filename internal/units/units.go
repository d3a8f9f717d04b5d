// Package units reads and writes amounts of data the way people do. Its types are command-line flag values.
package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes is an amount of data, written like 20GB or 1.5TiB.
type Bytes int64

// Decimal multiples, as disks and data plans are sold.
const (
	KB Bytes = 1000
	MB       = 1000 * KB
	GB       = 1000 * MB
)

func (b Bytes) String() string { return humanize.Bytes(uint64(max(b, 0))) }

// Type names the value in a command's help.
func (*Bytes) Type() string { return "size" }

// Set parses s into b.
func (b *Bytes) Set(s string) error {
	n, err := humanize.ParseBytes(s)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 500MB or 20GB", s)
	}
	*b = Bytes(n)
	return nil
}

// BytesPerS is a rate, written in bytes like 2MB/s, or in bits like 20Mbit as links are sold.
type BytesPerS int64

func (r BytesPerS) String() string { return Bytes(r).String() + "/s" }

// Type names the value in a command's help.
func (*BytesPerS) Type() string { return "rate" }

// Set parses s into r.
func (r *BytesPerS) Set(s string) error {
	// A number below this has surely lost its unit: links are sold as 5, 100 or 2500.
	const minBareNumber = 10_000
	if n, err := strconv.ParseFloat(strings.TrimSpace(s), 64); err == nil && n > 0 && n < minBareNumber {
		return fmt.Errorf("%q has no unit; write %[1]sMbit or %[1]sMB/s", s)
	}
	amount, perByte := strings.TrimSuffix(s, "/s"), Bytes(1)
	for _, bits := range []string{"bit", "bps"} {
		if number, ok := strings.CutSuffix(amount, bits); ok {
			amount, perByte = number, 8
		}
	}
	var b Bytes
	ambiguous := perByte == 1 && strings.HasSuffix(amount, "b") // 5Mb is bits to some, and bytes to others
	if err := b.Set(amount); err != nil || ambiguous {
		return fmt.Errorf("%q is not a rate such as 2MB/s or 20Mbit", s)
	}
	// Rounding up keeps a tiny cap from becoming zero, which means none.
	*r = BytesPerS((b + perByte - 1) / perByte)
	return nil
}
