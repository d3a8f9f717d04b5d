// Package units parses and prints amounts of data and data rates, such as 20GB and 5MB/s. Its types
// can be used as command-line flags.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes is an amount of data, written like 20GB or 1.5TiB.
type Bytes int64

// KB, MB and GB are powers of 1000, the units in which disks and data plans are sold.
const (
	KB Bytes = 1000
	MB       = 1000 * KB
	GB       = 1000 * MB
)

func (b Bytes) String() string { return humanize.Bytes(uint64(max(b, 0))) }

// Type returns the word that a command's help shows for a flag of this type.
func (*Bytes) Type() string { return "size" }

// Set parses s into b.
func (b *Bytes) Set(s string) error {
	// The parser deletes every comma, and so would take 2,5GB for 25 GB.
	if strings.Contains(s, ",") && !regexp.MustCompile(`^\s*[1-9]\d{0,2}(,\d{3})+([^\d,][^,]*)?$`).MatchString(s) {
		return fmt.Errorf("%q is not a size; write a fraction with a point, as in 2.5GB", s)
	}
	n, err := humanize.ParseBytes(s)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 500MB or 20GB", s)
	}
	*b = Bytes(n)
	return nil
}

// BytesPerS is a data rate. It can be written in bytes, like 2MB/s, or in bits, like 20Mbit.
type BytesPerS int64

func (r BytesPerS) String() string { return Bytes(r).String() + "/s" }

// Type returns the word that a command's help shows for a flag of this type.
func (*BytesPerS) Type() string { return "rate" }

// Set parses s into r.
func (r *BytesPerS) Set(s string) error {
	// A plain number below minBareNumber is rejected, because the user has probably left out the
	// unit: 100 is more likely to mean 100 Mbit/s than 100 bytes a second.
	const minBareNumber = 10_000
	n, err := strconv.ParseFloat(strings.TrimSpace(s), 64)
	lacksUnit := err == nil && n > 0 && n < minBareNumber
	if lacksUnit {
		return fmt.Errorf("%q has no unit; write %[1]sMbit or %[1]sMB/s", s)
	}
	amount := strings.TrimSuffix(s, "/s")
	perByte := Bytes(1)
	for _, bits := range []string{"bit", "bps"} {
		if number, ok := strings.CutSuffix(amount, bits); ok {
			amount = number
			perByte = 8
		}
	}
	var b Bytes
	// A rate such as 5Mb is rejected, because some people mean bits by it and others bytes.
	ambiguous := perByte == 1 && strings.HasSuffix(amount, "b")
	switch err := b.Set(amount); {
	case err != nil && strings.Contains(s, ","):
		return fmt.Errorf("%q is not a rate; write a fraction with a point, as in 1.5Mbit", s)
	case err != nil || ambiguous:
		return fmt.Errorf("%q is not a rate such as 2MB/s or 20Mbit", s)
	}
	// Round up, so that a tiny limit does not become zero, which means no limit.
	*r = BytesPerS((b + perByte - 1) / perByte)
	return nil
}
