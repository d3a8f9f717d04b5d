package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A round trip through our own codec passes even when two fields change places. So testdata has a file for each
// version, with a line for each field of each message: its name, and the frame in which only that field is set.
//
// After adding a field or a kind, raise wire.Version and run `go test ./internal/wire -update`.
// An older version's file is never changed, except to follow a field that is renamed.

var update = flag.Bool("update", false, "write this version's frames into testdata")

func pinnedPath(version int) string { return fmt.Sprintf("testdata/frames-%d.txt", version) }

func readPinned(t *testing.T, version int) map[string][]byte {
	t.Helper()
	text, err := os.ReadFile(pinnedPath(version))
	if err != nil {
		t.Fatalf("%v; `go test ./internal/wire -update` writes a new version's frames", err)
	}
	frames := make(map[string][]byte)
	for line := range strings.Lines(string(text)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		frames[name], err = hex.DecodeString(digits)
		if err != nil {
			t.Fatal(err)
		}
	}
	return frames
}

// oneFieldMessages returns, for each field of each kind, a message in which only that field is set.
func oneFieldMessages() map[string]wire.Message {
	messages := make(map[string]wire.Message)
	for _, sample := range samples() {
		kind := reflect.TypeOf(sample).Elem()
		for path, value := range oneFieldValues(kind) {
			m := reflect.New(kind)
			m.Elem().Set(value)
			messages[kind.Name()+path] = m.Interface().(wire.Message)
		}
	}
	return messages
}

// oneFieldValues returns values of a type, by the path of the one field that is set in each. A list gets two equal items.
func oneFieldValues(of reflect.Type) map[string]reflect.Value {
	if value, ok := plainValue(of); ok {
		return map[string]reflect.Value{"": value}
	}
	values := make(map[string]reflect.Value)
	if of.Kind() == reflect.Slice {
		for path, item := range oneFieldValues(of.Elem()) {
			values[path] = reflect.Append(reflect.Zero(of), item, item)
		}
		return values
	}
	for i := range of.NumField() {
		for path, field := range oneFieldValues(of.Field(i).Type) {
			value := reflect.New(of).Elem()
			value.Field(i).Set(field)
			values["."+of.Field(i).Name+path] = value
		}
	}
	if of.NumField() == 0 {
		values[""] = reflect.Zero(of)
	}
	return values
}

// plainValue returns the value that stands for a type with no fields of its own to set.
func plainValue(of reflect.Type) (reflect.Value, bool) {
	for _, special := range []any{manifest.ChunkRange(60, 70), netip.MustParseAddrPort("192.0.2.1:4100"), netip.MustParsePrefix("198.51.100.0/24")} {
		if of == reflect.TypeOf(special) {
			return reflect.ValueOf(special), true
		}
	}
	var plain any
	switch of.Kind() {
	case reflect.Struct, reflect.Slice:
		return reflect.Value{}, false
	case reflect.Array:
		array := reflect.New(of).Elem()
		array.Index(0).SetUint(1)
		return array, true
	case reflect.Bool:
		plain = true
	case reflect.String:
		plain = "ab"
	case reflect.Float64:
		plain = 0.5
	// A uint8 is an enumeration or a byte.
	case reflect.Uint8:
		plain = 1
	default:
		// 128 is the smallest number whose varint takes two bytes.
		plain = 128
	}
	return reflect.ValueOf(plain).Convert(of), true
}

// split returns the parts of a frame.
func split(t *testing.T, frame []byte) (kind wire.Kind, fields, weights []byte) {
	t.Helper()
	r := bytes.NewReader(frame)
	h, err := wire.ReadHeader(r)
	if err != nil {
		t.Fatal(err)
	}
	body := frame[len(frame)-r.Len():]
	return h.Kind, body[:h.FieldBytes], body[h.FieldBytes:]
}

