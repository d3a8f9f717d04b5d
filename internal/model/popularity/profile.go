// Package popularity predicts which slices of a model chats are likely to use, before anyone has
// chatted.
//
// The operator makes a Profile when publishing, from sample chats or from an importance matrix, and
// signs its digest into the catalogue. A profile is only advice: a wrong one costs time, but can
// never change a reply.
package popularity

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"
)

// MaxChats is the most chats that a Profile counts. A tracker gives each of them the same weight as
// the chats from one real network, so a few real users are enough to outweigh the profile.
const MaxChats = 6

// Profile counts the sample chats that used each slice of a model. The zero value means that there
// is no profile.
type Profile struct {
	// Chats is the number of sample chats.
	Chats int
	// Uses holds, for each slice, how many of the chats used it.
	Uses []uint8
}

// NewProfile returns the profile of a model with sliceCount slices, given the distinct slices that
// each chat used.
func NewProfile(sliceCount int, chats [][]int) Profile {
	if len(chats) == 0 {
		return Profile{}
	}
	p := Profile{Chats: len(chats), Uses: make([]uint8, sliceCount)}
	for _, used := range chats {
		for _, slice := range used {
			p.Uses[slice]++
		}
	}
	return p
}

// Exists reports whether p is a real profile, and not the zero value.
func (p Profile) Exists() bool { return p.Chats > 0 }

// Encode returns the profile as nodes pass it on: one byte for Chats and one for each slice, compressed with DEFLATE.
func (p Profile) Encode() []byte {
	var encoded bytes.Buffer
	// Errors can be ignored here, because the compression level is valid and writing to a buffer
	// cannot fail.
	w, _ := flate.NewWriter(&encoded, flate.BestCompression)
	_, _ = w.Write(append([]byte{byte(p.Chats)}, p.Uses...))
	_ = w.Close()
	return encoded.Bytes()
}

// Decode parses the encoded profile of a model with sliceCount slices. Empty input gives the zero
// Profile.
func Decode(encoded []byte, sliceCount int) (Profile, error) {
	if len(encoded) == 0 {
		return Profile{}, nil
	}
	wantBytes := 1 + sliceCount
	raw, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(encoded)), int64(wantBytes)+1))
	if err != nil {
		return Profile{}, fmt.Errorf("reading a usage profile: %w", err)
	}
	if len(raw) != wantBytes {
		return Profile{}, fmt.Errorf("the usage profile is not for a model of %d slices", sliceCount)
	}
	if chats := raw[0]; chats > MaxChats || slices.Max(raw) > chats {
		return Profile{}, errors.New("the usage profile is invalid: it counts more chats than are possible")
	}
	return Profile{Chats: int(raw[0]), Uses: raw[1:]}, nil
}
