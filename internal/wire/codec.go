package wire

import (
	"encoding/binary"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// codec moves fields between a message and its bytes, in either direction.
// Encoding never writes to the message. After a failure, decoding yields zeros.
type codec struct {
	// buf holds the bytes written so far when encoding, or those left to read when decoding.
	buf      []byte
	decoding bool
	failed   bool
}

func (c *codec) fail() {
	c.buf = nil
	c.failed = true
}

// ended reports whether a message that is being decoded has no more fields, as when it comes from an older peer. The
// remaining fields then keep their zero values.
func (c *codec) ended() bool { return c.decoding && len(c.buf) == 0 }

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// number encodes or decodes an integer that is not negative.
func number[T integer](c *codec, v *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(max(*v, 0)))
		return
	}
	u, n := binary.Uvarint(c.buf)
	overflows := T(u) < 0 || uint64(T(u)) != u
	if n <= 0 || overflows {
		c.fail()
		return
	}
	*v = T(u)
	c.buf = c.buf[n:]
}

// bounded encodes or decodes an integer. Decoding fails if it is over limit.
func bounded[T integer](c *codec, v *T, limit T) {
	number(c, v)
	if c.decoding && *v > limit {
		*v = 0
		c.fail()
	}
}

// list encodes or decodes a list, each item of which takes at least one byte.
// Decoding fails if there are more than limit items.
func list[T any](c *codec, items *[]T, limit int, item func(*codec, *T)) {
	n := len(*items)
	bounded(c, &n, min(limit, len(c.buf)))
	for i := 0; i < n && !c.failed; i++ {
		if c.decoding {
			*items = append(*items, *new(T))
		}
		item(c, &(*items)[i])
	}
}

func (c *codec) bool(v *bool) {
	var u uint8
	if *v {
		u = 1
	}
	bounded(c, &u, 1)
	if c.decoding {
		*v = u == 1
	}
}

// share encodes or decodes a fraction from 0 to 1, in thousandths.
func (c *codec) share(v *float64) {
	u := int(math.Round(1000 * min(*v, 1)))
	bounded(c, &u, 1000)
	if c.decoding {
		*v = float64(u) / 1000
	}
}

// fixed encodes or decodes bytes whose length both ends know.
func (c *codec) fixed(v []byte) {
	switch {
	case !c.decoding:
		c.buf = append(c.buf, v...)
	case len(c.buf) < len(v):
		c.fail()
	default:
		c.buf = c.buf[copy(v, c.buf):]
	}
}

func (c *codec) bytes(v *[]byte, limit int) {
	n := len(*v)
	bounded(c, &n, limit)
	switch {
	case !c.decoding:
		c.buf = append(c.buf, *v...)
	case len(c.buf) < n:
		c.fail()
	case n > 0:
		*v = c.buf[:n:n]
		c.buf = c.buf[n:]
	}
}

func (c *codec) string(v *string, limit int) {
	if c.decoding {
		var b []byte
		c.bytes(&b, limit)
		*v = string(b)
		return
	}
	c.buf = append(binary.AppendUvarint(c.buf, uint64(len(*v))), *v...)
}

// label encodes or decodes a name that may be printed. It refuses control characters, which a terminal would obey.
func (c *codec) label(v *string) {
	c.string(v, MaxNameBytes)
	if c.decoding && (!utf8.ValidString(*v) || strings.ContainsFunc(*v, unicode.IsControl)) {
		c.fail()
	}
}

func (c *codec) model(v *manifest.ModelID) { number(c, v) }

func (c *codec) ref(v *manifest.Ref) {
	c.model(&v.Model)
	number(c, &v.Index)
}

func (c *codec) chunkSet(v *manifest.ChunkSet) {
	words := v.Words()
	for i := range words {
		number(c, &words[i])
	}
	if c.decoding {
		*v = words.Set()
	}
}

// MaxIndexes is the most slices that one message may list.
const MaxIndexes = 1 << 20

// indexes encodes or decodes a list of slice indexes as differences, which take about a byte each if the list is sorted.
func (c *codec) indexes(v *[]uint32) { c.indexesUpTo(v, MaxIndexes) }

func (c *codec) indexesUpTo(v *[]uint32, limit int) {
	var last uint32
	list(c, v, limit, func(c *codec, index *uint32) {
		step := *index - last
		number(c, &step)
		last += step
		if c.decoding {
			*index = last
		}
	})
}
