package chatter

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestConversationsThatOpenAlikeKeepTheirOwnVersions(t *testing.T) {
	conversation := func(system, arguments string) []engine.Message {
		return []engine.Message{
			{Role: "system", Content: system},
			{Role: "user", Content: "What is the weather?"},
			{Role: "assistant", Calls: []engine.Call{{Name: "weather", Arguments: arguments}}},
		}
	}
	f := &fingerprints{private: true}
	byVersion := map[string][]engine.Message{
		"1": conversation("Help Alice.", `{"city":"Oslo"}`),
		"2": conversation("Help Alice.", `{"city":"Lima"}`),
		"3": conversation("Help Bob.", `{"city":"Oslo"}`),
	}
	for version, messages := range byVersion {
		turn := contexts("m", messages)[2]
		f.add(version, false, append(turn.whole(messages[2]), turn.opening(""))...)
	}
	byVersion["2"][2].Calls[0].Arguments = `{ "city": "Lima" }`
	for version, messages := range byVersion {
		if got := f.find(clues("m", messages)); !slices.Equal(got, []string{version}) {
			t.Errorf("the conversation with version %s was taken for one with %q", version, got)
		}
	}
}

func TestFingerprintsOutliveOtherVersionsChatsAndATornWrite(t *testing.T) {
	dir := t.TempDir()
	open := func() *fingerprints { return &fingerprints{dir: dir, log: slog.New(slog.DiscardHandler)} }
	before := hashOf("before")
	after := hashOf("after")
	if err := os.WriteFile(filepath.Join(dir, "old"), append(before[:], 1, 2, 3), 0o600); err != nil {
		t.Fatal(err)
	}
	f := open()
	f.add("old", true, after)
	f.add("new", true, make([]fingerprint, 2*maxFingerprints)...)
	for _, p := range []fingerprint{before, after} {
		if got := open().find([]fingerprint{p}); !slices.Equal(got, []string{"old"}) {
			t.Errorf("found %q", got)
		}
	}
	if info, err := os.Stat(filepath.Join(dir, "new")); err != nil || info.Size() > int64(maxFingerprints*fingerprintBytes) {
		t.Errorf("the file has grown without a bound: %v, %v", info, err)
	}
}