func TestThisVersionsFramesArePinned(t *testing.T) {
	messages := oneFieldMessages()
	names := slices.Sorted(maps.Keys(messages))
	if *update {
		var text []byte
		for _, name := range names {
			text = fmt.Appendf(text, "%s %x\n", name, wire.Append(nil, messages[name]))
		}
		if err := os.WriteFile(pinnedPath(wire.Version), text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	pinned := readPinned(t, wire.Version)
	for _, name := range names {
		if frame := wire.Append(nil, messages[name]); !bytes.Equal(frame, pinned[name]) {
			t.Errorf("%s is coded as %x, but version %d has %x; pinned_test.go says how to change a message", name, frame, wire.Version, pinned[name])
		}
	}
}

func TestEveryVersionThatWeAcceptUnderstandsUsAndWeIt(t *testing.T) {
	messages := oneFieldMessages()
	for version := wire.OldestVersion; version <= wire.Version; version++ {
		for name, theirs := range readPinned(t, version) {
			want, exists := messages[name]
			if !exists {
				t.Errorf("%s of version %d is gone", name, version)
				continue
			}
			if got, err := readOne(theirs); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s of version %d is read as %+v, %v", name, version, got, err)
			}
			theirKind, theirFields, theirWeights := split(t, theirs)
			ourKind, ourFields, ourWeights := split(t, wire.Append(nil, want))
			onlyGrew := ourKind == theirKind && bytes.HasPrefix(ourFields, theirFields) && bytes.Equal(ourWeights, theirWeights)
			if !onlyGrew {
				t.Errorf("version %d would misread our %s", version, name)
			}
		}
	}
}

func TestEveryMessageCanGainAField(t *testing.T) {
	for _, m := range samples() {
		kind, fields, weights := split(t, wire.Append(nil, m))
		if got, err := readOne(frameOf(kind, slices.Concat(fields, []byte{0xff, 0xff, 7}), weights)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("with a field more, %+v is read as %+v, %v", m, got, err)
		}
	}
}

func TestAMessageThatLacksItsLastFieldIsMalformed(t *testing.T) {
	kind, fields, _ := split(t, wire.Append(nil, &wire.State{CatalogVersion: 3, CatalogDigest: 5}))
	const oldestVersionBytes = 6 // The later fields may be missing, but only all together.
	for length := range len(fields) {
		if got, err := readOne(frameOf(kind, fields[:length], nil)); errors.Is(err, wire.ErrMalformed) == (length == oldestVersionBytes) {
			t.Errorf("%d bytes of fields give %+v, %v", length, got, err)
		}
	}
}

func frameOf(kind wire.Kind, fields, weights []byte) []byte {
	header := binary.AppendUvarint([]byte{byte(kind)}, uint64(len(fields)))
	header = binary.AppendUvarint(header, uint64(len(weights)))
	return slices.Concat(header, fields, weights)
}

func TestEnumerationsKeepTheirNumbers(t *testing.T) {
	wantNumberedFromZero(t, wire.Chatter, wire.Donor, wire.Seed, wire.Tracker)
	wantNumberedFromZero(t, wire.ReachUnknown, wire.ReachDialable, wire.ReachCone, wire.ReachSymmetric)
	wantNumberedFromZero(t, wire.ClassDemand, wire.ClassRepair, wire.ClassPrefetch, wire.ClassExtra)
	wantNumberedFromZero(t, wire.Checking, wire.Keeping, wire.Leaving)
	wantNumberedFromZero(t, wire.Admitted, wire.Banned, wire.Uninvited)
	wantNumberedFromZero(t, wire.WayReverse, wire.WayPunch)
	wantNumberedFromZero(t, wire.CauseCopying, wire.CauseQueued, wire.CauseNoRoom, wire.CauseFewDonors, wire.CauseNoSource, wire.Causes)
}

func wantNumberedFromZero[E ~uint8](t *testing.T, values ...E) {
	t.Helper()
	for i, value := range values {
		if int(value) != i {
			t.Errorf("value %d of %T has become %d", i, value, uint8(value))
		}
	}
}

// Each node computes vouchers and sponsors for itself, so all versions must get the same values.
func TestVouchersAndSponsorsArePinned(t *testing.T) {
	voucher := wire.NewVoucher(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.PeerID{1})
	got := fmt.Sprintf("%x %d", voucher.Signature[:8], wire.SponsorOf(netip.MustParsePrefix("198.51.100.0/24")))
	if want := "b9bb551c476a1303 6696"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
